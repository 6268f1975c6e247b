package io.sluice.storage.cache.erasure;

import java.util.function.LongPredicate;

/** A cache of values that queries have derived from rows. It loses them along with the rows. */
public interface DerivedCache {
  /** Removes the values that derive from any of {@code partIds}. May visit every entry. */
  void removeParts(LongPredicate partIds);

  /**
   * Removes the values that hold or derive from a dictionary in {@code domainIds}, also those that
   * running queries have yet to add. May visit every entry.
   */
  void removeDictionaries(LongPredicate domainIds);
}
