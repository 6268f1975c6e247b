package io.sluice.storage.cache.load;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.store.ReadProgress;
import io.sluice.storage.store.StallMonitor;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The running loads, with a future for each segment that one of them builds. No two loads build the
 * same segment, and their scratch memory together stays bounded. Thread-safe.
 *
 * <p>A load claims its keys only once it runs, never while it is queued. So a deferred load waits
 * for work in progress, and not for work that has a lower priority in the I/O queue. Smaller loads
 * could then pass a large one without end, so one that has often been deferred may exceed the
 * bound, unless another one does.
 */
final class LoadClaims {
  private record Key(FileGroup group, SegmentKey segmentKey) {}

  /** What another load waits for. */
  private record Conflict(CompletableFuture<Optional<QueryException>> end, ReadProgress progress) {}

  /** The {@code release} completes when {@code byteCount} no longer counts against the bound. */
  private record ScratchClaim(long byteCount, Conflict release) {}

  private static final int MAX_DEFERRAL_COUNT = 4;

  private final long maxScratchBytes;
  private final @Nullable StallMonitor stalls;

  /** By the identity of a load, how often it has waited for scratch memory. */
  private final Map<SegmentLoad, Integer> deferralCounts =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .<SegmentLoad, Integer>build()
          .asMap();

  @GuardedBy("this")
  private final Map<Key, Conflict> futures = new HashMap<>();

  @GuardedBy("this")
  private final SequencedSet<ScratchClaim> scratchClaims = new LinkedHashSet<>();

  @GuardedBy("this")
  private long claimedScratchBytes;

  LoadClaims(long maxScratchBytes, @Nullable StallMonitor stalls) {
    this.stalls = stalls;
    this.maxScratchBytes = maxScratchBytes;
  }

  /** Runs {@code action} with the segments of {@code load} claimed, unless it must be deferred. */
  LoadOutcome runClaimed(SegmentLoad load, long scratchBytes, Supplier<LoadOutcome> action) {
    // The keys of a small group are not known before it is loaded.
    List<SegmentKey> segmentKeys =
        load.group().isSmall() ? List.of(new SegmentKey.Whole()) : load.keys();
    List<Key> keys = segmentKeys.stream().map(key -> new Key(load.group(), key)).toList();
    CompletableFuture<Optional<QueryException>> end = new CompletableFuture<>();
    ReadProgress progress = new ReadProgress();
    ScratchClaim scratch =
        new ScratchClaim(scratchBytes, new Conflict(new CompletableFuture<>(), progress));
    if (tryClaim(load, keys, scratch, new Conflict(end, progress)) instanceof Conflict conflict) {
      conflict.progress().addCurrentWaiter();
      return new LoadOutcome.Deferred(conflict.end());
    }
    progress.addCurrentWaiter();
    QueryException ioError = null;
    try {
      return StallMonitor.runHolder(
          stalls, () -> releaseScratch(scratch), () -> progress.runReads(action));
    } catch (QueryException failure) {
      ioError = failure.getSqlState() == SqlState.IO_ERROR ? failure : null;
      throw failure;
    } finally {
      synchronized (this) {
        keys.forEach(futures::remove);
      }
      end.complete(Optional.ofNullable(ioError));
    }
  }

  private void releaseScratch(ScratchClaim scratch) {
    synchronized (this) {
      claimedScratchBytes -= scratch.byteCount();
      scratchClaims.remove(scratch);
    }
    scratch.release().end().complete(Optional.empty());
  }

  /** Returns null on success, or else a load that is in the way. */
  private synchronized @Nullable Conflict tryClaim(
      SegmentLoad load, List<Key> keys, ScratchClaim scratch, Conflict end) {
    long scratchBytes = scratch.byteCount();
    for (Key key : keys) {
      if (futures.containsKey(key)) {
        return futures.get(key);
      }
    }
    if (Math.min(claimedScratchBytes, scratchBytes) > 0
        && claimedScratchBytes + scratchBytes > maxScratchBytes
        && (deferralCounts.merge(load, 1, Integer::sum) <= MAX_DEFERRAL_COUNT
            || claimedScratchBytes > maxScratchBytes)) {
      return scratchClaims.getFirst().release();
    }
    keys.forEach(key -> futures.put(key, end));
    scratchClaims.add(scratch);
    claimedScratchBytes += scratchBytes;
    return null;
  }
}
