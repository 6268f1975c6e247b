package io.sluice.storage.store;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/** The node's own AWS identity, for S3 and for catalogs that require SigV4. */
public final class NodeCredentials implements AwsCredentialsProvider, SdkAutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final String PROVIDER_PROPERTY = "client.credentials-provider";
  private static final String REGION_PROPERTY = "region";
  private static final String INSTANCE_ROLE_PROPERTY = "instance-role";

  private static final Map<Map<String, String>, NodeCredentials> SIGNING_CREDENTIALS =
      new ConcurrentHashMap<>();

  private final TimedCredentialsProvider provider;

  NodeCredentials(String region, boolean usesInstanceRole) {
    // Web identities and profiles with a role build their own STS client, which reads only these.
    System.setProperty(SdkSystemSetting.AWS_REGION.property(), region);
    if (!usesInstanceRole) {
      System.setProperty(SdkSystemSetting.AWS_EC2_METADATA_DISABLED.property(), "true");
    }
    this.provider =
        new TimedCredentialsProvider(
            usesInstanceRole
                ? DefaultCredentialsProvider.builder().build()
                : AwsCredentialsProviderChain.of(
                    EnvironmentVariableCredentialsProvider.create(),
                    WebIdentityTokenFileCredentialsProvider.create(),
                    ProfileCredentialsProvider.create()),
            TIMEOUT);
  }

  /** Returns the catalog properties with which iceberg-aws signs requests as this node. */
  public static Map<String, String> createSigningProperties(S3Config config) {
    String region = config.resolveRegion().id();
    return Map.of(
        "rest.signing-region",
        region,
        PROVIDER_PROPERTY,
        NodeCredentials.class.getName(),
        PROVIDER_PROPERTY + "." + REGION_PROPERTY,
        region,
        PROVIDER_PROPERTY + "." + INSTANCE_ROLE_PROPERTY,
        Boolean.toString(config.usesInstanceRole()));
  }

  /**
   * iceberg-aws calls this by name for each request, with the properties below {@link
   * #PROVIDER_PROPERTY}. The results share their cached credentials and connections, and cannot be
   * closed.
   */
  @SuppressWarnings("UnnecessaryMethodReference") // The reference hides close().
  public static AwsCredentialsProvider create(Map<String, String> properties) {
    NodeCredentials shared =
        SIGNING_CREDENTIALS.computeIfAbsent(
            Map.copyOf(properties),
            _ ->
                new NodeCredentials(
                    Objects.requireNonNull(properties.get(REGION_PROPERTY)),
                    Boolean.parseBoolean(properties.get(INSTANCE_ROLE_PROPERTY))));
    return shared::resolveCredentials;
  }

  @Override
  public AwsCredentials resolveCredentials() {
    return provider.resolveCredentials();
  }

  @Override
  public void close() {
    provider.close();
  }
}
