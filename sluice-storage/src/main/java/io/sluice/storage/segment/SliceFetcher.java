package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.BlockingCalls;
import io.sluice.runtime.io.ThreadPoolIoExecutor;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ReadProgress;
import io.sluice.storage.store.ScopedBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gets the slices of one load from the cheapest place that has them: the cache of another owner,
 * else the workers that decode the chunks, else this worker's own decoder. A reply that is missing
 * or damaged only selects the next place. Calls block. Not thread-safe.
 */
public final class SliceFetcher {
  /** A load's credit: it has at most this many requests that it has not yet consumed. */
  private static final int MAX_REQUEST_COUNT = 16;

  /** It has fewer if so many of its largest reply would exceed this size. */
  private static final int MAX_WINDOW_BYTES = 4 << 20;

  /** A load that something waits for continues without other workers after one such wait. */
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(5);

  /** A load that waits this long for a reply leaves its I/O thread to other operations. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Whether a load asks other owners for their segments. */
  public enum CopyMode {
    NEVER,
    IF_CACHED,

    /** The load fails with a {@link CopyPendingException} while the first owner is loading. */
    AFTER_FIRST_OWNER
  }

  /**
   * The rows of a load.
   *
   * @param index that of {@code parts}; may be null if no part exceeds one chunk
   */
  public record Selection(
      TableDefinition table,
      long manifestKey,
      List<FilePart> parts,
      @Nullable RowGroupIndex index,
      BitSet buckets) {}

  private final Selection selection;
  private final RequestPriority priority;
  private final CopyMode copyMode;
  private final Function<ExtractRequest, byte[]> localDecoder;
  private final MemoryBudget replyBudget;
  private ExtractSource peers;
  private int maxReplyBytes = 1;

  public SliceFetcher(
      Selection selection,
      ExtractSource peers,
      RequestPriority priority,
      CopyMode copyMode,
      Function<ExtractRequest, byte[]> localDecoder,
      MemoryBudget replyBudget) {
    this.replyBudget = replyBudget;
    this.selection = selection;
    this.peers = peers;
    this.priority = priority;
    this.copyMode = copyMode;
    this.localDecoder = localDecoder;
  }

  Selection getSelection() {
    return selection;
  }

  /**
   * Returns slices that have each row of {@code keys} once, and possibly other rows of their
   * buckets. They stay reserved in {@code budget}.
   *
   * @param keys empty for all rows of the selection
   */
  List<Slice> fetchSlices(
      Collection<SegmentKey> keys, List<Integer> columnIndexes, MemoryBudget budget) {
    List<DataType> types =
        columnIndexes.stream().map(selection.table().getLayout()::getType).toList();
    List<Slice> slices = new ArrayList<>();
    ObjIntConsumer<byte[]> collector =
        (extract, firstRow) -> {
          for (Slice slice : ExtractCodec.decodeSlices(extract, types)) {
            budget.reserve(
                slice.rows().getRetainedBytes()
                    + slice.columns().stream().mapToLong(EncodedColumn::getRetainedBytes).sum());
            slices.add(new Slice(slice.rows().addOffset(firstRow), slice.columns()));
          }
        };
    BitSet buckets = new BitSet();
    Shard shard = selection.table().getLayout().findShard();
    (keys.isEmpty() ? selection.buckets().stream() : keys.stream().mapToInt(SegmentKey::getBucket))
        .filter(bucket -> shard == null || shard.getBucket() == bucket)
        .forEach(buckets::set);
    if (copyMode != CopyMode.NEVER) {
      buckets.andNot(copyBuckets(buckets, keys, columnIndexes, collector));
    }
    if (!buckets.isEmpty()) {
      extractBuckets(buckets, keys, columnIndexes, collector);
    }
    return slices;
  }

