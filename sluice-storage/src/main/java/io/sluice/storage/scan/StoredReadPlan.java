package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.load.StoredSegment;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.SegmentKey;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the misses of a scan in stored groups by tenant, so that each dictionary is restored once,
 * and divides the tenants among {@link StoredReadTask}s. Thread-safe once it has run.
 */
final class StoredReadPlan implements ColdTask {
  /** The segment of {@code entry}, which has the rows of one request of {@code miss}. */
  record Read(GroupMiss miss, SegmentRequest request, BucketDirectory.Entry entry) {}

  private final ColdReads reads;
  private final List<GroupMiss> misses;
  private final int maxTaskCount;

  /** What the directories need of the query, because the cache has refused it. */
  private long requiredBytes;

  @GuardedBy("this")
  private final SequencedMap<Scope, Deque<Read>> readsByScope = new LinkedHashMap<>();

  /**
   * The rows that the disk tier lacks. Those of a group are resolved together, so that they share
   * streams.
   */
  @GuardedBy("this")
  private final Map<GroupView, GroupMiss> sourceMisses = new LinkedHashMap<>();

  @GuardedBy("this")
  private int taskCount;

  /** The segments that share dictionaries. */
  private record Scope(CachedTable table, SegmentKey key) {}

  StoredReadPlan(ColdReads reads, List<GroupMiss> misses, int maxTaskCount) {
    this.reads = reads;
    this.misses = misses;
    this.maxTaskCount = maxTaskCount;
  }

  @Override
  public boolean isDiskRead() {
    return true;
  }

  @Override
  public void run(Output output) {
    if (tryRestoreDirectories(output)) {
      output.addTasks(createTasks());
    }
  }

  ColdReads getColdReads() {
    return reads;
  }

  /** Returns the reads of the next tenant, in the scan's order, or null if none is left. */
  synchronized @Nullable Deque<Read> pollReads() {
    Map.Entry<Scope, Deque<Read>> next = readsByScope.pollFirstEntry();
    return next == null ? null : next.getValue();
  }

  /** Records that the rows of {@code read} have to come from their files. */
  synchronized void addSourceMiss(Read read) {
    getSourceMiss(read.miss()).requests().add(read.request());
  }

  /** Records the end of a task, and returns the tasks that follow it. */
  synchronized List<ColdTask> finishTask() {
    return --taskCount > 0
        ? List.of()
        : sourceMisses.values().stream().map(reads::createSourceTask).toList();
  }

  private boolean tryRestoreDirectories(Output output) {
    for (GroupMiss miss : misses) {
      FileGroup group = miss.view().getGroup();
      BitSet buckets = group.findUnknownBuckets(miss.listBuckets());
      if (buckets.isEmpty()) {
        continue;
      }
      MemoryGrant grant = output.takeGrant(requiredBytes);
      if (grant == null) {
        return false;
      }
      try (grant) {
        StoredSegment.restoreDirectories(group, buckets, grant);
      } catch (QueryException failure) {
        if (failure.getSqlState() != SqlState.OUT_OF_MEMORY) {
          throw failure;
        }
        requiredBytes += grant.getPeakBytes();
        output.addTasks(List.of(this));
        return false;
      }
    }
    return true;
  }

  private synchronized List<ColdTask> createTasks() {
    misses.forEach(miss -> addReads(miss.expandBuckets()));
    if (!reads.getContext().isDescending() && misses.stream().allMatch(GroupMiss::listsTenants)) {
      // Their values enter the tenant's dictionaries before operators see those.
      readsByScope.keySet().stream()
          .filter(scope -> scope.key() instanceof SegmentKey.Remainder)
          .toList()
          .forEach(scope -> readsByScope.putFirst(scope, readsByScope.get(scope)));
    }
    taskCount = Math.clamp(readsByScope.size(), 1, Math.max(1, maxTaskCount));
    return Stream.<ColdTask>generate(() -> new StoredReadTask(reads.getContext(), this))
        .limit(taskCount)
        .toList();
  }

  @GuardedBy("this")
  private void addReads(GroupMiss miss) {
    if (!miss.buckets().isEmpty()) {
      getSourceMiss(miss).buckets().or(miss.buckets());
    }
    for (SegmentRequest request : miss.requests()) {
      BucketDirectory directory = miss.view().getGroup().findDirectory(request.key().getBucket());
      if (directory == null) {
        getSourceMiss(miss).requests().add(request);
      } else if (directory.findEntry(request.key()) instanceof BucketDirectory.Entry entry) {
        readsByScope
            .computeIfAbsent(
                new Scope(miss.pinner().table(), entry.key()), _ -> new ArrayDeque<>(4))
            .add(new Read(miss, request, entry));
      }
    }
  }

  @GuardedBy("this")
  private GroupMiss getSourceMiss(GroupMiss miss) {
    return sourceMisses.computeIfAbsent(miss.view(), view -> new GroupMiss(view, miss.pinner()));
  }
}
