package io.sluice.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.StringUtils;

/**
 * Objects in S3 or a compatible server. An object's version is its entity tag, which every read
 * names in {@code If-Match} and compares with the reply, so the bytes of two versions are never
 * mixed.
 */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
  private static final int PREFERRED_READ_BYTES = 2 << 20;
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** Ends the attempts on a denied object while a catalog keeps issuing credentials. */
  private static final int MAX_REJECTION_COUNT = 16;

  private static final Duration CONNECTION_TIMEOUT = Duration.ofMillis(3100);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);
  private static final long MIN_UPLOAD_BYTES_PER_SECOND = 256 << 10;

  private static final int UNAUTHORIZED = 401;

  /** S3 answers so while another conditional put of the key is running. */
  private static final int CONFLICT = 409;

  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final Pattern MULTIPART_TAG = Pattern.compile("\"?\\p{XDigit}{32}-[0-9]+\"?");

  private final SdkHttpClient httpClient;
  private final S3Client client;
  private final Set<String> publicBuckets;
  private final CredentialRegistry credentials;
  private final Cache<String, S3Listing> listings =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterAccess(Duration.ofDays(1)).build();
  private final LongAdder totalReadBytes = new LongAdder();

  private final Set<S3RangeRead> runningReads = ConcurrentHashMap.newKeySet();

  private final UsualTimes usualTimes = new UsualTimes();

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

  S3ObjectStore(S3Config config, CredentialRegistry credentials) {
    Region region = config.resolveRegion();
    this.credentials = credentials;
    this.publicBuckets = config.publicBuckets();
    this.httpClient =
        new CancelableHttpClient(
            Apache5HttpClient.builder()
                .maxConnections(MAX_CONNECTION_COUNT)
                .connectionTimeout(CONNECTION_TIMEOUT)
                .socketTimeout(SOCKET_TIMEOUT)
                .build());
    S3ClientBuilder builder =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .region(region)
            .crossRegionAccessEnabled(true)
            .credentialsProvider(
                Objects.requireNonNullElseGet(
                    config.credentials(),
                    () -> new NodeCredentials(region.id(), config.usesInstanceRole())))
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            // Objects have checksums of their own, and not every server decodes chunked bodies.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
            .httpClient(httpClient)
            .overrideConfiguration(overrides ->
                overrides
                    .addExecutionInterceptor(new ListingEchoRemover())
                    .apiCallTimeout(CALL_TIMEOUT)
                    .retryStrategy(
                        new ThrottlingRetryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                // The concurrent reads of one scan would use up its tokens.
                                .circuitBreakerEnabled(false)
                                .build(),
                            new SharedBackoff())));
    if (config.endpoint() != null) {
      builder.endpointOverride(config.endpoint()).forcePathStyle(true);
    }
    this.client = builder.build();
  }

  @Override
  public List<String> listDirectories(String location) {
    Address address = Address.parseLocation(location);
    return listPages(location, address.getPrefix(), "/")
        .flatMap(page -> page.commonPrefixes().stream())
        .map(child ->
            child.prefix().substring(address.getPrefix().length(), child.prefix().length() - 1))
        .filter(name -> !name.isEmpty())
        .toList();
  }

  /** See {@link RoutingObjectStore#listS3Siblings}. */
  List<StoredObject> listSiblings(String prefix) {
    return streamSiblings(prefix).toList();
  }

  /** The same as a stream, which holds one page at a time. */
  public Stream<StoredObject> streamSiblings(String prefix) {
    return streamPrefix(prefix, "/");
  }

  /** Returns all objects whose locations start with {@code prefix}. */
  public List<StoredObject> listPrefix(String prefix) {
    return streamPrefix(prefix, null).toList();
  }

  private Stream<StoredObject> streamPrefix(String prefix, @Nullable String delimiter) {
    Address address = Address.parseLocation(prefix);
    return listPages(prefix.substring(0, prefix.lastIndexOf('/')), address.key(), delimiter)
        .flatMap(page -> page.contents().stream())
        .filter(object -> !object.key().endsWith("/"))
        .map(object ->
            new StoredObject(address.root() + object.key(), object.size(), object.eTag()));
  }

  @Override
  public ListingPass visitObjects(String location, ListingVisitor visitor) {
    Address address = Address.parseLocation(location);
    listings
        .get(
            location,
            _ ->
                new S3Listing(
                    request -> listPage(location, request), address.bucket(), address.getPrefix()))
        .visitObjects(object -> visitObject(address, object, visitor));
    return ListingPass.UNTIMED;
  }

  @Override
  public long readSize(String location) {
    return readSize(location, null);
  }

  @Override
  public long readSize(String location, @Nullable String credentialScope) {
    Address address = Address.parseLocation(location);
    try {
      return sendRequest(
              location,
              credentialScope,
              identity ->
                  client.headObject(request ->
                      request
                          .bucket(address.bucket())
                          .key(address.key())
                          .overrideConfiguration(identity)))
          .contentLength();
    } catch (SdkException | UncheckedIOException failure) {
      throw describeReadFailure(location, failure);
    }
  }

  @Override
  public long getReadBytes() {
    return totalReadBytes.sum();
  }

  @Override
  public boolean hasStalledRead() {
    long nowNanos = System.nanoTime();
    return runningReads.stream()
        .anyMatch(read -> nowNanos - read.getLastProgressNanos() >= SOCKET_TIMEOUT.toNanos());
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
        totalReadBytes.add(length);
        readRange(object, position, List.of(ByteBuffer.wrap(target, offset, length)));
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
    httpClient.close();
  }

  /**
   * Lists the entries below {@code location} whose keys start with {@code keyPrefix}. The stream
   * holds one page at a time.
   */
  private Stream<ListObjectsV2Response> listPages(
      String location, String keyPrefix, @Nullable String delimiter) {
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder()
            .bucket(Address.parseLocation(location).bucket())
            .prefix(keyPrefix)
            .delimiter(delimiter);
    return Stream.iterate(
        listPage(location, request.build()),
        Objects::nonNull,
        page ->
            StringUtils.isEmpty(page.nextContinuationToken())
                ? null
                : listPage(
                    location, request.continuationToken(page.nextContinuationToken()).build()));
  }

  /**
   * XML cannot hold every character of a key, so the server encodes them and the SDK decodes them.
   * The SDK accepts a reply without a body, which would look like an empty prefix.
   */
  private ListObjectsV2Response listPage(String location, ListObjectsV2Request request) {
    try {
      ListObjectsV2Response page =
          sendRequest(
              location + "/",
              null,
              identity ->
                  client.listObjectsV2(
                      request.toBuilder()
                          .encodingType(EncodingType.URL)
                          .overrideConfiguration(identity)
                          .build()));
      if ((page.isTruncated() == null
              && page.name() == null
              && !page.hasContents()
              && !page.hasCommonPrefixes())
          || (Boolean.TRUE.equals(page.isTruncated())
              && StringUtils.isEmpty(page.nextContinuationToken()))
          || page.contents().stream()
              .anyMatch(each -> each.key() == null || each.size() == null || each.eTag() == null)) {
        throw SdkClientException.create("the reply is not a complete ListObjectsV2 result");
      }
      CatalogReads.recordEnd();
      return page;
    } catch (SdkException | UncheckedIOException failure) {
      throw failure instanceof S3Exception response && isAccessDenied(response)
          ? ObjectStore.createAccessError(location, failure)
          : ObjectStore.createIoError(location, failure);
    }
  }

  static boolean isAccessDenied(S3Exception failure) {
    return failure.statusCode() == UNAUTHORIZED
        || (failure.statusCode() == HttpStatusCode.FORBIDDEN
            && !"RequestTimeTooSkewed".equals(failure.awsErrorDetails().errorCode()));
  }

  /** Fills the heap buffers {@code targets} in order, without moving their positions. */
  public void readRange(StoredObject object, long position, List<ByteBuffer> targets) {
    Address address = Address.parseLocation(object.location());
    GetObjectRequest.Builder request =
        GetObjectRequest.builder()
            .bucket(address.bucket())
            .key(address.key())
            .ifMatch(object.isImmutable() ? null : object.version());
    S3RangeRead read = new S3RangeRead(object, position, targets, usualTimes);
    runningReads.add(read);
    try {
      read.runRead(
          range ->
              sendRequest(
                  object.location(),
                  object.findCredentialScope(),
                  identity ->
                      client.getObject(
                          request.range(range).overrideConfiguration(identity).build())),
          MAX_ATTEMPT_COUNT);
    } catch (SdkException | UncheckedIOException failure) {
      throw describeReadFailure(object.location(), failure);
    } finally {
      runningReads.remove(read);
      ReadCancellation.unregisterRequest();
    }
  }

  /** Returns a whole object, or null if it does not exist. */
  public byte @Nullable [] readObject(String location) {
    Address address = Address.parseLocation(location);
    GetObjectRequest.Builder request =
        GetObjectRequest.builder().bucket(address.bucket()).key(address.key());
    try {
      return sendRequest(
              location,
              null,
              identity -> client.getObjectAsBytes(request.overrideConfiguration(identity).build()))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException _) {
      return null;
    } catch (SdkException | UncheckedIOException failure) {
      throw ObjectStore.createIoError(location, failure);
    }
  }

  /**
   * Creates an object with {@code If-None-Match: *}. Returns false if it exists, which may be the
   * effect of an attempt whose reply was lost.
   */
  public boolean putIfAbsent(String location, long byteCount, ContentStreamProvider content) {
    return sendPut(location, byteCount, content, "*");
  }

  /** Creates or replaces an object. */
  public void putObject(String location, long byteCount, ContentStreamProvider content) {
    sendPut(location, byteCount, content, null);
  }

  private boolean sendPut(
      String location,
      long byteCount,
      ContentStreamProvider content,
      @Nullable String ifNoneMatch) {
    Address address = Address.parseLocation(location);
    PutObjectRequest.Builder request =
        PutObjectRequest.builder()
            .bucket(address.bucket())
            .key(address.key())
            .ifNoneMatch(ifNoneMatch);
    RequestBody body =
        RequestBody.fromContentProvider(content, byteCount, "application/octet-stream");
    Duration timeout = CALL_TIMEOUT.plusSeconds(byteCount / MIN_UPLOAD_BYTES_PER_SECOND);
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        sendRequest(
            location,
            null,
            identity ->
                client.putObject(
                    request
                        .overrideConfiguration(identity.toBuilder().apiCallTimeout(timeout).build())
                        .build(),
                    body));
        return true;
      } catch (SdkException | UncheckedIOException failure) {
        int status = failure instanceof S3Exception response ? response.statusCode() : 0;
        if (status == PRECONDITION_FAILED && ifNoneMatch != null) {
          return false;
        } else if (status != CONFLICT || attemptCount == MAX_ATTEMPT_COUNT) {
          throw createWriteError(location, failure);
        }
      }
    }
  }

  /** Deletes an object, if it exists. */
  public void deleteObject(String location) {
    Address address = Address.parseLocation(location);
    try {
      sendRequest(
          location,
          null,
          identity ->
              client.deleteObject(request ->
                  request
                      .bucket(address.bucket())
                      .key(address.key())
                      .overrideConfiguration(identity)));
    } catch (SdkException | UncheckedIOException failure) {
      throw createWriteError(location, failure);
    }
  }

  private static QueryException createWriteError(String location, Exception cause) {
    return new QueryException(
        SqlState.IO_ERROR, "could not write \"%s\": %s".formatted(location, cause), cause);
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
      StoredObject listed = new StoredObject(directory.root() + key, object.size(), object.eTag());
      visitor.visitObject(listed.location(), () -> listed, 0, 0, getArrivalNanos(object));
    }
  }

  /** The modification time of a multipart upload is that of its start. */
  private static long getArrivalNanos(S3Object object) {
    if (object.lastModified() == null) {
      return ListingPass.UNKNOWN_TIME;
    }
    return MULTIPART_TAG.matcher(object.eTag()).matches()
        ? ListingPass.BACKDATED_TIME
        : TimeUnit.MILLISECONDS.toNanos(object.lastModified().toEpochMilli());
  }

  private static QueryException describeReadFailure(String location, RuntimeException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof QueryException described) {
        return described;
      }
    }
    int status = failure instanceof S3Exception response ? response.statusCode() : 0;
    return status == HttpStatusCode.NOT_FOUND
            || status == PRECONDITION_FAILED
            || status == RANGE_NOT_SATISFIABLE
        ? ObjectStore.createVanishedError(location)
        : ObjectStore.createIoError(location, failure);
  }

  /**
   * Sends {@code request} with the credential that {@code credentialScope} has for {@code
   * location}, or else with the node's identity. After a rejection it tries each other credential
   * that a coordinator has for them.
   */
  private <T> T sendRequest(
      String location,
      @Nullable String credentialScope,
      Function<AwsRequestOverrideConfiguration, T> request) {
    if (publicBuckets.contains(Address.parseLocation(location).bucket())) {
      return request.apply(
          AwsRequestOverrideConfiguration.builder()
              .credentialsProvider(AnonymousCredentialsProvider.create())
              .build());
    }
    if (credentialScope == null) {
      return request.apply(createIdentity(Optional.empty()));
    }
    // The replies of coordinators are tested on network threads.
    Set<Optional<VendedCredential>> rejected = ConcurrentHashMap.newKeySet();
    CredentialSet current = credentials.findCredentials(credentialScope);
    while (true) {
      Optional<VendedCredential> credential = current.findCredential(location);
      try {
        return request.apply(createIdentity(credential));
      } catch (SdkException failure) {
        // S3 reports an expired token with status 400, and a node without credentials sends
        // nothing.
        boolean isRejected =
            failure instanceof S3Exception response
                ? isAccessDenied(response) || response.statusCode() == HttpStatusCode.BAD_REQUEST
                : credential.isEmpty();
        rejected.add(credential);
        if (!isRejected || rejected.size() == MAX_REJECTION_COUNT) {
          throw failure;
        }
        current =
            credentials
                .findCredentials(
                    credentialScope, other -> !rejected.contains(other.findCredential(location)))
                .orElseThrow(() -> failure);
      }
    }
  }

  private static AwsRequestOverrideConfiguration createIdentity(
      Optional<VendedCredential> credential) {
    AwsRequestOverrideConfiguration.Builder identity = AwsRequestOverrideConfiguration.builder();
    credential.ifPresent(vended ->
        identity.credentialsProvider(StaticCredentialsProvider.create(vended.toAwsCredentials())));
    return identity.build();
  }
}
