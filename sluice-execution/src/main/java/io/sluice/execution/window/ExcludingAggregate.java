package io.sluice.execution.window;

import io.sluice.columnar.FlatVector;
import io.sluice.execution.aggregate.GroupAssignment;
import io.sluice.execution.operator.QueryContext;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An aggregate over frames with EXCLUDE. It slides over each contiguous part and merges their
 * states.
 */
final class ExcludingAggregate implements WindowFunction {
  private final List<SlidingAggregate> parts;
  private final List<FlatVector[]> partStates;
  private final RangeAggregator merger;
  private final GroupAssignment groups = new GroupAssignment();
  private final MemoryAccount memory;

  ExcludingAggregate(
      WindowAggregate aggregate,
      List<FrameFinder> frames,
      WindowBuffer buffer,
      QueryContext query) {
    this.parts =
        frames.stream().map(part -> new SlidingAggregate(aggregate, part, buffer, query)).toList();
    this.partStates = parts.stream().map(SlidingAggregate::createStates).toList();
    this.merger = new RangeAggregator(aggregate, buffer, query);
    this.memory = query.getMemory().createAccount();
  }

  @Override
  public boolean appendResults(WindowBlock block, FlatVector results) {
    boolean complete = true;
    for (int index = 0; complete && index < parts.size(); index++) {
      complete = parts.get(index).appendStates(block, partStates.get(index));
    }
    memory.resizeReservation(
        partStates.stream().mapToLong(SlidingAggregate::getRetainedBytes).sum());
    if (complete) {
      int rowCount = block.getRowCount();
      merger.resetGroups(rowCount, 0);
      groups.setGroupIds(IntStream.range(0, rowCount).toArray(), rowCount);
      for (FlatVector[] states : partStates) {
        merger.getAggregator().mergeStates(states, groups);
        SlidingAggregate.clearStates(states);
      }
      merger.getAggregator().appendResults(0, rowCount, results);
    }
    return complete;
  }

  @Override
  public long getFirstNeededRow(WindowBlock block) {
    return parts.stream().mapToLong(part -> part.getFirstNeededRow(block)).min().orElseThrow();
  }

  @Override
  public void close() {
    parts.forEach(SlidingAggregate::close);
    merger.close();
    memory.releaseAll();
  }
}
