package io.sluice.storage.store;

import java.net.URI;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.InstanceProfileRegionProvider;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;

/**
 * How to reach S3.
 *
 * @param endpoint the URL of an S3-compatible server, or null for AWS
 * @param region null for the sources of {@link #resolveRegion}
 * @param usesInstanceRole whether credentials and the region may come from the container or
 *     instance metadata service, after the environment and the profile files
 * @param credentials replaces all of those sources of credentials, unless null
 * @param publicBuckets the buckets whose requests are not signed
 */
public record S3Config(
    @Nullable URI endpoint,
    @Nullable String region,
    boolean usesInstanceRole,
    @Nullable AwsCredentialsProvider credentials,
    Set<String> publicBuckets) {
  /** Creates a configuration without public buckets. */
  public S3Config(
      @Nullable URI endpoint,
      @Nullable String region,
      boolean usesInstanceRole,
      @Nullable AwsCredentialsProvider credentials) {
    this(endpoint, region, usesInstanceRole, credentials, Set.of());
  }

  /** Returns the region from the first of the standard sources that has one. */
  public Region resolveRegion() {
    return new AwsRegionProviderChain(
            () -> parseRegion(region),
            new SystemSettingsRegionProvider(),
            () -> parseRegion(System.getenv("AWS_DEFAULT_REGION")),
            new AwsProfileRegionProvider(),
            () -> usesInstanceRole ? new InstanceProfileRegionProvider().getRegion() : null,
            () -> Region.US_EAST_1)
        .getRegion();
  }

  private static @Nullable Region parseRegion(@Nullable String name) {
    return name == null ? null : Region.of(name);
  }
}
