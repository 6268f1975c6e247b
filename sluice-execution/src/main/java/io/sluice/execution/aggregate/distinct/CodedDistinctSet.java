package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.StateArena;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Uses one form of {@link CodePairs} while it can. Then their content moves to a more general set.
 */
public final class CodedDistinctSet implements DistinctSet {

  private final DistinctSet fallback;
  private final IntSupplier groupCount;
  private final Sink sink;
  private final @Nullable CountSink countSink;
  private final CodePairs pairs;
  private boolean abandoned;

  /** Whether {@link #pairs} has loaded rows that the fallback has yet to accept. */
  private boolean transferPending;

  private boolean iterationStarted;

  private CodedDistinctSet(
      CodePairs pairs,
      DistinctSet fallback,
      IntSupplier groupCount,
      Sink sink,
      @Nullable CountSink countSink) {
    this.fallback = fallback;
    this.groupCount = groupCount;
    this.sink = sink;
    this.countSink = countSink;
    this.pairs = pairs;
  }

  /** Creates a set of one column that tries each form, from the cheapest, before {@code hashed}. */
  public static DistinctSet createSet(
      HashedDistinctSet hashed,
      IntSupplier groupCount,
      Sink sink,
      @Nullable CountSink countSink,
      StateArena arena) {
    DistinctSet set = hashed;
    for (CodePairs pairs :
        List.of(new StampedPairs(arena), new RunPairs(arena), new CodeBitmaps(arena))) {
      set = new CodedDistinctSet(pairs, set, groupCount, sink, countSink);
    }
    return set;
  }

  @Override
  public boolean addRows(ColumnVector[] columns, GroupAssignment groups) {
    abandoned = abandoned || !pairs.tryAddRows(columns[0], groups, groupCount.getAsInt());
    if (!abandoned) {
      return true;
    }
    if (transferPending || pairs.readNextCodes(Batch.MAX_ROW_COUNT)) {
      transferPending = !fallback.addRows(pairs.codeColumns, pairs.codeGroups);
      return false;
    }
    return fallback.addRows(columns, groups);
  }

  @Override
  public boolean finishInput() {
    return abandoned
        ? fallback.finishInput()
        : pairs.finishInput(groupCount.getAsInt(), sink, countSink);
  }

  @Override
  public int readNextPairs(int[] groupIds, ColumnVector[] values, int maxCount) {
    if (!iterationStarted && !abandoned) {
      iterationStarted = true;
      pairs.rewindCursor();
    }
    if (!pairs.readNextCodes(maxCount)) {
      return fallback.readNextPairs(groupIds, values, maxCount);
    }
    values[0] = pairs.codes;
    System.arraycopy(pairs.codeGroups.getGroupIds(), 0, groupIds, 0, pairs.codes.getRowCount());
    return pairs.codes.getRowCount();
  }

  @Override
  public int getEntryCount() {
    return fallback.getEntryCount();
  }

  @Override
  public long getMaxValueBytes() {
    return fallback.getMaxValueBytes();
  }
}
