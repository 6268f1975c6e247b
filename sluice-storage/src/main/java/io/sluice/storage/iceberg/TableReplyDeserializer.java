package io.sluice.storage.iceberg;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.util.JsonUtil;

/**
 * Passes the metadata in a REST catalog's reply to the caller's parser as it arrives, where
 * iceberg-core would build a tree of all of it. The reply's other fields serve only writers.
 */
final class TableReplyDeserializer extends JsonDeserializer<LoadTableResponse> {
  /** That of iceberg-core is not public. */
  static final ObjectMapper MAPPER = createMapper();

  private static final ScopedValue<Function<JsonParser, TableMetadata>> METADATA_PARSER =
      ScopedValue.newInstance();

  /** Runs {@code request}, which loads a table on this thread through {@link #MAPPER}. */
  static <T> T runRequest(Function<JsonParser, TableMetadata> metadataParser, Supplier<T> request) {
    return ScopedValue.where(METADATA_PARSER, metadataParser).call(request::get);
  }

  @Override
  public LoadTableResponse deserialize(JsonParser parser, DeserializationContext context)
      throws IOException {
    LoadTableResponse.Builder reply = LoadTableResponse.builder();
    while (parser.nextFieldName() instanceof String name) {
      parser.nextToken();
      if (name.equals("metadata")) {
        reply.withTableMetadata(METADATA_PARSER.get().apply(parser));
      } else {
        parser.skipChildren();
      }
    }
    return reply.build();
  }

  private static ObjectMapper createMapper() {
    ObjectMapper mapper =
        new ObjectMapper(JsonUtil.factory().rebuild().build())
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);
    RESTSerializers.registerAll(mapper);
    return mapper.registerModule(
        new SimpleModule().addDeserializer(LoadTableResponse.class, new TableReplyDeserializer()));
  }
}
