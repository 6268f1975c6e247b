package io.sluice.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.runtime.error.QueryException;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Objects in S3 or a compatible server. An object's version is its entity tag, which every read
 * names in {@code If-Match}, so the bytes of two versions are never mixed.
 */
final class S3ObjectStore implements ObjectStore, AutoCloseable {
  private static final int PREFERRED_READ_BYTES = 2 << 20;
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final S3Client client;
  private final Cache<String, S3Listing> listings =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterAccess(Duration.ofDays(1)).build();
  private final LongAdder totalReadBytes = new LongAdder();

  /** A location's parts. {@code root} is the scheme and the bucket, with a final slash. */
  private record Address(String root, String bucket, String key) {
    static Address parseLocation(String location) {
      int bucketStart = location.indexOf("://") + "://".length();
      int bucketEnd = (location + "/").indexOf('/', bucketStart);
      return new Address(
          location.substring(0, bucketEnd) + "/",
          location.substring(bucketStart, bucketEnd),
          location.substring(Math.min(location.length(), bucketEnd + 1)));
    }

    String getPrefix() {
      return key.isEmpty() ? "" : key + "/";
    }
  }

  S3ObjectStore(S3Config config) {
    String region = config.region() != null ? config.region() : System.getenv("AWS_REGION");
    S3ClientBuilder builder =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .region(region == null ? Region.US_EAST_1 : Region.of(region))
            .credentialsProvider(chooseCredentials(config))
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTION_COUNT)
                    .socketTimeout(SOCKET_TIMEOUT))
            .overrideConfiguration(overrides ->
                overrides
                    .apiCallTimeout(CALL_TIMEOUT)
                    .retryStrategy(
                        AwsRetryStrategy.standardRetryStrategy().toBuilder()
                            .maxAttempts(MAX_ATTEMPT_COUNT)
                            .build()));
    if (config.endpoint() != null) {
      builder.endpointOverride(config.endpoint()).forcePathStyle(true);
    }
    this.client = builder.build();
  }

  @Override
  public List<String> listDirectories(String location) {
    Address address = Address.parseLocation(location);
    try {
      return client
          .listObjectsV2Paginator(request ->
              request.bucket(address.bucket()).prefix(address.getPrefix()).delimiter("/"))
          .commonPrefixes()
          .stream()
          .map(child ->
              child.prefix().substring(address.getPrefix().length(), child.prefix().length() - 1))
          .filter(name -> !name.isEmpty())
          .toList();
    } catch (SdkException failure) {
      throw ObjectStore.createIoError(location, failure);
    }
  }

  @Override
  public void visitObjects(String location, ListingVisitor visitor) {
    Address address = Address.parseLocation(location);
    try {
      listings
          .get(
              location,
              _ -> new S3Listing(client::listObjectsV2, address.bucket(), address.getPrefix()))
          .visitObjects(object -> visitObject(address, object, visitor));
    } catch (SdkException failure) {
      throw ObjectStore.createIoError(location, failure);
    }
  }

  @Override
  public long readSize(String location) {
    Address address = Address.parseLocation(location);
    try {
      return client
          .headObject(request -> request.bucket(address.bucket()).key(address.key()))
          .contentLength();
    } catch (SdkException failure) {
      throw describeReadFailure(location, failure);
    }
  }

  @Override
  public long getReadBytes() {
    return totalReadBytes.sum();
  }

  @Override
  public boolean isRemote(String location) {
    return true;
  }

  @Override
  public ReadableObject openObject(StoredObject object) {
    return new ReadableObject() {
      @Override
      public void readFully(long position, byte[] target, int offset, int length) {
        if (length > 0) {
          totalReadBytes.add(length);
          readRange(object, position, target, offset, length);
        }
      }

      @Override
      public int getPreferredReadBytes() {
        return PREFERRED_READ_BYTES;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void close() {
    client.close();
  }

  private void readRange(
      StoredObject object, long position, byte[] target, int offset, int length) {
    Address address = Address.parseLocation(object.location());
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(address.bucket())
            .key(address.key())
            .range("bytes=" + position + "-" + (position + length - 1))
            .ifMatch(object.isImmutable() ? null : object.version())
            .build();
    try {
      client.getObject(
          request,
          (response, body) -> {
            if (response.contentLength() != length) {
              throw ObjectStore.createVanishedError(object.location());
            }
            try {
              if (body.readNBytes(target, offset, length) < length) {
                throw new EOFException("response ended before length=" + length);
              }
              return response;
            } catch (IOException failure) {
              throw RetryableException.create("could not read the response body", failure);
            }
          });
    } catch (SdkException failure) {
      throw failure.getCause() instanceof QueryException cause
          ? cause
          : describeReadFailure(object.location(), failure);
    }
  }

  private static void visitObject(Address directory, S3Object object, ListingVisitor visitor) {
    String key = object.key();
    int end = directory.getPrefix().length();
    for (String element : key.substring(end).split("/", -1)) {
      end += element.length();
      if (ObjectStore.isHiddenName(element)) {
        visitor.visitHidden(directory.root() + key.substring(0, end));
        return;
      }
      end++;
    }
    if (!key.endsWith("/")) {
      visitor.visitObject(
          new StoredObject(directory.root() + key, object.size(), object.eTag()), false);
    }
  }

  private static QueryException describeReadFailure(String location, SdkException failure) {
    int status = failure instanceof S3Exception response ? response.statusCode() : 0;
    return status == HttpStatusCode.NOT_FOUND
            || status == PRECONDITION_FAILED
            || status == RANGE_NOT_SATISFIABLE
        ? ObjectStore.createVanishedError(location)
        : ObjectStore.createIoError(location, failure);
  }

  private static AwsCredentialsProvider chooseCredentials(S3Config config) {
    if (config.credentials() != null) {
      return config.credentials();
    }
    return config.usesInstanceRole()
        ? DefaultCredentialsProvider.builder().build()
        : AwsCredentialsProviderChain.of(
            EnvironmentVariableCredentialsProvider.create(),
            WebIdentityTokenFileCredentialsProvider.create(),
            ProfileCredentialsProvider.create());
  }
}
