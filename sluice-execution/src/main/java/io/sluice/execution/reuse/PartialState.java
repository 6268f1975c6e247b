package io.sluice.execution.reuse;

import io.sluice.storage.segment.CompactVector;
import java.util.List;

/** The immutable state of a fragment over some rows. */
final class PartialState implements CachedResult {
  /** The stored form of a {@link io.sluice.execution.aggregate.StateBatch}. */
  record Part(int distinctIndex, int rowCount, List<CompactVector> columns) {}

  private final List<Part> parts;
  private final StateSize size;
  private final long sourceNanos;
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
    this.size =
        new StateSize(
            sourceRowCount, parts.stream().mapToLong(Part::rowCount).sum(), retainedBytes);
    this.sourceNanos = sourceNanos;
    this.isRejected = isRejected;
  }

  /** Creates the marker that keeps queries from computing a state that is not worth caching. */
  static PartialState createRejection(long sourceRowCount) {
    return new PartialState(List.of(), sourceRowCount, 0, 0, false, true);
  }

  long getRowCount() {
    return size.rowCount();
  }

  StateSize getSize() {
    return size;
  }

  @Override
  public long estimateSaving() {
    return size.estimateBaseSaving();
  }

  List<Part> getParts() {
    return parts;
  }

  @Override
  public long getSourceRowCount() {
    return size.sourceRowCount();
  }

  @Override
  public long getRetainedBytes() {
    return size.byteCount();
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
