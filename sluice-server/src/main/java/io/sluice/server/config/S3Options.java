package io.sluice.server.config;

import io.sluice.storage.store.S3Config;
import java.net.URI;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a node or a command reaches S3. */
public final class S3Options {
  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description = "An S3-compatible server. Default: AWS.")
  @Nullable URI s3Endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "NAME",
      description = "Default: AWS_REGION, AWS_DEFAULT_REGION, the AWS profile, or us-east-1.")
  @Nullable String s3Region;

  @Option(
      names = "--s3-public-buckets",
      paramLabel = "NAME",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Buckets that are read without credentials.")
  List<String> publicBuckets = List.of();

  /**
   * Gives S3 credentials without stored keys. Off by default because the node would contact a
   * metadata address that nobody configured, and adopt its host's role (journal/operation.md); turn
   * it on where EC2, ECS or EKS supplies a role for Sluice.
   */
  @Option(
      names = "--s3-instance-role",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "BOOLEAN",
      description = "Also takes S3 credentials from the container or instance metadata service.")
  boolean usesInstanceRole;

  public S3Config createS3Config() {
    return new S3Config(s3Endpoint, s3Region, usesInstanceRole, null, Set.copyOf(publicBuckets));
  }
}
