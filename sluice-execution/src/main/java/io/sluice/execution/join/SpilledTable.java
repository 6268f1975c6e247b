package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.execution.rows.Int64Column;
import io.sluice.execution.spill.PartitionedSpiller;
import org.jspecify.annotations.Nullable;

/**
 * Right rows in partitions on disk.
 *
 * @param join the join whose right columns the rows have
 * @param level how often the rows had been partitioned before
 * @param earlierMatches for a table that was evicted while it recorded matches: those matches, by
 *     the row number that each spilled row has as its last column
 */
record SpilledTable(
    JoinFactory join,
    PartitionedSpiller partitions,
    int level,
    @Nullable PagedBits earlierMatches) {
  SpilledTable createNextLevel(PartitionedSpiller nextPartitions) {
    return new SpilledTable(join, nextPartitions, level + 1, earlierMatches);
  }

  /** Adds the phase that marks the earlier matches among the rows that {@code table} has loaded. */
  void scheduleEarlierMatches(JoinTable table, BuildSchedule schedule) {
    PagedBits matches = earlierMatches;
    if (matches == null) {
      return;
    }
    schedule.addSerialPhase(
        table.getRowCount(),
        Batch.MAX_ROW_COUNT,
        (start, end) -> {
          Int64Column numbers = (Int64Column) table.getRows().getColumn(join.rightTypes.size() - 1);
          for (int row = start; row < end; row++) {
            if (matches.isSet((int) numbers.getValues().getLong(row))) {
              table.getMatchedRows().setBit(row);
            }
          }
        });
  }
}
