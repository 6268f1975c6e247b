package io.sluice.storage.cache;

import java.util.ArrayList;
import java.util.List;

/**
 * Holds memory and dictionaries that no segment holds: those of a scan's transient columns while it
 * has the lease pinned, or one dictionary for as long as many misses need it.
 */
final class Lease extends CacheItem {
  /** Changed only before the lease is queued. */
  private final List<SharedDictionary> dictionaries = new ArrayList<>(1);

  /** Offers the pinned {@code dictionary} for admission, apart from the segments that use it. */
  static void offerDictionary(SharedDictionary dictionary, EvictionQueue queue) {
    Lease lease = new Lease();
    lease.isProtected = true;
    dictionary.addPin();
    lease.attachDictionary(dictionary);
    queue.addCandidate(lease);
    lease.releasePin();
  }

  /** Takes over one pin of {@code dictionary}. */
  void attachDictionary(SharedDictionary dictionary) {
    dictionaries.add(dictionary);
  }

  @Override
  boolean isBulkData() {
    return true;
  }

  @Override
  double estimateValue() {
    return isProtected ? dictionaries.getFirst().estimateValue() : 0;
  }

  @Override
  long detachItem() {
    long evictedBytes = dictionaries.stream().mapToLong(SharedDictionary::releaseAndEvict).sum();
    dictionaries.clear();
    return evictedBytes;
  }
}
