package io.sluice.server.session;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.SnapshotSizes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that REPEATABLE READ transactions retain. Each reserves what the next newer one
 * does not share with it. Beyond a share of the pool the oldest are dropped, so idle transactions
 * keep no new one from starting. Thread-safe.
 */
public final class PinnedSnapshots {
  private static final int POOL_DIVISOR = 8;

  private final long limitBytes;

  @GuardedBy("this")
  private final MemoryAccount memory;

  /** From the oldest to the newest. */
  @GuardedBy("this")
  private final List<Pin> pins = new ArrayList<>();

  @GuardedBy("this")
  private long totalBytes;

  /** One snapshot, which any number of transactions share. */
  public static final class Pin {
    private volatile @Nullable CatalogSnapshot snapshot;

    // These are guarded by the enclosing object.
    private int userCount;
    private long outdatedBytes;

    /** The pin with which {@link #outdatedBytes} was computed. */
    private @Nullable Pin successor;

    private Pin(CatalogSnapshot snapshot) {
      this.snapshot = snapshot;
    }

    /** Returns null once the snapshot has been dropped. */
    public @Nullable CatalogSnapshot getSnapshot() {
      return snapshot;
    }
  }

  public PinnedSnapshots(MemoryPool pool) {
    this.limitBytes = pool.getCapacityBytes() / POOL_DIVISOR;
    this.memory = pool.createQueryMemory().createAccount();
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Retains {@code latest} until {@link #releasePin}, unless newer snapshots displace it. */
  public synchronized Pin pinSnapshot(CatalogSnapshot latest) {
    if (pins.isEmpty() || pins.getLast().snapshot != latest) {
      pins.add(new Pin(latest));
      updateSizes();
      // One change, however large, drops no snapshot.
      while (totalBytes - findLargestBytes() > limitBytes) {
        dropPin(pins.getFirst());
      }
      updateReservation();
    }
    pins.getLast().userCount++;
    return pins.getLast();
  }

  public synchronized void releasePin(Pin pin) {
    if (--pin.userCount == 0 && pin.snapshot != null) {
      dropPin(pin);
      // The predecessor may have shared what only this pin had reserved.
      updateSizes();
      updateReservation();
    }
  }

  @GuardedBy("this")
  private void updateSizes() {
    for (int index = 0; index + 1 < pins.size(); index++) {
      Pin pin = pins.get(index);
      Pin successor = pins.get(index + 1);
      if (pin.successor != successor
          && pin.snapshot instanceof CatalogSnapshot older
          && successor.snapshot instanceof CatalogSnapshot newer) {
        totalBytes -= pin.outdatedBytes;
        pin.outdatedBytes = SnapshotSizes.estimateOutdatedBytes(older, newer);
        pin.successor = successor;
        totalBytes += pin.outdatedBytes;
      }
    }
  }

  @GuardedBy("this")
  private void dropPin(Pin pin) {
    pins.remove(pin);
    totalBytes -= pin.outdatedBytes;
    pin.snapshot = null;
    pin.successor = null;
  }

  @GuardedBy("this")
  private long findLargestBytes() {
    return pins.stream().mapToLong(pin -> pin.outdatedBytes).max().orElse(0);
  }

  /** A pool that queries have filled drops no snapshot. The next change reserves the rest. */
  @GuardedBy("this")
  private void updateReservation() {
    long addedBytes = totalBytes - memory.getReservedBytes();
    if (addedBytes < 0) {
      memory.release(-addedBytes);
    } else if (addedBytes > 0) {
      var _ = memory.tryReserve(addedBytes);
    }
  }
}
