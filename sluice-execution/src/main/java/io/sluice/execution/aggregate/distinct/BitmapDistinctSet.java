package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.StateArena;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Uses {@link CodeBitmaps} while it can. Then their content moves to a {@link LoggedDistinctSet}.
 */
public final class BitmapDistinctSet implements DistinctSet {

  private final LoggedDistinctSet fallback;
  private final IntSupplier groupCount;
  private final Sink sink;
  private final @Nullable CountSink countSink;
  private final CodeBitmaps bitmaps;
  private final ColumnVector[] codeColumns;
  private final GroupAssignment codeGroups;
  private boolean abandoned;

  /** Whether {@link #codeColumns} holds pairs that the fallback has yet to accept. */
  private boolean transferPending;

  private boolean iterationStarted;

  public BitmapDistinctSet(
      LoggedDistinctSet fallback,
      IntSupplier groupCount,
      Sink sink,
      @Nullable CountSink countSink,
      StateArena arena) {
    this.fallback = fallback;
    this.groupCount = groupCount;
    this.sink = sink;
    this.countSink = countSink;
    this.bitmaps = new CodeBitmaps(arena);
    this.codeColumns = new ColumnVector[] {bitmaps.getCodes()};
    this.codeGroups = bitmaps.getCodeGroups();
  }

  @Override
  public boolean addRows(ColumnVector[] columns, GroupAssignment groups) {
    abandoned = abandoned || !bitmaps.trySetBits(columns[0], groups, groupCount.getAsInt());
    if (!abandoned) {
      return true;
    }
    if (transferPending || bitmaps.readNextCodes(Batch.MAX_ROW_COUNT)) {
      transferPending = !fallback.addRows(codeColumns, codeGroups);
      return false;
    }
    return fallback.addRows(columns, groups);
  }

  @Override
  public boolean finishInput() {
    if (abandoned) {
      return fallback.finishInput();
    }

    if (countSink != null && !bitmaps.mayHaveNulls()) {
      bitmaps.countNextCodes(countSink);
      return !bitmaps.hasUnreadWords();
    }
    if (!bitmaps.readNextCodes(Batch.MAX_ROW_COUNT)) {
      return true;
    }
    sink.addValues(codeColumns, codeGroups);
    return false;
  }

  @Override
  public int readNextPairs(int[] groupIds, ColumnVector[] values, int maxCount) {
    if (!iterationStarted && !abandoned) {
      iterationStarted = true;
      bitmaps.rewindCursor();
    }
    if (!bitmaps.readNextCodes(maxCount)) {
      return fallback.readNextPairs(groupIds, values, maxCount);
    }
    values[0] = codeColumns[0];
    System.arraycopy(codeGroups.getGroupIds(), 0, groupIds, 0, codeGroups.getRowCount());
    return codeGroups.getRowCount();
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
