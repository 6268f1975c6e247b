package io.sluice.storage.source;

import io.sluice.columnar.VectorHasher;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** The ids of the file parts from which a cached value derives. Immutable. */
public final class PartIds {
  public static final PartIds NONE = new PartIds(Stream.empty());

  private final long[] ids;
  private final long hash;

  public PartIds(Stream<FilePart> parts) {
    this.ids = parts.mapToLong(FilePart::id).distinct().toArray();
    this.hash = Arrays.stream(ids).reduce(0, VectorHasher::hashWords);
  }

  public boolean containsAny(LongPredicate partIds) {
    return Arrays.stream(ids).anyMatch(partIds);
  }

  public long estimateRetainedBytes() {
    return (long) Long.BYTES * ids.length;
  }

  /** Compares a hash, like the id of a file group. */
  @Override
  public boolean equals(Object other) {
    return other instanceof PartIds that && hash == that.hash;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }
}
