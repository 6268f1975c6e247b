package io.sluice.storage.store;

import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** An S3 access key that an Iceberg REST catalog has issued for a table's files. */
public record VendedCredential(
    String accessKeyId, String secretAccessKey, @Nullable String sessionToken) {
  AwsCredentials toAwsCredentials() {
    return sessionToken == null
        ? AwsBasicCredentials.create(accessKeyId, secretAccessKey)
        : AwsSessionCredentials.create(accessKeyId, secretAccessKey, sessionToken);
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "VendedCredential[accessKeyId=" + accessKeyId + "]";
  }
}
