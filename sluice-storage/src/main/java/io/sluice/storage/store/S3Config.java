package io.sluice.storage.store;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/**
 * How to reach S3.
 *
 * @param endpoint the URL of an S3-compatible server, or null for AWS
 * @param region null for {@code AWS_REGION}, and without that {@code us-east-1}
 * @param usesInstanceRole whether credentials may come from the container or instance metadata
 *     service, after the environment and the profile files
 * @param credentials replaces all of those sources, unless null
 */
public record S3Config(
    @Nullable URI endpoint,
    @Nullable String region,
    boolean usesInstanceRole,
    @Nullable AwsCredentialsProvider credentials) {}
