package io.sluice.storage.iceberg;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import java.io.IOException;
import java.util.Arrays;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.responses.ListTablesResponse;

/**
 * Reads a page of a REST catalog's tables. An empty page may omit {@code identifiers}, but one that
 * has unknown members in their place is refused: iceberg-core would take an error for an empty
 * page.
 */
final class TableListDeserializer extends JsonDeserializer<ListTablesResponse> {
  @Override
  public ListTablesResponse deserialize(JsonParser parser, DeserializationContext context)
      throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw new IOException("the list of tables is no JSON object");
    }
    ListTablesResponse.Builder page = ListTablesResponse.builder();
    boolean hasIdentifiers = false;
    String unknownName = null;
    while (parser.nextFieldName() instanceof String name) {
      if (parser.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (name) {
        case "identifiers" -> {
          page.addAll(Arrays.asList(context.readValue(parser, TableIdentifier[].class)));
          hasIdentifiers = true;
        }
        case "next-page-token" -> page.nextPageToken(context.readValue(parser, String.class));
        default -> {
          unknownName = name;
          parser.skipChildren();
        }
      }
    }
    if (!hasIdentifiers && unknownName != null) {
      throw new IOException(
          "the list of tables has the member \"%s\" instead of \"identifiers\""
              .formatted(unknownName));
    }
    return page.build();
  }
}
