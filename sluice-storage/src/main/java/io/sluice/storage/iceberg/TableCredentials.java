package io.sluice.storage.iceberg;

import io.sluice.storage.store.CredentialSet;
import io.sluice.storage.store.VendedCredential;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.credentials.Credential;
import org.apache.iceberg.rest.responses.LoadTableResponse;

/**
 * The S3 credentials in a REST catalog's reply for one table.
 *
 * @param renewalTime from then on, the table is requested without its entity tag, because a reply
 *     with status 304 has no new credentials
 */
record TableCredentials(String tableIdentity, CredentialSet credentials, Instant renewalTime) {
  private static final Duration MAX_RENEWAL_INTERVAL = Duration.ofMinutes(1);
  private static final String EXPIRATION_PROPERTY = "s3.session-token-expires-at-ms";

  /**
   * Reads {@code storage-credentials}, and {@code config} for all files that those do not cover.
   */
  static TableCredentials parseReply(LoadTableResponse reply, Instant now) {
    Map<String, VendedCredential> credentials = new HashMap<>();
    parseCredential(reply.config()).ifPresent(credential -> credentials.put("", credential));
    for (Credential each : reply.credentials()) {
      parseCredential(each.config())
          .ifPresent(credential -> credentials.put(each.prefix(), credential));
    }

    long intervalMillis =
        Stream.concat(
                Stream.of(reply.config()), reply.credentials().stream().map(Credential::config))
            .flatMap(config -> Stream.ofNullable(config.get(EXPIRATION_PROPERTY)))
            .mapToLong(
                expirationMillis -> (Long.parseLong(expirationMillis) - now.toEpochMilli()) / 2)
            .reduce(MAX_RENEWAL_INTERVAL.toMillis(), Math::min);
    return new TableCredentials(
        identifyTable(reply.tableMetadata()),
        new CredentialSet(credentials),
        credentials.isEmpty() ? Instant.MAX : now.plusMillis(intervalMillis));
  }

  /**
   * A name can pass to another table, and a table that is registered from a copy keeps its UUID.
   */
  static String identifyTable(TableMetadata metadata) {
    return metadata.uuid() + " " + metadata.location();
  }

  private static Optional<VendedCredential> parseCredential(Map<String, String> config) {
    return config.get("s3.access-key-id") instanceof String keyId
            && config.get("s3.secret-access-key") instanceof String secret
        ? Optional.of(new VendedCredential(keyId, secret, config.get("s3.session-token")))
        : Optional.empty();
  }
}
