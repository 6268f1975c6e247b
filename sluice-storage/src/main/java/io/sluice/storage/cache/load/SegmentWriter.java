package io.sluice.storage.cache.load;

import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.resource.BackgroundQueue;
import io.sluice.storage.cache.resource.BackgroundQueue.LoadPriority;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.segment.SegmentKey;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes segments to the disk tier after their load has ended, so that no query waits for a write.
 * Thread-safe.
 *
 * <p>Queued segments stay pinned up to a bound on their bytes. Beyond it, a segment that is evicted
 * before its turn is not written, and its next load decodes it again.
 */
public final class SegmentWriter {
  /** Queued writes pin at most one part in this many of the pool. */
  private static final int PINNED_CAPACITY_DIVISOR = 8;

  private static final int MAX_QUEUED_WRITE_COUNT = 16 * 1024;

  private final EvictionQueue queue;
  private final BackgroundQueue steps;
  private final AtomicLong pinnedBytes = new AtomicLong();

  SegmentWriter(EvictionQueue queue, BackgroundQueue steps) {
    this.queue = queue;
    this.steps = steps;
  }

  /**
   * Queues the write of the directories of {@code group} and of its pinned {@code segments}. Does
   * not block.
   */
  void scheduleWrite(FileGroup group, List<Segment> segments) {
    if (group.findDiskTier() == null
        || steps.countSteps(LoadPriority.WRITE) >= MAX_QUEUED_WRITE_COUNT) {
      return;
    }
    List<SegmentKey> keys = segments.stream().map(Segment::getKey).toList();
    Runnable releaseAction = pinWithinBound(segments);
    var _ =
        steps
            .submitLast(
                LoadPriority.WRITE,
                () -> {
                  writeSegments(group, keys);
                  return BackgroundQueue.DONE;
                })
            .thenRun(releaseAction);
  }

  /**
   * Writes what the disk tier lacks of those segments of {@code keys} that are in memory. Blocks.
   */
  public static void writeSegments(FileGroup group, List<SegmentKey> keys) {
    GroupWriter.writeGroup(
        group,
        LoadCause.DEMAND,
        (writer, _) -> {
          keys.forEach(writer::tryPinSegment);
          writer.storeSegments();
          return keys;
        });
  }

  /**
   * Writes and evicts the segments of {@code load}. It pins them with all their columns, so those
   * of earlier loads can block it.
   */
  public static void evictSegments(SegmentLoad load) {
    FileGroup group = load.group();
    writeSegments(group, load.keys());
    for (SegmentKey key : load.keys()) {
      if (group.tryPinSegment(key, List.of()) instanceof Segment segment) {
        segment.releasePin();
        group.getResources().queue().evictItem(segment);
      }
    }
  }

  /** Returns the action that releases the pins, if the bound has allowed any. */
  private Runnable pinWithinBound(List<Segment> segments) {
    long byteCount = segments.stream().mapToLong(Segment::getReservedBytes).sum();
    if (pinnedBytes.get() > queue.getCapacityBytes() / PINNED_CAPACITY_DIVISOR) {
      return () -> {};
    }
    pinnedBytes.addAndGet(byteCount);
    segments.forEach(Segment::addPin);
    return () -> {
      segments.forEach(Segment::releasePin);
      pinnedBytes.addAndGet(-byteCount);
    };
  }
}
