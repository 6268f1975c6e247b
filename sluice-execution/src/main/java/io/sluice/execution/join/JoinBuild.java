package io.sluice.execution.join;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.rows.AppendBuffers;
import io.sluice.execution.state.StateArena;
import io.sluice.plan.TableScope;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * Turns the right input into a table or into partitions on disk, for one instance or for all
 * instances on a node. Thread-safe.
 *
 * <p>The rows are complete when one instance has seen the end of its input and no <em>reader</em>
 * remains. Every instance is a reader until its input ends; under a broadcast, which any instance
 * can drain, only from its first request, so that one that starts later or never delays nobody. A
 * reader that closes may take rows with it. That happens only when the query fails or the stage's
 * consumer needs no more rows, so the build never completes, and the other instances wait for the
 * same event. The last instance to close releases everything.
 *
 * <p>The pool may evict a table that is being probed. Each of its <em>users</em> then leaves it
 * after its current left batch, and joins its remaining rows with partitions on disk. No instance
 * waits for another to leave: the table is freed once its rows are written and its last user has
 * left. Only its record of matched rows remains, for the instance that finishes last.
 */
final class JoinBuild {

  private final QueryContext query;
  private final boolean shared;
  private final InstanceId instanceId;

  /** Not under the lock, because the memory pool may wake this build from inside another one. */
  private final List<Waker> wakers = new CopyOnWriteArrayList<>();

  /** Shared by the instances that are copying rows into the table. A spill waits for them. */
  private final StampedLock copyLock = new StampedLock();

  @GuardedBy("this")
  private JoinFactory join;

  /** Whether the first instance to start has yet to look for a cached table. */
  @GuardedBy("this")
  private boolean needsLookup;

  @GuardedBy("this")
  private @Nullable TableCaching caching;

  @GuardedBy("this")
  private int openInstanceCount;

  @GuardedBy("this")
  private int readerCount;

  @GuardedBy("this")
  private boolean complete;

  @GuardedBy("this")
  private @Nullable JoinTable table;

  @GuardedBy("this")
  private @Nullable RowPartitioner partitioner;

  @GuardedBy("this")
  private @Nullable SpilledTable spilledTable;

  /** The memory of the spilled table's earlier matches. */
  @GuardedBy("this")
  private @Nullable StateArena matchArena;

  /** The rows of the table that are in the partitioner. */
  @GuardedBy("this")
  private int spilledRowCount;

  @GuardedBy("this")
  private @Nullable BuildSchedule schedule;

  @GuardedBy("this")
  private int probingInstanceCount;

  @GuardedBy("this")
  private final List<RowPartitioner> leftPartitioners = new ArrayList<>();

  @GuardedBy("this")
  private int tableUserCount;

  @GuardedBy("this")
  private boolean hasBeenProbed;

  private volatile boolean isEvicted;
  private volatile @Nullable QueryException failure;

  JoinBuild(JoinFactory join, OperatorContext context, int instanceCount) {
    // Otherwise the table has only some of the rows that this node scans.
    this.needsLookup = instanceCount == context.getInstanceId().localCount();
    this.join = join;
    this.query = context.getQuery();
    this.shared = instanceCount > 1;
    this.instanceId = context.getInstanceId();
    this.openInstanceCount = instanceCount;
    this.probingInstanceCount = instanceCount;
    this.readerCount = join.scope == TableScope.STAGE ? instanceCount : 0;
  }

  boolean isShared() {
    return shared;
  }

  /** Returns the join that all instances execute, which may have swapped inputs. */
  synchronized JoinFactory addReader(OperatorContext context) {
    wakers.add(context.getWaker());
    readerCount += join.scope == TableScope.STAGE ? 0 : 1;
    if (needsLookup) {
      needsLookup = false;
      caching = TableCaching.chooseCaching(join, context);
      if (caching != null) {
        join = caching.join();
        table = caching.cachedTable();
        complete = table != null;
      }
    }
    return join;
  }

  /** Returns whether the table came from the cache, so that no instance reads its input. */
  synchronized boolean isCached() {
    return caching != null && caching.cachedTable() != null;
  }

  synchronized void removeReader() {
    if (--readerCount == 0 && shared) {
      wakeInstances();
    }
  }

