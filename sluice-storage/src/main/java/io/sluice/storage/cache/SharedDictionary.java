package io.sluice.storage.cache;

import io.sluice.columnar.Layout;
import io.sluice.storage.segment.DictionaryDomain;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** A dictionary domain in the cache. Each segment column that uses it holds a pin. */
final class SharedDictionary extends CacheItem {
  final DictionaryDomain domain;
  private final Consumer<SharedDictionary> onEviction;

  SharedDictionary(Layout layout, Consumer<SharedDictionary> onEviction) {
    this.domain = new DictionaryDomain(layout);
    this.onEviction = onEviction;
  }

  @Override
  void removeFromOwner() {
    onEviction.accept(this);
  }

  /** A dictionary can only be evicted once no segment uses it. */
  @Override
  boolean isObsolete(LongPredicate setIds) {
    return true;
  }
}
