package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.execution.hash.KeyTable;
import io.sluice.execution.operator.BatchSelection;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.sort.RowLimit;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;
import io.sluice.plan.PlanNode;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Combines the summaries of all partitions' {@link CandidateSearch}, and returns the buckets that
 * may have one of the top N groups.
 *
 * <p>No amount is below the identity, or a partition has reported an unbounded threshold. Any of a
 * group's states therefore combine to a lower bound of its amount, and the N-th greatest of those
 * bounds, over distinct keys, is at most the amount of the N-th group. In each partition, a group
 * has at most the amount of its bucket, which is at most the threshold combined with the bucket's
 * excess. The buckets whose combination of these reaches the lower bound thus have every group of
 * the result, ties included.
 */
public final class CandidateSelection implements Operator {
  /** Further keys are ignored, which only loosens the lower bound. */
  private static final int MAX_KEY_COUNT = 1 << 16;

  private final Amounts arithmetic;
  private final long limit;
  private final int keyCount;
  private final StateArena arena;
  private final BatchSelection selection;
  private final KeyTable keys;
  private final GroupWords groupAmounts;
  private final GroupWords excesses;
  private long threshold;
  private int[] rows = {};
  private int[] ids = {};

  /** The rows of states that are not yet in {@link #keys}. */
  private @Nullable Batch states;

  private boolean isInputFinished;
  private long lowerBound;
  private int nextBucket;
  private @Nullable Batch output;

  private CandidateSelection(
      PlanNode.CandidateSelection node, long limit, OperatorContext context) {
    List<DataType> types = node.input().getOutputTypes();
    this.arithmetic = new Amounts(node.ranking().kind());
    this.limit = limit;
    this.keyCount = types.size() - 2;
    this.arena =
        new StateArena(
            context.createMemoryAccount(), context.getQuery().getMemory().getPool().getPagePool());
    this.selection = new BatchSelection(types.size());
    this.keys =
        new KeyTable(
            types.stream().limit(keyCount).map(DataType::getLayout).toArray(Layout[]::new), arena);
    this.groupAmounts = new GroupWords(arena, arithmetic.getIdentity());
    this.excesses = new GroupWords(arena, arithmetic.getIdentity());
    this.threshold = arithmetic.getIdentity();
  }

  public static OperatorFactory createFactory(PlanNode.CandidateSelection node) {
    RowLimit rowLimit = new RowLimit(node.ranking().offset(), node.ranking().limit());
    return context ->
        new CandidateSelection(node, rowLimit.evaluateEnd(context.getQuery()), context);
  }

  @Override
  public OperatorStatus advance() {
    if (states != null && !tryAddStates(states)) {
      return OperatorStatus.IN_PROGRESS;
    }
    states = null;
    if (!isInputFinished) {
      return OperatorStatus.NEEDS_INPUT;
    }
    Int64Vector buckets = listNextBuckets();
    output = new Batch(buckets.getRowCount(), new ColumnVector[] {buckets});
    return buckets.getRowCount() > 0 ? OperatorStatus.HAS_OUTPUT : OperatorStatus.FINISHED;
  }

  @Override
  public void addInput(Batch summary) {
    excesses.ensureLength(CandidateSearch.BUCKET_COUNT);
    rows = arena.ensureBuffer(rows, summary.getRowCount());
    ids = arena.ensureBuffer(ids, summary.getRowCount());
    long[] buckets = readColumn(summary, keyCount);
    long[] amounts = readColumn(summary, keyCount + 1);
    int stateCount = 0;
    for (int row = 0; row < summary.getRowCount(); row++) {
      if (buckets[row] == CandidateSearch.STATE_ROW) {
        rows[stateCount++] = row;
      } else if (buckets[row] == CandidateSearch.THRESHOLD_ROW) {
        threshold = arithmetic.combineAmounts(threshold, amounts[row]);
      } else {
        addAmount(excesses, (int) buckets[row], amounts[row]);
      }
    }
    if (stateCount > 0 && keys.getKeyCount() < MAX_KEY_COUNT && !arena.isExhausted()) {
      long previousBytes = selection.getRetainedBytes();
      states = selection.selectRows(summary, rows, stateCount);
      arena.reserveBytes(selection.getRetainedBytes() - previousBytes);
    }
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
    excesses.ensureLength(CandidateSearch.BUCKET_COUNT);
    TopAmounts topGroups =
        new TopAmounts(Math.clamp(limit, 1, Amounts.MAX_LIMIT), arithmetic.getIdentity());
    long[] amounts = arena.ensureBuffer(new long[0], keys.getKeyCount());
    groupAmounts.copyRange(0, keys.getKeyCount(), amounts, 0);
    topGroups.addAmounts(amounts, keys.getKeyCount());
    lowerBound = limit > Amounts.MAX_LIMIT ? arithmetic.getIdentity() : topGroups.getLeastAmount();
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    arena.releaseAll();
  }

  private boolean tryAddStates(Batch batch) {
    ColumnVector[] columns = new ColumnVector[keyCount];
    Arrays.setAll(columns, batch::getColumn);
    if (!keys.insertKeys(columns, batch.getRowCount(), ids)) {
      return false;
    }
    groupAmounts.ensureLength(keys.getKeyCount());
    long[] amounts = readColumn(batch, keyCount + 1);
    for (int row = 0; row < batch.getRowCount(); row++) {
      addAmount(groupAmounts, ids[row], amounts[row]);
    }
    return true;
  }

  private Int64Vector listNextBuckets() {
    Int64Vector buckets = new Int64Vector();
    if (nextBucket == 0 && threshold >= lowerBound) {
      buckets.appendLong(CandidateBitmap.ALL_BUCKETS);
      nextBucket = CandidateSearch.BUCKET_COUNT;
    }
    for (;
        nextBucket < CandidateSearch.BUCKET_COUNT && buckets.getRowCount() < Batch.MAX_ROW_COUNT;
        nextBucket++) {
      if (arithmetic.combineAmounts(threshold, excesses.getLong(nextBucket)) >= lowerBound) {
        buckets.appendLong(nextBucket);
      }
    }
    return buckets;
  }

  private void addAmount(GroupWords target, int index, long amount) {
    target.setLong(index, arithmetic.combineAmounts(target.getLong(index), amount));
  }

  private static long[] readColumn(Batch batch, int index) {
    return ((Int64Vector) batch.getColumn(index).flattenInto(new Int64Vector())).getValues();
  }
}
