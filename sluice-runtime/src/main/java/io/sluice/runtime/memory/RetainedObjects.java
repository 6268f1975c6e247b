package io.sluice.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The immutable objects, such as dictionaries, that one query's operators keep after their producer
 * has released them. Each counts once for the query, until its last reference or the query ends.
 * Thread-safe.
 */
public final class RetainedObjects {
  /**
   * Objects of no cache cannot be spilled, so they get this fraction of the query's limit, in
   * addition to it.
   */
  private static final int RESERVED_BYTES_DIVISOR = 16;

  /** Pins an object in the cache that has reserved its bytes. */
  @FunctionalInterface
  public interface Pinner {
    /** Returns the action that releases the pin, or null if no cache holds the object. */
    @Nullable Runnable tryPin();
  }

  private record Entry(Runnable releaseAction, int referenceCount) {}

  private final QueryMemory memory;
  private final AtomicLong reservedBytes = new AtomicLong();

  @GuardedBy("this")
  private final Map<Object, Entry> entries = new HashMap<>();

  RetainedObjects(QueryMemory memory) {
    this.memory = memory;
  }

  /**
   * Adds a reference to {@code key}. Returns false if it is new and neither pinned nor reserved.
   */
  public synchronized boolean tryAddReference(Object key, long bytes, Pinner pinner) {
    Entry entry = entries.get(key);
    Runnable releaseAction = entry != null ? entry.releaseAction() : tryPinOrReserve(bytes, pinner);
    if (releaseAction != null) {
      entries.put(key, new Entry(releaseAction, entry == null ? 1 : entry.referenceCount() + 1));
    }
    return releaseAction != null;
  }

  /** Reverts one successful {@link #tryAddReference} of {@code key}. */
  public synchronized void removeReference(Object key) {
    Entry entry = Objects.requireNonNull(entries.remove(key), "the key has no reference");
    if (entry.referenceCount() > 1) {
      entries.put(key, new Entry(entry.releaseAction(), entry.referenceCount() - 1));
    } else {
      entry.releaseAction().run();
    }
  }

  synchronized void releaseAll() {
    entries.values().forEach(entry -> entry.releaseAction().run());
    entries.clear();
  }

  private @Nullable Runnable tryPinOrReserve(long bytes, Pinner pinner) {
    if (pinner.tryPin() instanceof Runnable unpinAction) {
      memory.addPinnedBytes(bytes);
      return () -> {
        unpinAction.run();
        memory.addPinnedBytes(-bytes);
      };
    } else if (reservedBytes.get() + bytes <= memory.getMaxBytes() / RESERVED_BYTES_DIVISOR
        && memory.getPool().tryAdmitQuery(bytes, bytes) instanceof QueryMemory reservation) {
      reservedBytes.addAndGet(bytes);
      memory.addPinnedBytes(bytes);
      return () -> {
        reservedBytes.addAndGet(-bytes);
        reservation.close();
        memory.addPinnedBytes(-bytes);
      };
    }
    return null;
  }
}
