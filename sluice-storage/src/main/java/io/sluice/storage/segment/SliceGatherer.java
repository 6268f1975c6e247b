package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.storage.source.RowGroupIndex;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gathers rows from other workers' slices, and from the files where a slice is unavailable. */
final class SliceGatherer implements RowGatherer {
  private final RowGroupIndex index;
  private final RowPlacement placement;
  private final SliceWindow slices;
  private final Function<SetPart, RowGatherer> fallbackOpener;
  private @Nullable RowGatherer fallback;

  /** The source row that follows the current part. */
  private int endRow;

  SliceGatherer(
      RowGroupIndex index,
      RowPlacement placement,
      SliceWindow slices,
      Function<SetPart, RowGatherer> fallbackOpener) {
    this.index = index;
    this.placement = placement;
    this.slices = slices;
    this.fallbackOpener = fallbackOpener;
  }

  @Override
  public ColumnVector gatherRows(int start) {
    if (placement.sourceRows()[start] >= endRow) {
      SliceWindow.Slice slice = slices.takeSlice();
      endRow = slice.part().getEndRow(index);
      Batch batch = slice.batch();
      if (batch != null) {
        return batch.getColumn(0);
      }
      fallback = fallbackOpener.apply(slice.part());
    }
    return requireNonNull(fallback).gatherRows(start);
  }
}