  /** Continues any spill, and returns NEEDS_INPUT when a reader may append a batch. */
  synchronized OperatorStatus prepareForRows(OperatorContext context) {
    checkNotFailed();
    try {
      return complete ? OperatorStatus.NEEDS_INPUT : continueSpill(context);
    } catch (RuntimeException | Error exception) {
      throw recordFailure(exception);
    }
  }

  /** Appends {@code batch}, or returns false if the caller must try again. */
  boolean tryAppendBatch(Batch batch, @Nullable AppendBuffers buffers) {
    if (buffers == null) {
      return tryStartAppend(batch, null);
    }
    boolean appended;
    long stamp;
    synchronized (this) {
      appended = tryStartAppend(batch, buffers);
      stamp = copyLock.readLock();
    }
    try {
      buffers.finishCopies();
    } finally {
      copyLock.unlockRead(stamp);
    }
    return appended;
  }

  private synchronized boolean tryStartAppend(Batch batch, @Nullable AppendBuffers buffers) {
    checkNotFailed();
    try {
      if (partitioner != null) {
        partitioner.appendBatch(batch);
        return true;
      }
      if (table == null) {
        table = new JoinTable(join, shared, query);
      }
      return table.tryAppendBatch(batch, buffers, this::wakeInstances);
    } catch (RuntimeException | Error exception) {
      throw recordFailure(exception);
    }
  }

  /**
   * Does a share of the work that remains after the caller's input has ended. After FINISHED, the
   * caller tries {@link #enterTable}.
   */
  OperatorStatus advanceBuild(OperatorContext context) {
    checkNotFailed();
    try {
      BuildSchedule currentSchedule;
      synchronized (this) {
        OperatorStatus status = complete ? OperatorStatus.FINISHED : completeRows(context);
        if (schedule == null) {
          return status;
        }
        currentSchedule = schedule;
      }
      return currentSchedule.runStep(context);
    } catch (RuntimeException | Error exception) {
      throw recordFailure(exception);
    }
  }

  synchronized JoinTable getTable() {
    return Objects.requireNonNull(table);
  }

  /** Makes the caller a user of the table, or returns false if it must join with partitions. */
  synchronized boolean enterTable() {
    if (partitioner != null) {
      return false;
    }
    if (!hasBeenProbed) {
      hasBeenProbed = true;
      getTable().permitEviction(this::wakeInstances);
    }
    tableUserCount++;
    return true;
  }

  /** Returns whether the users of {@code usedTable} should leave it. */
  boolean isEvicting(JoinTable usedTable) {
    return isEvicted || usedTable.isEvictionRequested();
  }

  synchronized void leaveTable() {
    tableUserCount--;
    releaseTableIfSpilled();
  }

  /**
   * Writes some of the table's rows, unless they are all on disk. FINISHED means that {@link
   * #getSpilledRows} is ready.
   */
  synchronized OperatorStatus advanceEviction(OperatorContext context) {
    checkNotFailed();
    if (table == null || (partitioner != null && spilledRowCount == table.getRowCount())) {
      return OperatorStatus.FINISHED;
    }
    try {
      isEvicted = true;
      RowPartitioner target = getPartitioner();
      if (!target.isWritable()) {
        return context.blockOn(WaitReason.SPILL);
      }
      if (spillTableRows(table, target)) {
        target.flushBuffers();
      }
      return OperatorStatus.IN_PROGRESS;
    } catch (RuntimeException | Error exception) {
      throw recordFailure(exception);
    }
  }

  synchronized SpilledTable getSpilledRows() {
    return Objects.requireNonNull(spilledTable);
  }

  /** Returns where the caller spills its left rows, if the right rows are on disk. */
  synchronized RowPartitioner getLeftPartitioner() {
    if (leftPartitioners.isEmpty() || !join.type.tracksRightMatches()) {
      leftPartitioners.add(
          new RowPartitioner(join.leftTypes, join.leftKeyIndexes, 0, query, this::wakeInstances));
    }
    return leftPartitioners.getLast();
  }

  /**
   * Records the end of one instance's left rows, and returns whether that instance does the work
   * that remains. If the result depends on all left rows together, only the last one does.
   */
  synchronized boolean finishLeftRows() {
    return --probingInstanceCount == 0 || !join.type.tracksRightMatches();
  }

  /** Returns whether other instances may have put left rows into partitions. */
  boolean isEvicted() {
    return isEvicted;
  }

