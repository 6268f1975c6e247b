package io.sluice.storage.cache.group;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.resource.EvictionQueue;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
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

  /** The least recently used first. */
  @GuardedBy("this")
  private final SequencedSet<SharedDictionary> dictionaries = new LinkedHashSet<>();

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
        if (!dictionaries.contains(dictionary)) {
          dictionary.addPin();
          dictionary.retainIndex();
        }
        dictionaries.addLast(dictionary);
      }
    }
    long byteCount = dictionaries.stream().mapToLong(SharedDictionary::getReservedBytes).sum();
    while (byteCount > maxBytes && !dictionaries.isEmpty()) {
      byteCount -= dictionaries.getFirst().getReservedBytes();
      releaseDictionary(dictionaries.removeFirst());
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
    dictionaries.forEach(this::releaseDictionary);
    dictionaries.clear();
  }

  private void releaseDictionary(SharedDictionary dictionary) {
    dictionary.releaseIndex(queue);
    queue.release(dictionary.releaseAndEvict());
  }
}
