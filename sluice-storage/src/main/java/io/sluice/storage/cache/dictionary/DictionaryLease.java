package io.sluice.storage.cache.dictionary;

import io.sluice.storage.cache.resource.CacheItem;
import io.sluice.storage.cache.resource.EvictionQueue;

/** Holds a dictionary that no segment in memory may use, for as long as many misses need it. */
final class DictionaryLease extends CacheItem {
  private final SharedDictionary dictionary;

  private DictionaryLease(SharedDictionary dictionary) {
    this.dictionary = dictionary;
    dictionary.addPin();
    isProtected = true;
  }

  /** Offers the pinned {@code dictionary} for admission, apart from the segments that use it. */
  static DictionaryLease offerDictionary(SharedDictionary dictionary, EvictionQueue queue) {
    DictionaryLease lease = new DictionaryLease(dictionary);
    queue.addCandidate(lease);
    lease.releasePin();
    return lease;
  }

  @Override
  public boolean isBulkData() {
    return true;
  }

  @Override
  public double estimateValue() {
    return dictionary.estimateValue();
  }

  @Override
  public long detachItem() {
    dictionary.isLeased.set(false);
    return dictionary.releaseAndEvict();
  }
}