  /** Returns those of {@code buckets} that other owners have supplied. */
  private BitSet copyBuckets(
      BitSet buckets,
      Collection<SegmentKey> keys,
      List<Integer> columnIndexes,
      ObjIntConsumer<byte[]> collector) {
    List<Long> partIds = selection.parts().stream().map(FilePart::id).toList();
    Map<Integer, List<SegmentKey>> keysByBucket =
        keys.stream().collect(Collectors.groupingBy(SegmentKey::getBucket));
    // Another worker's remainder may have other tenants.
    keysByBucket
        .values()
        .removeIf(bucketKeys -> !bucketKeys.stream().allMatch(SegmentKey.Tenant.class::isInstance));
    List<CopyRequest> requests =
        buckets.stream()
            .mapToObj(bucket ->
                new CopyRequest(
                    selection.table(),
                    selection.manifestKey(),
                    partIds,
                    bucket,
                    keysByBucket.getOrDefault(bucket, List.of()),
                    columnIndexes,
                    copyMode == CopyMode.AFTER_FIRST_OWNER))
            .toList();
    BitSet copiedBuckets = new BitSet();
    exchangeRequests(
        requests,
        (reply, index) -> {
          CopyRequest request = requests.get(index);
          if (ExtractCodec.isIntact(reply, columnIndexes.size())) {
            collector.accept(reply, 0);
            copiedBuckets.set(request.bucket());
          } else if (request.mayWait() && PeerReplies.isPending(reply)) {
            throw new CopyPendingException(request.bucket());
          }
        });
    return copiedBuckets;
  }

  private void extractBuckets(
      BitSet buckets,
      Collection<SegmentKey> keys,
      List<Integer> columnIndexes,
      ObjIntConsumer<byte[]> collector) {
    RowGroupIndex index = selection.index();
    BitSet rowGroups = index == null ? new BitSet() : findRowGroups(index, buckets, keys);
    List<ChunkRead> reads = ChunkRead.planReads(selection, buckets, rowGroups, columnIndexes);
    List<ExtractRequest> requests = reads.stream().map(ChunkRead::request).toList();
    exchangeRequests(
        requests,
        (reply, position) ->
            collector.accept(
                ExtractCodec.isIntact(reply, columnIndexes.size())
                    ? reply
                    : localDecoder.apply(requests.get(position)),
                reads.get(position).firstRow()));
  }

  private static BitSet findRowGroups(
      RowGroupIndex index, BitSet buckets, Collection<SegmentKey> keys) {
    BitSet rowGroups = FileRowSource.findShardRowGroups(index);
    if (!keys.isEmpty()) {
      rowGroups.and(
          FileRowSource.findRowGroups(
              index, keys.stream().filter(key -> buckets.get(key.getBucket())).toList()));
    }
    FileRowSource.pruneRowGroups(
        index, tenant -> buckets.get(TenantBuckets.getBucket(tenant)), rowGroups);
    return rowGroups;
  }

  /** Passes on each reply, which is empty if there was none, with the index of its request. */
  private void exchangeRequests(
      List<? extends PeerRequest> requests, ObjIntConsumer<byte[]> consumer) {
    Deque<CompletableFuture<Optional<byte[]>>> window = new ArrayDeque<>();
    try (ScopedBudget windowBudget = new ScopedBudget(replyBudget)) {
      for (int index = 0; index < requests.size(); index++) {
        int maxRequestCount = Math.clamp(MAX_WINDOW_BYTES / maxReplyBytes, 2, MAX_REQUEST_COUNT);
        while (window.size() < Math.min(maxRequestCount, requests.size() - index)) {
          window.add(peers.sendRequest(requests.get(index + window.size()), priority));
        }
        byte[] reply = awaitReply(window.remove());
        if (priority.isRepeatable() && PeerReplies.isBusy(reply)) {
          throw new QueryException(
              SqlState.OUT_OF_MEMORY, "another worker has no memory for an extract");
        }
        if (reply.length > 0) {
          ReadProgress.recordOperation();
        }
        maxReplyBytes = Math.max(maxReplyBytes, reply.length);
        windowBudget.reserveAtLeast(
            Math.min((window.size() + 1L) * maxReplyBytes, MAX_WINDOW_BYTES + 2L * maxReplyBytes));
        consumer.accept(reply, index);
      }
    }
  }

  private byte[] awaitReply(CompletableFuture<Optional<byte[]>> reply) {
    BlockingCalls.checkMonitors();
    long maxPollCount =
        priority.isRepeatable()
            ? Long.MAX_VALUE
            : peers == ExtractSource.NONE ? 0 : LOAD_TIMEOUT.dividedBy(POLL_INTERVAL);
    for (long pollCount = 0; !reply.isDone(); pollCount++) {
      if (pollCount > 0) {
        ThreadPoolIoExecutor.detachCurrentOperation();
      }
      PeerWaits.checkCurrentLoad();
      if (pollCount == maxPollCount) {
        peers = ExtractSource.NONE;
        return new byte[0];
      }
      var _ =
          reply
              .copy()
              .completeOnTimeout(Optional.empty(), POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
              .join();
    }
    return reply.join().orElseGet(() -> new byte[0]);
  }
}
