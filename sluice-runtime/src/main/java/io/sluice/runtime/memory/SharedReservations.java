package io.sluice.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.Map;

/**
 * Reference-counted reservations for immutable objects that several queries retain, so that each
 * counts once. They can be neither evicted nor spilled, and are therefore limited to a part of the
 * pool. Thread-safe.
 */
final class SharedReservations {
  private record Entry(long bytes, int referenceCount) {}

  private final CacheMemory memory;
  private final long limitBytes;

  @GuardedBy("this")
  private final Map<Object, Entry> entries = new HashMap<>();

  SharedReservations(CacheMemory memory, long limitBytes) {
    this.memory = memory;
    this.limitBytes = limitBytes;
  }

  /** Adds a reference to {@code key}, or returns false if it is new and its bytes do not fit. */
  boolean tryAddReference(Object key, long bytes) {
    do {
      synchronized (this) {
        Entry entry = entries.get(key);
        if (entry != null) {
          entries.put(key, new Entry(entry.bytes(), entry.referenceCount() + 1));
          return true;
        }
        if (memory.getReservedBytes() + bytes > limitBytes) {
          return false;
        }
        if (memory.tryReserve(bytes)) {
          entries.put(key, new Entry(bytes, 1));
          return true;
        }
      }
    } while (memory.evictCaches(bytes));
    return false;
  }

  synchronized void removeReference(Object key) {
    Entry entry = entries.remove(key);
    if (entry == null) {
      throw new IllegalArgumentException("key=" + key + " has no shared reservation");
    } else if (entry.referenceCount() > 1) {
      entries.put(key, new Entry(entry.bytes(), entry.referenceCount() - 1));
    } else {
      memory.release(entry.bytes());
    }
  }
}
