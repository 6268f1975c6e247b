package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.sort.RowLimit;
import io.sluice.execution.spool.SpoolWriter;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spools one partition's states, each with the bucket of its key's hash, and then returns the
 * buckets that may have one of the top N groups.
 *
 * <p>While no state is negative, the N-th greatest state of distinct keys in any partition is a
 * lower bound of the N-th greatest total. A group that reaches the totals' N-th has at least 1/P of
 * its total in one of the P partitions. Its bucket there has at least as much, and so at least 1/P
 * of that partition's bound. The union of such buckets thus has every group of the result, ties
 * included. Collisions and keys with several states only add buckets.
 */
public final class CandidateSearch implements Operator {
  private final PlanNode.CandidateSearch node;
  private final int[] keyIndexes;
  private final long limit;
  private final int partitionCount;
  private final Operator writer;
  private final MemoryAccount memory;
  private final Int64Vector buckets = new Int64Vector();
  private final Int64Vector decodedStates = new Int64Vector();

  /** Null before the first row and after the last. */
  private @Nullable BucketTotals totals;

  private @Nullable Batch output;
  private boolean hasPendingOutput;

  private CandidateSearch(
      PlanNode.CandidateSearch node,
      int[] keyIndexes,
      long limit,
      Operator writer,
      OperatorContext context) {
    this.node = node;
    this.keyIndexes = keyIndexes;
    this.limit = limit;
    this.partitionCount = context.getInstanceId().partitionCount();
    this.writer = writer;
    this.memory = context.createMemoryAccount();
  }

  public static OperatorFactory createFactory(PlanNode.CandidateSearch node) {
    int[] keyIndexes = IntStream.range(0, node.keyCount()).toArray();
    RowLimit rowLimit = new RowLimit(node.offset(), node.limit());
    List<DataType> types = node.getSpoolTypes();
    return context -> {
      long limit = rowLimit.evaluateEnd(context.getQuery());
      Operator writer = new SpoolWriter(context, node.spoolId(), 1, types);
      return new CandidateSearch(node, keyIndexes, limit, writer, context);
    };
  }

  @Override
  public OperatorStatus advance() {
    if (hasPendingOutput) {
      hasPendingOutput = false;
      return OperatorStatus.HAS_OUTPUT;
    }
    return writer.advance();
  }

  @Override
  public void addInput(Batch states) {
    if (totals == null) {
      memory.reserve(BucketTotals.estimateBytes(limit) + 2L * Long.BYTES * Batch.MAX_ROW_COUNT);
      totals = new BucketTotals(limit);
    }
    int rowCount = states.getRowCount();
    long[] rowBuckets = buckets.resetRows(rowCount);
    VectorHasher.hashRows(states, keyIndexes, rowBuckets);
    for (int row = 0; row < rowCount; row++) {
      rowBuckets[row] >>>= Long.SIZE - BucketTotals.BUCKET_BITS;
    }
    addStates(states, rowBuckets, totals);
    ColumnVector[] columns = new ColumnVector[states.getColumnCount() + 1];
    Arrays.setAll(
        columns, index -> index < states.getColumnCount() ? states.getColumn(index) : buckets);
    writer.addInput(new Batch(rowCount, columns));
  }

  @Override
  public void finishInput() {
    writer.finishInput();
    if (totals != null) {
      output = CandidateBitmap.encodeWords(totals.findCandidates(partitionCount));
      hasPendingOutput = output.getRowCount() > 0;
      totals = null;
    }
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    memory.releaseAll();
    writer.close();
  }

  private void addStates(Batch states, long[] rowBuckets, BucketTotals target) {
    int rowCount = states.getRowCount();
    List<Integer> indexes = node.stateIndexes();
    boolean isSum = indexes.size() > 1;
    target.addAmounts(rowBuckets, readStates(states, indexes.get(isSum ? 1 : 0)), rowCount);
    for (int index = 2; index < indexes.size(); index++) {
      target.checkCarries(readStates(states, indexes.get(index)), rowCount);
    }
    if (isSum && node.nullsFirst()) {
      target.markEmptySums(rowBuckets, readStates(states, indexes.getFirst()), rowCount);
    }
  }

  /** Returns a state column with 0 for NULL. The array is valid until the next call. */
  private long[] readStates(Batch states, int columnIndex) {
    ColumnVector column = states.getColumn(columnIndex);
    if (column instanceof Int64Vector longs && !longs.mayHaveNulls()) {
      return longs.getValues();
    }
    long[] values = decodedStates.resetRows(states.getRowCount());
    for (int row = 0; row < states.getRowCount(); row++) {
      values[row] = column.isNull(row) ? 0 : column.getValue(row).toLong();
    }
    return values;
  }
}
