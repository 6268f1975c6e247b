package io.sluice.storage.cache.dictionary;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Dictionary;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.cache.resource.LoadBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pins that operators have on the arrays of one {@link SharedDictionary}. A growing dictionary
 * replaces its arrays with larger ones, so their size identifies them. Replaced arrays stay
 * reserved until their last pin is released. Thread-safe.
 */
public final class DictionaryPins implements Dictionary.Owner {
  private final SharedDictionary item;
  private final EvictionQueue queue;

  /** By the size of the arrays. */
  @GuardedBy("this")
  private final Map<Long, Integer> pinCounts = new HashMap<>(0);

  /** The sizes of the replaced arrays that have a reservation of their own. */
  @GuardedBy("this")
  private final List<Long> reservedSizes = new ArrayList<>(0);

  DictionaryPins(SharedDictionary item, EvictionQueue queue) {
    this.item = item;
    this.queue = queue;
  }

  public SharedDictionary getItem() {
    return item;
  }

  static long measureArrays(Dictionary version) {
    return version.getValues().getRetainedBytes();
  }

  @Override
  public synchronized @Nullable Runnable tryPin(Dictionary version) {
    long bytes = measureArrays(version);
    boolean isReserved =
        bytes == measureArrays(item.getDomain().getDictionary()) || reservedSizes.contains(bytes);
    if (!isReserved || !item.tryPin()) {
      return null;
    }
    pinCounts.merge(bytes, 1, Integer::sum);
    return () -> queue.release(removePin(bytes) + item.releaseAndEvict());
  }

  /** Reserves the arrays of {@code previous} if they are pinned and have been replaced. */
  void reserveReplacedArrays(Dictionary previous, LoadBudget budget) {
    long bytes = measureArrays(previous);
    if (bytes != measureArrays(item.getDomain().getDictionary()) && tryAddPin(bytes)) {
      try {
        budget.reserveForItem(bytes, item);
        synchronized (this) {
          reservedSizes.add(bytes);
        }
      } finally {
        queue.release(removePin(bytes));
      }
    }
  }

  private synchronized boolean tryAddPin(long bytes) {
    return pinCounts.computeIfPresent(bytes, (_, count) -> count + 1) != null;
  }

  /** Returns the bytes to release. */
  private synchronized long removePin(Long bytes) {
    if (pinCounts.computeIfPresent(bytes, (_, count) -> count == 1 ? null : count - 1) != null
        || !reservedSizes.remove(bytes)) {
      return 0;
    }
    item.addReservedBytes(-bytes);
    return bytes;
  }
}
