package io.sluice.storage.store;

import java.util.function.Supplier;

/** Receives the entries of one listing, on the thread that requested it. */
@FunctionalInterface
public interface ListingVisitor {
  /**
   * Receives a visible object that is described only on demand.
   *
   * @param fingerprint a hash of the object's size and version, or 0 if it is unknown
   * @param fileId identifies the version under all names that it is moved to, or 0 if several
   *     objects may share it or the store cannot move objects
   * @param arrivalNanos when the version appeared at {@code location} by the store's clock, or
   *     {@link ListingPass#UNKNOWN_TIME}
   */
  void visitObject(
      String location,
      Supplier<StoredObject> object,
      long fingerprint,
      long fileId,
      long arrivalNanos);

  /** Receives a hidden file or directory, at least once. Its content is not listed. */
  default void visitHidden(String location) {}

  /** Receives the memory that the listing needs for its directories, before it grows. May throw. */
  default void reserveDirectoryBytes(long totalBytes) {}

  /** Receives an entry that was removed while it was being listed. */
  default void visitVanished(String location) {}

  /**
   * Returns true to skip the files directly in {@code directory}, which has the same entries as in
   * the previous pass. Their content may have changed.
   */
  default boolean tryKeepFiles(String directory) {
    return false;
  }
}
