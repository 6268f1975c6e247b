package io.sluice.storage.store;

import java.util.function.Supplier;

/** Receives the entries of one listing, on the thread that requested it. */
@FunctionalInterface
public interface ListingVisitor {
  /**
   * Receives a visible object.
   *
   * @param isConcurrent whether the object is known to have changed after the listing started
   */
  void visitObject(StoredObject object, boolean isConcurrent);

  /**
   * Receives a visible object that is described only on demand.
   *
   * @param fingerprint a hash of the object's size and version, or 0 if it is unknown
   */
  default void visitLazyObject(
      String location, long fingerprint, Supplier<StoredObject> object, boolean isConcurrent) {
    visitObject(object.get(), isConcurrent);
  }

  /** Receives a hidden file or directory, at least once. Its content is not listed. */
  default void visitHidden(String location) {}
}
