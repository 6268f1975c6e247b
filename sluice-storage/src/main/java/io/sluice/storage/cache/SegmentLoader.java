package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SliceSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs loads so that no two build the same segment and their scratch memory stays bounded.
 * Thread-safe.
 *
 * <p>A load claims its keys only once it runs, never while it is queued. So a deferred load waits
 * for work in progress, and not for work that has a lower priority in the I/O queue.
 */
final class SegmentLoader {
  /** A load that runs alone, such as that of a very large tenant, may exceed the limit so far. */
  private static final int SINGLE_LOAD_FACTOR = 2;

  private final EvictionQueue queue;
  private final @Nullable DiskTier diskTier;
  private final long maxScratchBytes;

  @GuardedBy("this")
  private final Set<Claim> claims = new HashSet<>();

  @GuardedBy("this")
  private final List<Runnable> retryActions = new ArrayList<>();

  @GuardedBy("this")
  private long claimedScratchBytes;

  private record Claim(CachedSet set, SegmentKey key) {}

  /** Creates a loader whose running loads together need at most {@code maxScratchBytes}. */
  SegmentLoader(EvictionQueue queue, @Nullable DiskTier diskTier, long maxScratchBytes) {
    this.diskTier = diskTier;
    this.queue = queue;
    this.maxScratchBytes = maxScratchBytes;
  }

  LoadOutcome loadGroup(
      SegmentGroup group, @Nullable SliceSource peers, boolean mayEvict, Runnable retryAction) {
    long scratchBytes = group.estimateScratchBytes();
    if (scratchBytes > SINGLE_LOAD_FACTOR * maxScratchBytes) {
      return new LoadOutcome.Refused();
    }
    List<Claim> groupClaims =
        group.keys().stream().map(key -> new Claim(group.set(), key)).toList();
    if (!tryClaim(groupClaims, scratchBytes, retryAction)) {
      return new LoadOutcome.Deferred();
    }
    try {
      return group.set().tryPin()
          ? loadPinnedSet(group, peers, mayEvict)
          : new LoadOutcome.Refused();
    } finally {
      releaseClaims(groupClaims, scratchBytes).forEach(Runnable::run);
    }
  }

  private LoadOutcome loadPinnedSet(
      SegmentGroup group, @Nullable SliceSource peers, boolean mayEvict) {
    try (LoadBudget budget = new LoadBudget(queue, mayEvict)) {
      GroupLoad load = new GroupLoad(group.set(), peers, queue, diskTier, budget);
      return new LoadOutcome.Loaded(load.loadSegments(group.keys(), group.columnIndexes()));
    } catch (QueryException failure) {
      if (LoadBudget.isRefusal(failure)) {
        return new LoadOutcome.Refused();
      }
      throw failure;
    } finally {
      group.set().releasePin();
    }
  }

  private synchronized boolean tryClaim(
      List<Claim> expected, long scratchBytes, Runnable retryAction) {
    if ((!claims.isEmpty() && claimedScratchBytes + scratchBytes > maxScratchBytes)
        || !Collections.disjoint(claims, expected)) {
      retryActions.add(retryAction);
      return false;
    }
    claims.addAll(expected);
    claimedScratchBytes += scratchBytes;
    return true;
  }

  private synchronized List<Runnable> releaseClaims(List<Claim> held, long scratchBytes) {
    held.forEach(claims::remove);
    claimedScratchBytes -= scratchBytes;
    List<Runnable> actions = List.copyOf(retryActions);
    retryActions.clear();
    return actions;
  }
}
