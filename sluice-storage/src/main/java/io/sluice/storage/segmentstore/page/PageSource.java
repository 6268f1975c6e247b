package io.sluice.storage.segmentstore.page;

import io.sluice.storage.segmentstore.object.Checksums;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads verified pages from the local disk or the store. Thread-safe; reads block.
 *
 * <p>Its unit is a <em>run</em>: pages of one object, in ascending order and near each other, which
 * one request serves.
 */
final class PageSource {
  /** A connection to S3 transfers about this much in the time of a first byte. */
  private static final int MAX_RUN_BYTES = 4 << 20;

  private static final int MAX_GAP_BYTES = 128 << 10;

  private final SegmentStore store;
  private final @Nullable DiskPageTier disk;

  final LongAdder diskReadBytes = new LongAdder();
  final LongAdder storeReadBytes = new LongAdder();

  PageSource(SegmentStore store, @Nullable DiskPageTier disk) {
    this.store = store;
    this.disk = disk;
  }

  /** Divides {@code elements} into runs. A page that occurs twice is in two of them. */
  <E> List<List<E>> groupRuns(List<E> elements, Function<E, PageKey> keyGetter) {
    List<E> sorted = new ArrayList<>(elements);
    sorted.sort(
        Comparator.comparing(
            keyGetter, Comparator.comparing(PageKey::object).thenComparingLong(PageKey::offset)));
    List<List<E>> runs = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= sorted.size(); end++) {
      if (end == sorted.size()
          || !continuesRun(
              keyGetter.apply(sorted.get(start)),
              keyGetter.apply(sorted.get(end - 1)),
              keyGetter.apply(sorted.get(end)))) {
        runs.add(sorted.subList(start, end));
        start = end;
      }
    }
    return runs;
  }

  boolean isRemote() {
    return store.isRemote();
  }

  boolean mayBeOnDisk(ObjectKey object) {
    return disk != null && disk.hasObject(object);
  }

  /** Reads what the disk has of {@code run}, and returns which pages those are. */
  boolean[] readFromDisk(List<PageKey> run, List<byte[]> targets) {
    if (disk == null || !disk.hasObject(run.getFirst().object())) {
      return new boolean[run.size()];
    }
    boolean[] isPresent = disk.readPages(run, targets);
    for (int index = 0; index < run.size(); index++) {
      diskReadBytes.add(isPresent[index] ? run.get(index).length() : 0);
    }
    return isPresent;
  }

  /**
   * Reads {@code run}, from which pages may have been dropped, with one request unless that has
   * left large gaps.
   */
  void readFromStore(List<PageKey> run, List<byte[]> targets) {
    int maxGapBytes = store.isRemote() ? MAX_GAP_BYTES : 0;
    List<ByteBuffer> parts = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < run.size(); index++) {
      PageKey key = run.get(index);
      parts.add(ByteBuffer.wrap(targets.get(index), 0, key.length()));
      long gapBytes =
          index + 1 < run.size()
              ? run.get(index + 1).offset() - key.getEndOffset()
              : Long.MAX_VALUE;
      if (gapBytes > maxGapBytes) {
        storeReadBytes.add(key.getEndOffset() - run.get(start).offset());
        store.readRange(key.object(), run.get(start).offset(), parts);
        parts = new ArrayList<>();
        start = index + 1;
      } else if (gapBytes > 0) {
        parts.add(ByteBuffer.wrap(GapBuffer.BYTES, 0, (int) gapBytes));
      }
    }
    for (int index = 0; index < run.size(); index++) {
      PageKey key = run.get(index);
      if (Checksums.computeChecksum(targets.get(index), 0, key.length()) != key.checksum()) {
        throw store.createDamageError(
            key.object(),
            "has a wrong checksum: offset=%d, length=%d".formatted(key.offset(), key.length()));
      }
    }
  }

  /** Copies the result of {@link #readFromStore} to the disk, adjacent pages with one write. */
  void writeToDisk(List<PageKey> run, List<byte[]> contents) {
    if (disk == null) {
      return;
    }
    List<ByteBuffer> parts = new ArrayList<>();
    for (int index = 0; index < run.size(); index++) {
      PageKey key = run.get(index);
      parts.add(ByteBuffer.wrap(contents.get(index), 0, key.length()));
      if (index + 1 == run.size() || run.get(index + 1).offset() != key.getEndOffset()) {
        disk.writeRange(key.object(), run.get(index + 1 - parts.size()).offset(), parts);
        parts = new ArrayList<>();
      }
    }
  }

  private static boolean continuesRun(PageKey first, PageKey last, PageKey next) {
    long gapBytes = next.offset() - last.getEndOffset();
    return next.object().equals(first.object())
        && gapBytes >= 0
        && next.getEndOffset() - first.offset() <= MAX_RUN_BYTES
        && gapBytes <= MAX_GAP_BYTES;
  }

  /** Receives the bytes between two pages, from all threads at once. Nothing reads it. */
  private static final class GapBuffer {
    static final byte[] BYTES = new byte[MAX_GAP_BYTES];
  }
}
