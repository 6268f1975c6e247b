package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Stages ranges of a column's row groups on several threads, and joins the results. */
final class ParallelStager {
  private final RowPlacement placement;
  private final IoExecutor executor;

  /** The position in the placement at which each range starts, and then the row count. */
  private final int[] starts;

  ParallelStager(
      RowGroupIndex index, RowPlacement placement, int maxRangeCount, IoExecutor executor) {
    this.placement = placement;
    this.executor = executor;
    this.starts =
        IntStream.concat(
                IntStream.range(0, maxRangeCount)
                    .map(range ->
                        placement
                            .sourceRows()[
                            (int) ((long) range * placement.rowCount() / maxRangeCount)])
                    .map(row -> placement.findPosition(index.getFirstRow(index.findRowGroup(row)))),
                IntStream.of(placement.rowCount()))
            .distinct()
            .toArray();
  }

  /** Returns what {@code stager} would return for the whole placement. */
  StagedColumn stageColumn(
      BiFunction<RowPlacement, MemoryBudget, StagedColumn> stager, MemoryBudget budget) {
    StagedColumn[] ranges = new StagedColumn[starts.length - 1];
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      executor.runSteps(
          ranges.length,
          range -> {
            int rowCount = starts[range + 1] - starts[range];
            int[] rows = scratch.allocateInts(rowCount);
            System.arraycopy(placement.sourceRows(), starts[range], rows, 0, rowCount);
            ranges[range] =
                stager.apply(RowPlacement.placeInOrder(rows, rowCount, scratch), scratch);
          });
      return ranges[0].entryIndexes() == null
          ? joinWords(ranges, budget)
          : joinEntries(ranges, budget);
    }
  }

  private StagedColumn joinWords(StagedColumn[] ranges, MemoryBudget budget) {
    budget.reserve(placement.rowCount());
    Int64Vector joined = new Int64Vector(budget.allocateLongs(placement.rowCount()));
    long[] words = joined.resetRows(placement.rowCount());
    boolean[] nulls =
        Arrays.stream(ranges).anyMatch(range -> range.entries().mayHaveNulls())
            ? joined.getWritableNulls()
            : new boolean[0];
    int[] destinations = placement.destinations();
    executor.runSteps(
        ranges.length,
        range -> {
          Int64Vector source = (Int64Vector) ranges[range].entries();
          ColumnStager.scatterWords(
              source.getValues(), source.getRowCount(), destinations, starts[range], words);
          for (int row = 0; source.mayHaveNulls() && row < source.getRowCount(); row++) {
            nulls[destinations[starts[range] + row]] = source.isNull(row);
          }
        });
    return new StagedColumn(joined, null, false);
  }

  private StagedColumn joinEntries(StagedColumn[] ranges, MemoryBudget budget) {
    List<FlatVector> entries = Arrays.stream(ranges).map(StagedColumn::entries).toList();
    budget.reserve(entries.stream().mapToLong(FlatVector::getRetainedBytes).sum());
    int[] entryIndexes = budget.allocateInts(placement.rowCount());
    executor.runSteps(
        ranges.length,
        range ->
            ColumnStager.scatterIndexes(
                requireNonNull(ranges[range].entryIndexes()),
                entries.stream().limit(range).mapToInt(FlatVector::getRowCount).sum(),
                starts[range + 1] - starts[range],
                placement.destinations(),
                starts[range],
                entryIndexes));
    return new StagedColumn(
        FlatVector.concatenateVectors(entries),
        entryIndexes,
        Arrays.stream(ranges).anyMatch(StagedColumn::hasDictionaryEntries));
  }
}
