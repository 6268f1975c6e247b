package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A source of immutable objects. Thread-safe. Failures are {@link QueryException}s that name the
 * location: 58P01 for an object that is missing or was replaced, 42501 for a listing that is
 * denied, otherwise 58030.
 */
public interface ObjectStore {
  /** Returns the names of the directories directly below {@code location}, hidden ones included. */
  List<String> listDirectories(String location);

  /** Reports the entries below {@code location}, if that exists. A listing is not atomic. */
  ListingPass visitObjects(String location, ListingVisitor visitor);

  /** The same, directly after the {@code previous} pass, so that the visitor may skip files. */
  default ListingPass visitObjectsAgain(
      String location, ListingPass previous, ListingVisitor visitor) {
    return visitObjects(location, visitor);
  }

  /**
   * Returns a watch that reports the entries below {@code location} and their changes, or null if
   * the store has no change notifications there.
   */
  default @Nullable DirectoryWatch watchDirectory(String location, DirectoryWatch.Visitor visitor) {
    return null;
  }

  /**
   * Returns the version under which other nodes can open {@code listed}. That is {@code previous},
   * an earlier result for the same location, if the content is known to be the same.
   */
  default StoredObject identifyContent(StoredObject listed, @Nullable StoredObject previous) {
    return listed;
  }

  /**
   * Returns false if {@link #addReaderOrigin} has outdated a result of {@link #identifyContent}.
   */
  default boolean isIdentified(StoredObject object) {
    return true;
  }

  /** Identifies this node's copy of the data. Nodes that read the same files have the same. */
  default String getOrigin() {
    return "";
  }

  /** Makes {@link #identifyContent} return versions that a node with {@code origin} can verify. */
  default void addReaderOrigin(String origin) {}

  /** Returns the monitor of the reads that have no timeout, or null if all have one. */
  default @Nullable StallMonitor getStallMonitor() {
    return null;
  }

  /** Returns whether a running read has had no answer for seconds. Does not block. */
  default boolean hasStalledRead() {
    return getStallMonitor() instanceof StallMonitor monitor && monitor.isStalled();
  }

  default List<StoredObject> listObjects(String location) {
    List<StoredObject> objects = new ArrayList<>();
    visitObjects(location, (_, object, _, _, _) -> objects.add(object.get()));
    return objects;
  }

  /** Reports each object directly in the normalized {@code location}, with its name. */
  default void visitChildren(String location, BiConsumer<String, StoredObject> visitor) {
    visitObjects(
        location,
        (child, object, _, _, _) -> {
          if (child.lastIndexOf('/') == location.length()) {
            visitor.accept(child.substring(location.length() + 1), object.get());
          }
        });
  }

  long readSize(String location);

  /**
   * Returns up to {@code maxByteCount} last bytes of whichever file is at {@code location} now,
   * even if it is growing. Returns null if they cannot be read at once, or if no object of the
   * store is visible before it is complete.
   */
  default byte @Nullable [] readCurrentTail(String location, int maxByteCount) {
    return null;
  }

  /** The same, with the vended credentials of {@code credentialScope} if that is not null. */
  default long readSize(String location, @Nullable String credentialScope) {
    return readSize(location);
  }

  /** Returns whether reads of {@code location} have a latency that is worth hiding. */
  boolean isRemote(String location);

  ReadableObject openObject(StoredObject object);

  /** Returns the bytes that have been read from objects so far. */
  long getReadBytes();

  static QueryException createIoError(String location, Exception cause) {
    return new QueryException(
        SqlState.IO_ERROR, "could not read \"%s\": %s".formatted(location, cause), cause);
  }

  /** Returns whether the store has refused to read one object, as it does for an archived one. */
  static boolean isDenial(QueryException failure) {
    return failure.getSqlState() == SqlState.IO_ERROR
        && (failure.getCause() instanceof AccessDeniedException
            || (failure.getCause() instanceof S3Exception response
                && S3ObjectStore.isAccessDenied(response)));
  }

  /** Returns whether S3 has answered a listing with {@code NoSuchBucket}. */
  static boolean isMissingBucket(QueryException failure) {
    return failure.getCause() instanceof NoSuchBucketException;
  }

  /**
   * Returns whether S3 has rejected the session token, the form of the key or the bucket's name. It
   * does so with status 400. A running node takes that for an outage, since a token may be renewed.
   */
  static boolean isConfigurationRejected(QueryException failure) {
    return failure.getCause() instanceof S3Exception response
        && switch (String.valueOf(response.awsErrorDetails().errorCode())) {
          case "ExpiredToken",
              "InvalidToken",
              "TokenRefreshRequired",
              "AuthorizationHeaderMalformed",
              "InvalidBucketName" ->
              true;
          default -> false;
        };
  }

  static QueryException createAccessError(String location, Exception cause) {
    return new QueryException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "could not read \"%s\": %s".formatted(location, cause),
        cause);
  }

  /**
   * Returns whether listings omit the path element {@code name}. Writers use such names for markers
   * and uncommitted output.
   */
  static boolean isHiddenName(String name) {
    return name.startsWith(".") || name.startsWith("_");
  }

  /** Creates the retryable error for an object that no longer has the listed content. */
  static QueryException createVanishedError(String location) {
    return new QueryException(
        SqlState.UNDEFINED_FILE,
        "file \"%s\" was deleted or replaced during the query".formatted(location));
  }
}
