package io.sluice.storage.segmentstore.manifest;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexed parts of a table, by id. Immutable. A change copies only the hash buckets that it
 * touches, so a commit takes microseconds also with a million parts.
 */
public final class PartIndex {
  private static final int BUCKET_COUNT = 2048;

  public static final PartIndex EMPTY = new PartIndex(new IndexedPart[BUCKET_COUNT][0], 0);

  /** Each is sorted by part id. */
  private final IndexedPart[][] buckets;

  private final int partCount;

  private PartIndex(IndexedPart[][] buckets, int partCount) {
    this.buckets = buckets;
    this.partCount = partCount;
  }

  public int getPartCount() {
    return partCount;
  }

  public @Nullable IndexedPart findPart(long partId) {
    IndexedPart[] bucket = buckets[getBucket(partId)];
    int position = searchBucket(bucket, partId);
    return position < 0 ? null : bucket[position];
  }

  /** Returns the parts that {@code other} lacks. It skips the buckets that both versions share. */
  public List<IndexedPart> listPartsAbsentFrom(PartIndex other) {
    return IntStream.range(0, BUCKET_COUNT)
        .filter(index -> buckets[index] != other.buckets[index])
        .mapToObj(index -> buckets[index])
        .flatMap(Arrays::stream)
        .filter(part -> !part.equals(other.findPart(part.partId())))
        .toList();
  }

  public Stream<IndexedPart> streamParts() {
    return Arrays.stream(buckets).flatMap(Arrays::stream);
  }

  /**
   * Returns the index without {@code removed}, which it has, and then with the new {@code added}.
   */
  PartIndex replaceParts(List<IndexedPart> removed, List<IndexedPart> added) {
    IndexedPart[][] changed = buckets.clone();
    for (IndexedPart part : removed) {
      int index = getBucket(part.partId());
      changed[index] =
          Arrays.stream(changed[index])
              .filter(other -> other.partId() != part.partId())
              .toArray(IndexedPart[]::new);
    }
    for (IndexedPart part : added) {
      IndexedPart[] bucket = changed[getBucket(part.partId())];
      int position = ~searchBucket(bucket, part.partId());
      if (position < 0) {
        throw new IllegalArgumentException("part %016x is indexed twice".formatted(part.partId()));
      }
      IndexedPart[] grown = Arrays.copyOf(bucket, bucket.length + 1);
      System.arraycopy(bucket, position, grown, position + 1, bucket.length - position);
      grown[position] = part;
      changed[getBucket(part.partId())] = grown;
    }
    return new PartIndex(changed, partCount - removed.size() + added.size());
  }

  private static int getBucket(long partId) {
    return (int) partId & (BUCKET_COUNT - 1);
  }

  /** Returns the position of {@code partId}, or the complement of the position where it belongs. */
  private static int searchBucket(IndexedPart[] bucket, long partId) {
    int low = 0;
    int high = bucket.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (bucket[middle].partId() < partId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < bucket.length && bucket[low].partId() == partId ? low : ~low;
  }
}
