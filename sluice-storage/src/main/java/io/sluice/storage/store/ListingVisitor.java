package io.sluice.storage.store;

/** Receives the entries of one listing, on the thread that requested it. */
@FunctionalInterface
public interface ListingVisitor {
  /**
   * Receives a visible object.
   *
   * @param isConcurrent whether the object is known to have changed after the listing started
   */
  void visitObject(StoredObject object, boolean isConcurrent);

  /** Receives a hidden file or directory, at least once. Its content is not listed. */
  default void visitHidden(String location) {}
}