  /** Called once by each instance, when it closes. */
  synchronized void releaseInstance() {
    if (--openInstanceCount > 0) {
      // The instance may have been the one that was doing serial work.
      wakeInstances();
      return;
    }
    if (table != null) {
      if (caching != null && hasBeenProbed && partitioner == null) {
        caching.updateCache(table);
      }
      table.close();
      table = null;
    }
    if (partitioner != null) {
      partitioner.getSpiller().close();
    }
    if (matchArena != null) {
      matchArena.releaseAll();
    }
    leftPartitioners.forEach(left -> left.getSpiller().close());
    schedule = null;
  }

  @GuardedBy("this")
  private OperatorStatus completeRows(OperatorContext context) {
    checkNotFailed();
    OperatorStatus spillStatus = continueSpill(context);
    if (spillStatus != OperatorStatus.NEEDS_INPUT) {
      return spillStatus;
    }
    if (readerCount > 0) {
      return context.blockOn(WaitReason.JOIN_BUILD);
    }
    if (partitioner != null) {
      partitioner.flushBuffers();
    } else {
      if (table == null) {
        table = new JoinTable(join, shared, query);
      }
      schedule = new BuildSchedule(this::wakeInstances);
      table.scheduleIndex(schedule);
    }
    complete = true;
    if (shared) {
      wakeInstances();
    }
    return OperatorStatus.FINISHED;
  }

  /** Moves the table's rows to disk if memory is short. NEEDS_INPUT means that nothing remains. */
  @GuardedBy("this")
  private OperatorStatus continueSpill(OperatorContext context) {
    if (partitioner == null) {
      if (table == null || !(table.mustSpill() || displacesCache(table))) {
        return OperatorStatus.NEEDS_INPUT;
      }
      copyLock.unlockWrite(copyLock.writeLock());
      table.getRows().finishAppends();
    }
    RowPartitioner target = getPartitioner();
    if (!target.isWritable()) {
      return context.blockOn(WaitReason.SPILL);
    }
    if (table == null) {
      return OperatorStatus.NEEDS_INPUT;
    }
    spillTableRows(table, target);
    return OperatorStatus.IN_PROGRESS;
  }

  /**
   * Only a partitioned join spills for the cache: its left rows have crossed an exchange, so a
   * spill costs about as much again. Those of other joins may be all rows of a scan, as codes.
   */
  @GuardedBy("this")
  private boolean displacesCache(JoinTable source) {
    return join.scope == TableScope.INSTANCE
        && instanceId.partitionCount() > 1
        && query.getMemory().displacesCache(source.getReservedBytes(), instanceId.localCount());
  }

  @GuardedBy("this")
  private RowPartitioner getPartitioner() {
    if (partitioner == null) {
      PagedBits matches =
          hasBeenProbed && join.type.tracksRightMatches() ? getTable().getMatchedRows() : null;
      JoinFactory spilledJoin = matches == null ? join : join.addRowNumberColumn();
      partitioner =
          new RowPartitioner(
              spilledJoin.rightTypes, join.rightKeyIndexes, 0, query, this::wakeInstances);
      spilledTable = new SpilledTable(spilledJoin, partitioner.getSpiller(), 0, matches);
    }
    return partitioner;
  }

  /** Spills one batch, and returns whether it was the last. */
  @GuardedBy("this")
  private boolean spillTableRows(JoinTable source, RowPartitioner target) {
    spilledRowCount += target.appendStoredRows(source, spilledRowCount);
    releaseTableIfSpilled();
    return spilledRowCount == source.getRowCount();
  }

  @GuardedBy("this")
  private void releaseTableIfSpilled() {
    if (table != null
        && partitioner != null
        && tableUserCount == 0
        && spilledRowCount == table.getRowCount()) {
      matchArena = table.releaseRows();
      table = null;
      schedule = null;
    }
  }

  void wakeInstances() {
    wakers.forEach(Waker::wake);
  }

  private void checkNotFailed() {
    QueryException recordedFailure = failure;
    if (recordedFailure != null) {
      throw recordedFailure;
    }
  }

  /** Makes every instance fail, because the table may now lack rows. */
  private QueryException recordFailure(Throwable cause) {
    QueryException exception = QueryException.wrapFailure(cause);
    failure = exception;
    wakeInstances();
    return exception;
  }
}
