package io.sluice.storage.iceberg;

import io.sluice.storage.store.CredentialRegistry;
import io.sluice.storage.store.VendedCredential;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.rest.credentials.Credential;
import org.apache.iceberg.rest.responses.LoadTableResponse;

/**
 * The S3 credentials in a REST catalog's reply for one table.
 *
 * @param renewalTime from then on, the table is requested without its entity tag, because a reply
 *     with status 304 has no new credentials
 */
record TableCredentials(Map<String, VendedCredential> credentialsByPrefix, Instant renewalTime) {
  private static final Duration MAX_RENEWAL_INTERVAL = Duration.ofMinutes(1);
  private static final String EXPIRATION_PROPERTY = "s3.session-token-expires-at-ms";

  /**
   * Reads {@code storage-credentials}, and {@code config} for what those do not cover. Tables may
   * share a prefix as short as {@code s3} although each key opens only one of them, so the table's
   * own directories become prefixes too.
   */
  static TableCredentials parseReply(LoadTableResponse reply, Instant now) {
    Map<String, VendedCredential> credentials = new HashMap<>();
    for (Credential each : reply.credentials()) {
      parseCredential(each.config())
          .ifPresent(credential ->
              credentials.put(CredentialRegistry.normalizeScheme(each.prefix()), credential));
    }
    for (String directory : listDirectories(reply.tableMetadata())) {
      credentials.keySet().stream()
          .filter(directory::startsWith)
          .max(Comparator.naturalOrder())
          .map(credentials::get)
          .or(() -> parseCredential(reply.config()))
          .ifPresent(credential -> credentials.put(directory, credential));
    }
    long intervalMillis =
        Stream.concat(
                Stream.of(reply.config()), reply.credentials().stream().map(Credential::config))
            .flatMap(config -> Stream.ofNullable(config.get(EXPIRATION_PROPERTY)))
            .mapToLong(
                expirationMillis -> (Long.parseLong(expirationMillis) - now.toEpochMilli()) / 2)
            .reduce(MAX_RENEWAL_INTERVAL.toMillis(), Math::min);
    return new TableCredentials(
        credentials, credentials.isEmpty() ? Instant.MAX : now.plusMillis(intervalMillis));
  }

  private static List<String> listDirectories(TableMetadata metadata) {
    return Stream.of(
            metadata.location(),
            metadata.property(TableProperties.WRITE_DATA_LOCATION, metadata.location()),
            metadata.property(TableProperties.WRITE_METADATA_LOCATION, metadata.location()))
        .map(location ->
            CredentialRegistry.normalizeScheme(location.endsWith("/") ? location : location + "/"))
        .toList();
  }

  private static Optional<VendedCredential> parseCredential(Map<String, String> config) {
    return config.get("s3.access-key-id") instanceof String keyId
            && config.get("s3.secret-access-key") instanceof String secret
        ? Optional.of(new VendedCredential(keyId, secret, config.get("s3.session-token")))
        : Optional.empty();
  }
}
