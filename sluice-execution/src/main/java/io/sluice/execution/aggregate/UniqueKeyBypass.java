package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.aggregate.distinct.DistinctLists;
import io.sluice.execution.hash.RepetitionFilter;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.rows.BatchLog;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation with keys, whose input rows may mostly be the only one of their group, as the
 * partial states of clustered keys are.
 *
 * <p>Once the table has outgrown the cache with hardly any merging, further rows go to a log. At
 * the end, a {@link RepetitionFilter} over the keys of the log and the table selects the rows that
 * must enter the table. The others become results directly, or through a small table for each
 * batch. The whole log enters the table if keys turn out to repeat, or if memory is short.
 */
final class UniqueKeyBypass implements MergingAggregation {
  private static final int MIN_GROUP_COUNT = 1 << 13;
  private static final double MIN_DISTINCT_SHARE = 0.7;

  private final AggregationPlan plan;
  private final OperatorContext context;
  private final AggregateOperator merging;

  /** Aggregates the unique rows of one batch, or of all if it needs no table for that. */
  private @Nullable AggregateOperator bypassing;

  private AggregateOperator outputSource;
  private @Nullable DeferredRows deferred;
  private @Nullable TopGroupFilter topGroupFilter;
  private final @Nullable Dictionary[] firstDictionaries;

  /** False while the table may find all groups by codes, which costs less than the log. */
  private boolean hashesValues;

  private long inputRowCount;
  private boolean hasDeferred;
  private boolean inputFinished;

  UniqueKeyBypass(AggregationPlan plan, OperatorContext context) {
    this.plan = plan;
    this.context = context;
    this.merging = new AggregateOperator(plan, context, 0);
    this.outputSource = merging;
    this.firstDictionaries = new Dictionary[plan.keyIndexes.length];
  }

