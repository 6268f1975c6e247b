package io.sluice.storage.scan;

import io.sluice.runtime.scheduler.Waker;
import io.sluice.storage.disk.ReadBuffer;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the runs of one scan among its cursors. Not thread-safe.
 *
 * <p>A cursor owns one tenant's runs at a time and takes their morsels in order, so that it sees
 * few dictionaries. Only when nothing else is left does it take a run, or half of one, from another
 * cursor.
 */
final class MorselQueue {
  private static final int MORSEL_ROW_COUNT = 16 * EncodedColumn.BLOCK_ROW_COUNT;

  /** Morsels of a descending scan are small, because the rows within one still ascend. */
  private static final int DESCENDING_MORSEL_ROW_COUNT = EncodedColumn.BLOCK_ROW_COUNT;

  /** A cursor searches this many ready runs for one of its current tenant. */
  private static final int MAX_SEARCHED_RUN_COUNT = 64;

  private final RunSource source;
  private final ScanConditions conditions;
  private final boolean isDescending;
  private final List<MorselCursor> cursors = new ArrayList<>(1);
  private final Deque<RowRun> readyRuns = new ArrayDeque<>(0);
  private long assignedRowCount;

  /**
   * Untranslated runs of one tenant. They wait for its next run, which has pinned the dictionaries.
   */
  private final List<RowRun> deferredRuns = new ArrayList<>(0);

  MorselQueue(RunSource source, ScanConditions conditions, boolean isDescending) {
    this.source = source;
    this.conditions = conditions;
    this.isDescending = isDescending;
  }

  MorselCursor openCursor(Waker waker) {
    cursors.add(new MorselCursor(waker));
    return cursors.getLast();
  }

  /** Releases the runs of {@code cursor}, and all runs if it is the last. */
  void closeCursor(MorselCursor cursor) {
    releaseRun(cursor);
    cursor.nextRuns.forEach(RowRun::release);
    cursor.nextRuns.clear();
    cursors.remove(cursor);
    if (cursors.isEmpty()) {
      readyRuns.forEach(RowRun::release);
      readyRuns.clear();
      deferredRuns.forEach(RowRun::release);
      deferredRuns.clear();
    }
  }

  int getCursorCount() {
    return cursors.size();
  }

  /** Returns whether the next morsel of {@code cursor} has to come from the source. */
  boolean needsRuns(MorselCursor cursor) {
    return (cursor.run == null || cursor.run.getRowCount() == 0)
        && cursor.nextRuns.isEmpty()
        && readyRuns.isEmpty();
  }

  void addRun(RowRun run) {
    readyRuns.add(run);
  }

  /**
   * Adds the rows {@code [startRow, endRow)} of {@code run}, which the caller still has to release.
   */
  void addRows(RowRun run, int startRow, int endRow) {
    RowRun last = readyRuns.peekLast();
    if (last != null && last.getRows() == run.getRows() && last.endRow == startRow) {
      last.endRow = endRow;
    } else {
      readyRuns.add(run.shareRows(startRow, endRow));
    }
  }

  /**
   * Returns whether reads must pause, because each cursor has a read buffer ahead of it, or more
   * than {@code maxRunCount} other runs are ready.
   */
  boolean isFull(int maxRunCount) {
    long bufferBytes = 0;
    int runCount = 0;
    for (RowRun run : readyRuns) {
      bufferBytes += run.bufferBytes;
      runCount += run.bufferBytes == 0 ? 1 : 0;
      if (runCount > maxRunCount
          || 2 * bufferBytes > (long) ReadBuffer.TARGET_BYTES * cursors.size()) {
        return true;
      }
    }
    return false;
  }

