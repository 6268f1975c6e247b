package io.sluice.storage.iceberg;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.credentials.CredentialParser;
import org.apache.iceberg.rest.responses.ListTablesResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.util.JsonUtil;

/**
 * Passes the metadata in a REST catalog's reply to the caller's parser as it arrives, where
 * iceberg-core would build a tree of all of it. The reply's credentials go to the caller too, and
 * not to iceberg-core.
 */
final class TableReplyDeserializer extends JsonDeserializer<LoadTableResponse> {
  /** That of iceberg-core is not public. */
  static final ObjectMapper MAPPER = createMapper();

  private record Receiver(
      Function<JsonParser, TableMetadata> metadataParser,
      Consumer<TableCredentials> credentialsListener) {}

  private static final ScopedValue<Receiver> RECEIVER = ScopedValue.newInstance();

  /** Runs {@code request}, which loads a table on this thread through {@link #MAPPER}. */
  static <T> T runRequest(
      Function<JsonParser, TableMetadata> metadataParser,
      Consumer<TableCredentials> credentialsListener,
      Supplier<T> request) {
    return ScopedValue.where(RECEIVER, new Receiver(metadataParser, credentialsListener))
        .call(request::get);
  }

  @Override
  public LoadTableResponse deserialize(JsonParser parser, DeserializationContext context)
      throws IOException {
    LoadTableResponse.Builder reply = LoadTableResponse.builder();
    while (parser.nextFieldName() instanceof String name) {
      if (parser.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (name) {
        case "metadata" -> reply.withTableMetadata(RECEIVER.get().metadataParser().apply(parser));
        case "config" ->
            context
                .readTree(parser)
                .properties()
                .forEach(
                    property -> reply.addConfig(property.getKey(), property.getValue().asText()));
        case "storage-credentials" ->
            context
                .readTree(parser)
                .forEach(credential -> {
                  if (!credential.path("config").isEmpty()) {
                    reply.addCredential(CredentialParser.fromJson(credential));
                  }
                });
        default -> parser.skipChildren();
      }
    }
    LoadTableResponse parsed = reply.build();
    RECEIVER.get().credentialsListener().accept(TableCredentials.parseReply(parsed, Instant.now()));
    return LoadTableResponse.builder().withTableMetadata(parsed.tableMetadata()).build();
  }

  private static ObjectMapper createMapper() {
    ObjectMapper mapper =
        new ObjectMapper(JsonUtil.factory().rebuild().build())
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);
    RESTSerializers.registerAll(mapper);
    return mapper.registerModule(
        new SimpleModule()
            .addDeserializer(LoadTableResponse.class, new TableReplyDeserializer())
            .addDeserializer(ListTablesResponse.class, new TableListDeserializer()));
  }
}