  @Override
  public OperatorStatus advance() {
    if (bypassing != null) {
      OperatorStatus status = advanceBypass(bypassing);
      if (status != OperatorStatus.NEEDS_INPUT) {
        return status;
      }
    }
    outputSource = merging;
    OperatorStatus status = merging.advance();
    if (status != OperatorStatus.NEEDS_INPUT) {
      return status;
    }
    if (deferred != null && deferred.mustMerge()) {
      deferred.mergeBatch();
    } else if (!inputFinished) {
      return OperatorStatus.NEEDS_INPUT;
    } else if (deferred != null) {
      deferred.divideBatch();
    } else {
      hasDeferred = false;
      merging.finishInput();
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public boolean advanceIdleSpill() {
    if (!hasDeferred) {
      return merging.advanceIdleSpill();
    }
    OperatorStatus status = merging.advance();
    if (status == OperatorStatus.NEEDS_INPUT && deferred != null && deferred.mustMerge()) {
      deferred.mergeBatch();
      if (deferred == null) {
        merging.requestSpill();
      }
      return true;
    }
    return status == OperatorStatus.IN_PROGRESS;
  }

  @Override
  public void addInput(Batch batch) {
    if ((plan.readsStates ? batch.hasUniqueKeys() : batch.hasWholeGroups())
        && plan.convertsUniqueStates) {
      bypassRows(batch);
      return;
    }
    if (!hasDeferred && shouldDefer(batch)) {
      hasDeferred = true;
      deferred = new DeferredRows();
    }
    inputRowCount += batch.getRowCount();
    if (deferred == null) {
      merging.addInput(batch);
    } else {
      deferred.log.appendBatch(batch);
      deferred.filter.appendKeys(batch, plan.keyIndexes);
    }
  }

  @Override
  public void addState(StateBatch state) {
    merging.addState(state);
  }

  @Override
  public void setTopGroupFilter(TopGroupFilter filter) {
    topGroupFilter = filter;
    merging.setTopGroupFilter(filter);
  }

  @Override
  public void finishInput() {
    inputFinished = true;
  }

  @Override
  public Batch getOutput() {
    return outputSource.getOutput();
  }

  @Override
  public void close() {
    merging.close();
    if (bypassing != null) {
      bypassing.close();
    }
    if (deferred != null) {
      deferred.close();
    }
  }

  private boolean shouldDefer(Batch batch) {
    for (int key = 0; key < firstDictionaries.length; key++) {
      ColumnVector column = batch.getColumn(plan.keyIndexes[key]);
      if (column instanceof DictionaryVector encoded) {
        firstDictionaries[key] =
            inputRowCount == 0 ? encoded.getDictionary() : firstDictionaries[key];
        hashesValues |= !encoded.getDictionary().sharesCodes(firstDictionaries[key]);
      } else {
        // Integers may be dense enough for an array, unless an exchange has divided them.
        hashesValues |= plan.readsStates || column.getLayout() != Layout.INT64;
      }
    }
    return hashesValues
        && !batch.hasUniqueKeys()
        && merging.getGroupCount() >= Math.max(MIN_GROUP_COUNT, MIN_DISTINCT_SHARE * inputRowCount);
  }

  private void bypassRows(Batch batch) {
    bypassing = bypassing == null ? new AggregateOperator(plan, context, 0) : bypassing;
    if (topGroupFilter != null) {
      bypassing.setTopGroupFilter(topGroupFilter);
    }
    bypassing.addUniqueRows(batch);
  }

  private OperatorStatus advanceBypass(AggregateOperator operator) {
    outputSource = operator;
    OperatorStatus status = operator.advance();
    if (status != OperatorStatus.FINISHED) {
      return status;
    }
    operator.close();
    bypassing = null;
    return OperatorStatus.IN_PROGRESS;
  }

  private final class DeferredRows {
    final MemoryAccount memory = context.createMemoryAccount();
    final StateArena arena =
        new StateArena(memory, context.getQuery().getMemory().getPool().getPagePool());
    final BatchLog log = new BatchLog(context.getInstanceId().localCount(), arena);
    final RepetitionFilter filter = new RepetitionFilter(arena);
    final BatchLog.Reader mergingReader = log.new Reader();
    final BatchLog.Reader bypassingReader = log.new Reader();
    final BytesVector distinctCounts = new BytesVector();
    final int[] flags = arena.ensureBuffer(new int[0], Batch.MAX_ROW_COUNT);
    final int[] rows = arena.ensureBuffer(new int[0], Batch.MAX_ROW_COUNT);

    /** The log is released only after its last batch, so the table and its spill need the rest. */
    final long maxBytes =
        context.getQuery().getMemory().getMaxBytes() / 2 / context.getInstanceId().localCount();

    /** The groups of the table whose keys are in the filter. */
    int filteredGroupCount;

    int nextBatch;
    int nextRow;
    boolean abandoned;

    DeferredRows() {
      memory.markSpillable(context.getWaker());
    }

    boolean mustMerge() {
      abandoned |=
          arena.isExhausted()
              || arena.getReservedBytes() > maxBytes
              || context.displacesCache(arena.getReservedBytes())
              || merging.hasSpilled()
              || filter.getKeyCount() >= RowStore.MAX_ROW_COUNT
              || (!inputFinished && filter.estimateDistinctShare() < MIN_DISTINCT_SHARE);
      return abandoned;
    }

    void mergeBatch() {
      merging.addInput(
          mergingReader.readRows(nextBatch, VectorRows.getIdentity(), log.getRowCount(nextBatch)));
      finishBatch();
    }

    /** Continues to build the filter, or passes each row of the next batch to its aggregation. */
    void divideBatch() {
      if (nextBatch == 0 && filteredGroupCount < merging.getGroupCount()) {
        Batch keys = merging.readKeys(filteredGroupCount);
        filter.appendKeys(keys, Arrays.copyOf(VectorRows.getIdentity(), keys.getColumnCount()));
        filteredGroupCount += keys.getRowCount();
        return;
      }
      if (!filter.markRepetitions()) {
        return;
      }
      int rowCount = log.getRowCount(nextBatch);
      filter.findRepetitions(nextRow, rowCount, flags);
      int repeatedCount = RowKernels.listNegativeRows(flags, rowCount, rows);
      if (repeatedCount > 0) {
        merging.addInput(mergingReader.readRows(nextBatch, rows, repeatedCount));
      }
      int uniqueCount = RowKernels.listNonNegativeRows(flags, rowCount, rows);
      if (uniqueCount > 0) {

        bypassRows(countShortLists(bypassingReader.readRows(nextBatch, rows, uniqueCount)));
      }
      finishBatch();
    }

    /** Returns {@code states}, if possible with counts instead of the lists of a DISTINCT call. */
    Batch countShortLists(Batch states) {
      if (!plan.readsStates
          || plan.writesStates
          || !plan.countsDistinctValues
          || plan.distinctInputs.length != 1
          || plan.distinctInputs[0].layouts()[0] != Layout.INT64) {
        return states;
      }
      int listIndex = plan.partialStateIndexes[plan.distinctInputs[0].callIndexes()[0]];
      if (!(states.getColumn(listIndex) instanceof BytesVector lists)
          || lists.mayHaveNulls()
          || !DistinctLists.tryCountWords(lists, distinctCounts)) {
        return states;
      }
      ColumnVector[] columns = new ColumnVector[states.getColumnCount()];
      Arrays.setAll(
          columns, index -> index == listIndex ? distinctCounts : states.getColumn(index));
      return new Batch(states.getRowCount(), columns);
    }

    void finishBatch() {
      nextRow += log.getRowCount(nextBatch++);
      if (nextBatch == log.getBatchCount()) {
        close();
      }
    }

    void close() {
      arena.releaseAll();
      memory.releaseAll();
      deferred = null;
    }
  }
}
