package io.sluice.execution.reuse;

import io.sluice.storage.segment.CompactVector;
import java.util.List;

/** The immutable state of a fragment over some rows. */
final class PartialState implements CachedResult {
  /** The stored form of a {@link io.sluice.execution.aggregate.StateBatch}. */
  record Part(int distinctIndex, int rowCount, List<CompactVector> columns) {}

  /** Reading and merging a row of a state costs about as much as aggregating this many rows. */
  private static final int ROWS_PER_MERGED_ROW = 4;

  private static final int MIN_SMALL_ROWS_PER_BYTE = 4;
  private static final int ALWAYS_SMALL_BYTES = 4 << 10;

  private final List<Part> parts;
  private final long rowCount;
  private final long sourceRowCount;
  private final long sourceNanos;
  private final long retainedBytes;
  private final boolean isCounted;
  private final boolean isRejected;

  PartialState(
      List<Part> parts,
      long sourceRowCount,
      long sourceNanos,
      long retainedBytes,
      boolean isCounted) {
    this(parts, sourceRowCount, sourceNanos, retainedBytes, isCounted, false);
  }

  private PartialState(
      List<Part> parts,
      long sourceRowCount,
      long sourceNanos,
      long retainedBytes,
      boolean isCounted,
      boolean isRejected) {
    this.isCounted = isCounted;
    this.parts = parts;
    this.rowCount = parts.stream().mapToLong(Part::rowCount).sum();
    this.sourceRowCount = sourceRowCount;
    this.sourceNanos = sourceNanos;
    this.retainedBytes = retainedBytes;
    this.isRejected = isRejected;
  }

  /** Creates the marker that keeps queries from computing a state that is not worth caching. */
  static PartialState createRejection(long sourceRowCount) {
    return new PartialState(List.of(), sourceRowCount, 0, 0, false, true);
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns whether such states for all levels of spans take far less space than their rows. */
  boolean isSmall() {
    return retainedBytes <= Math.max(ALWAYS_SMALL_BYTES, sourceRowCount / MIN_SMALL_ROWS_PER_BYTE);
  }

  /** Returns the number of rows whose aggregation costs as much as merging this state. */
  long estimateMergeCost() {
    return ROWS_PER_MERGED_ROW * rowCount;
  }

  List<Part> getParts() {
    return parts;
  }

  @Override
  public long getSourceRowCount() {
    return sourceRowCount;
  }

  @Override
  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** See {@link io.sluice.execution.aggregate.StateBuilder#isCounted}. */
  boolean isCounted() {
    return isCounted;
  }

  /** Returns the time that aggregating the rows took. */
  long getSourceNanos() {
    return sourceNanos;
  }

  @Override
  public boolean isRejected() {
    return isRejected;
  }
}
