package io.sluice.storage.cache.group;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.resource.EvictionQueue;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the dictionaries of transient segments in memory for the same tenants' next segments,
 * unless queries need that memory. Thread-safe.
 */
public final class RetainedDictionaries {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  private final EvictionQueue queue;
  private final Timer timer;
  private final long maxBytes;
  private final Runnable shortageListener = this::handleShortage;

  /** With the size of each at its last use, the least recently used first. */
  @GuardedBy("this")
  private final SequencedMap<SharedDictionary, Long> dictionaries = new LinkedHashMap<>();

  @GuardedBy("this")
  private long byteCount;

  @GuardedBy("this")
  private Timer.@Nullable Timeout idleTimeout;

  public RetainedDictionaries(EvictionQueue queue, Timer timer, long maxBytes) {
    this.queue = queue;
    this.timer = timer;
    this.maxBytes = maxBytes;
  }

  /**
   * Retains the dictionaries of the pinned {@code segments}, with any hash index that they build.
   */
  public synchronized void retainDictionaries(Collection<Segment> segments) {
    for (Segment segment : segments) {
      for (SharedDictionary dictionary : segment.listDictionaries()) {
        long reservedBytes = dictionary.getReservedBytes();
        Long previousBytes = dictionaries.putLast(dictionary, reservedBytes);
        if (previousBytes == null) {
          dictionary.addPin();
          dictionary.retainIndex();
        }
        byteCount += reservedBytes - (previousBytes == null ? 0 : previousBytes);
      }
    }
    while (byteCount > maxBytes && !dictionaries.isEmpty()) {
      Map.Entry<SharedDictionary, Long> oldest = dictionaries.pollFirstEntry();
      byteCount -= oldest.getValue();
      releaseDictionary(oldest.getKey());
    }
    queue.getShortageListeners().add(shortageListener);
    if (idleTimeout != null) {
      idleTimeout.cancel();
    }
    idleTimeout = timer.scheduleAction(IDLE_TIMEOUT.toNanos(), this::releaseAll);
  }

  /** The caller holds locks that a dictionary's own lock precedes. */
  private void handleShortage() {
    if (queue.getShortageListeners().remove(shortageListener)) {
      timer.scheduleAction(0, this::releaseAll);
    }
  }

  public synchronized void releaseAll() {
    queue.getShortageListeners().remove(shortageListener);
    dictionaries.keySet().forEach(this::releaseDictionary);
    dictionaries.clear();
    byteCount = 0;
  }

  private void releaseDictionary(SharedDictionary dictionary) {
    dictionary.releaseIndex(queue);
    queue.release(dictionary.releaseAndEvict());
  }
}