  /** Moves {@code cursor} to its next morsel, and returns false if there is none for now. */
  boolean assignMorsel(MorselCursor cursor) {
    RowRun run = cursor.run;
    while (run == null || run.getRowCount() == 0) {
      releaseRun(cursor);
      run = takeRun(cursor);
      if (run == null) {
        return false;
      }
      cursor.run = run;
      cursor.lastKey = run.findKey();
    }
    // Morsels end at multiples of their size, so that batches coincide with blocks.
    if (isDescending) {
      cursor.endRow = run.endRow;
      cursor.startRow = Math.max(run.startRow, (run.endRow - 1) & -DESCENDING_MORSEL_ROW_COUNT);
      run.endRow = cursor.startRow;
    } else {
      cursor.startRow = run.startRow;
      cursor.endRow = Math.min(run.endRow, (run.startRow | (MORSEL_ROW_COUNT - 1)) + 1);
      run.startRow = cursor.endRow;
    }
    assignedRowCount += cursor.endRow - cursor.startRow;
    return true;
  }

  /** Returns the rows of all morsels so far. */
  long getAssignedRowCount() {
    return assignedRowCount;
  }

  /**
   * Ends the wait of one cursor for each ready run, or of all if {@code isComplete}, and returns
   * their wakers.
   */
  List<Waker> takeWakers(boolean isComplete) {
    List<Waker> wakers = new ArrayList<>();
    for (MorselCursor cursor : cursors) {
      if (cursor.isWaiting && (isComplete || wakers.size() < readyRuns.size())) {
        cursor.isWaiting = false;
        wakers.add(cursor.waker);
      }
    }
    return wakers;
  }

  /**
   * Translates the deferred runs and makes them the next of {@code cursor}. Returns whether there
   * were any.
   */
  boolean resumeDeferredRuns(MorselCursor cursor) {
    if (deferredRuns.isEmpty()) {
      return false;
    }
    RunTranslator.translateRuns(deferredRuns);
    deferredRuns.reversed().forEach(cursor.nextRuns::addFirst);
    deferredRuns.clear();
    return true;
  }

  private @Nullable RowRun pollRun(MorselCursor cursor) {
    if (cursor.nextRuns.isEmpty() && readyRuns.isEmpty()) {
      source.findNextRuns(cursor.nextRuns);
    }
    RowRun run = cursor.nextRuns.isEmpty() ? takeReadyRun(cursor) : cursor.nextRuns.remove();
    for (int index = 0; run == null && index < cursors.size(); index++) {
      run = cursors.get(index).nextRuns.pollLast();
    }
    if (run != null) {
      conditions.narrowRun(run);
    }
    return run;
  }

  private @Nullable RowRun takeRun(MorselCursor cursor) {
    RowRun run = pollRun(cursor);
    // A descending scan feeds a top-N, which needs no codes.
    while (run != null && !isDescending && RunTranslator.canJoinBatch(deferredRuns, run)) {
      deferredRuns.add(run);
      run = pollRun(cursor);
    }
    if (run != null) {
      cursor.nextRuns.addFirst(run);
      resumeDeferredRuns(cursor);
      return cursor.nextRuns.remove();
    }
    for (MorselCursor other : cursors) {
      if (other.run != null && (run == null || other.run.getRowCount() > run.getRowCount())) {
        run = other.run;
      }
    }
    return run == null || run.getRowCount() < MORSEL_ROW_COUNT ? null : run.splitInHalf();
  }

  private @Nullable RowRun takeReadyRun(MorselCursor cursor) {
    SegmentKey key = cursor.lastKey;
    Iterator<RowRun> remaining = readyRuns.iterator();
    for (int count = 0;
        key != null && count < MAX_SEARCHED_RUN_COUNT && remaining.hasNext();
        count++) {
      RowRun run = remaining.next();
      if (key.equals(run.findKey())) {
        remaining.remove();
        return run;
      }
    }
    return readyRuns.poll();
  }

  private static void releaseRun(MorselCursor cursor) {
    if (cursor.run != null) {
      cursor.run.release();
      cursor.run = null;
    }
  }
}
