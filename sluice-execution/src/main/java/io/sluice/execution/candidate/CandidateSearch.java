package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.sort.RowLimit;
import io.sluice.plan.PlanNode;
import io.sluice.plan.Ranking;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Spools one partition's states, and summarizes them for a {@link CandidateSelection}. A row of the
 * summary is a key, a bucket and an amount, of one of these kinds:
 *
 * <ul>
 *   <li>With {@link #STATE_ROW}, the key and amount of one of the greatest states so far.
 *   <li>With {@link #THRESHOLD_ROW}, an amount that only a few buckets exceed in this partition.
 *   <li>With each of those buckets, its excess over that threshold.
 * </ul>
 */
public final class CandidateSearch implements Operator {
  static final long STATE_ROW = -2;
  static final long THRESHOLD_ROW = -1;
  static final int BUCKET_COUNT = 1 << PlanNode.CandidateSearch.BUCKET_BITS;

  /** A state with a longer key is not reported, which only loosens the lower bound. */
  private static final int MAX_KEY_BYTES = 1024;

  private final Ranking ranking;
  private final Amounts arithmetic;
  private final List<DataType> keyTypes;
  private final long limit;
  private final BucketSpool spool;
  private final MemoryAccount memory;
  private final ArrayDeque<Batch> outputs = new ArrayDeque<>(0);

  /** Null before the first row and after the last. */
  private @Nullable Summary summary;

  private @Nullable Batch output;

  /** False once a total is negative or exceeds 63 bits. */
  private boolean hasBounds;

  private final class Summary {
    final long[] bucketAmounts = new long[BUCKET_COUNT];

    /** The buckets with a state whose group may be a NULL that sorts first. */
    final BitSet nullBuckets = new BitSet();

    final TopAmounts topStates = new TopAmounts(countReportedStates(), arithmetic.getIdentity());
    final long[] amounts = new long[Batch.MAX_ROW_COUNT];
    final int[] rows = new int[Batch.MAX_ROW_COUNT];

    Summary() {
      Arrays.fill(bucketAmounts, arithmetic.getIdentity());
    }
  }

  private CandidateSearch(PlanNode.CandidateSearch node, long limit, OperatorContext context) {
    this.ranking = node.ranking();
    this.arithmetic = new Amounts(ranking.kind());
    this.keyTypes = node.getOutputTypes().subList(0, node.keyCount());
    this.limit = limit;
    this.hasBounds = limit <= Amounts.MAX_LIMIT;
    this.spool = new BucketSpool(node, 1, context);
    this.memory = context.createMemoryAccount();
  }

  public static OperatorFactory createFactory(PlanNode.CandidateSearch node) {
    RowLimit rowLimit = new RowLimit(node.ranking().offset(), node.ranking().limit());
    return context -> new CandidateSearch(node, rowLimit.evaluateEnd(context.getQuery()), context);
  }

  @Override
  public OperatorStatus advance() {
    output = outputs.poll();
    return output != null ? OperatorStatus.HAS_OUTPUT : spool.advance();
  }

  @Override
  public void addInput(Batch states) {
    spool.addStates(states);
    if (!hasBounds) {
      return;
    }
    if (summary == null) {
      memory.reserve(estimateSummaryBytes());
      summary = new Summary();
    }
    readAmounts(states, summary);
    addToBuckets(states.getRowCount(), summary);
    if (hasBounds) {
      reportStates(states, summary);
    }
  }

  @Override
  public void finishInput() {
    spool.finishInput();
    if (!hasBounds) {
      FastPath.UNBOUNDED_CANDIDATES.recordUse();
      outputs.add(createBucketRows(new long[] {THRESHOLD_ROW}, new long[] {Amounts.UNBOUNDED}));
    } else if (summary != null) {
      reportBuckets(summary);
    }
    summary = null;
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    memory.releaseAll();
    spool.close();
  }

  /** The result's groups must be among these in most partitions, or the lower bound is loose. */
  private int countReportedStates() {
    return 2 * (int) limit + 16;
  }

  /** The threshold must be well below the result's amounts, even with the noise of a partition. */
  private int countReportedBuckets() {
    return 4 * (int) limit + 64;
  }

  private long estimateSummaryBytes() {
    return Long.BYTES * (BUCKET_COUNT + 2L * Batch.MAX_ROW_COUNT)
        + Long.BYTES * (keyTypes.size() + 4L) * countReportedBuckets();
  }

  private void readAmounts(Batch states, Summary target) {
    int rowCount = states.getRowCount();
    List<Integer> indexes = ranking.stateIndexes();
    boolean isSum = indexes.size() > 1;
    for (int index = 2; index < indexes.size(); index++) {
      long[] carries = readStates(states.getColumn(indexes.get(index)), target.amounts);
      hasBounds &= Arrays.stream(carries, 0, rowCount).allMatch(carry -> carry == 0);
    }
    ColumnVector first = states.getColumn(indexes.getFirst());
    if (ranking.nullsFirst()
        && (isSum || (ranking.kind() != Ranking.Kind.TOTAL && first.mayHaveNulls()))) {
      long[] valueCounts = readStates(first, target.amounts);
      for (int row = 0; row < rowCount; row++) {
        if (isSum ? valueCounts[row] == 0 : first.isNull(row)) {
          target.nullBuckets.set((int) spool.getBuckets()[row]);
        }
      }
    }
    readStates(states.getColumn(indexes.get(isSum ? 1 : 0)), target.amounts);
  }

  /** Writes the amount of each row of a state column to {@code target}, and returns that. */
  private long[] readStates(ColumnVector column, long[] target) {
    Int64Vector entries = (Int64Vector) VectorRows.getValues(column);
    long[] values = entries.getValues();
    int[] indexes = VectorRows.getIndexes(column);
    long complement = ranking.kind() == Ranking.Kind.LEAST ? -1 : 0;
    long identity = arithmetic.getIdentity();
    for (int row = 0, rowCount = column.getRowCount(); row < rowCount; row++) {
      target[row] = entries.isNull(indexes[row]) ? identity : values[indexes[row]] ^ complement;
    }
    return target;
  }

  private void addToBuckets(int rowCount, Summary target) {
    long[] buckets = spool.getBuckets();
    long identity = arithmetic.getIdentity();
    for (int row = 0; row < rowCount; row++) {
      int bucket = (int) buckets[row];
      hasBounds &= target.amounts[row] >= identity;
      target.bucketAmounts[bucket] =
          arithmetic.combineAmounts(target.bucketAmounts[bucket], target.amounts[row]);
    }
  }

  /** Emits the states that have entered the greatest so far. */
  private void reportStates(Batch states, Summary source) {
    long previousAmount = source.topStates.getLeastAmount();
    source.topStates.addAmounts(source.amounts, states.getRowCount());
    long leastAmount = source.topStates.getLeastAmount();
    int count = 0;
    int tieCount = 0;
    for (int row = 0; row < states.getRowCount(); row++) {
      long amount = source.amounts[row];
      if (amount > leastAmount
          || (amount == leastAmount
              && amount > previousAmount
              && tieCount++ < countReportedStates())) {
        source.rows[count++] = row;
      }
    }
    ColumnVector[] columns = new ColumnVector[keyTypes.size() + 2];
    for (int key = 0; key < keyTypes.size(); key++) {
      if (count == 0 || VectorRows.getMaxValueBytes(states.getColumn(key)) > MAX_KEY_BYTES) {
        return;
      }
      FlatVector keys = keyTypes.get(key).createVector();
      keys.appendRows(states.getColumn(key), source.rows, 0, count);
      columns[key] = keys;
    }
    columns[keyTypes.size()] =
        new Int64Vector(LongStream.generate(() -> STATE_ROW).limit(count).toArray());
    columns[keyTypes.size() + 1] =
        new Int64Vector(
            Arrays.stream(source.rows, 0, count).mapToLong(row -> source.amounts[row]).toArray());
    Batch rows = new Batch(count, columns);
    memory.resizeReservation(estimateSummaryBytes() + rows.getRetainedBytes());
    outputs.add(rows);
  }

  private void reportBuckets(Summary source) {
    long[] bucketAmounts = source.bucketAmounts;
    source.nullBuckets.stream().forEach(bucket -> bucketAmounts[bucket] = Amounts.UNBOUNDED);
    TopAmounts topBuckets = new TopAmounts(countReportedBuckets(), arithmetic.getIdentity());
    topBuckets.addAmounts(bucketAmounts, BUCKET_COUNT);
    long threshold = topBuckets.getLeastAmount();
    long[] buckets = new long[countReportedBuckets()];
    long[] excesses = new long[buckets.length];
    buckets[0] = THRESHOLD_ROW;
    excesses[0] = threshold;
    int count = 1;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      if (bucketAmounts[bucket] > threshold) {
        buckets[count] = bucket;
        excesses[count++] = arithmetic.computeExcess(bucketAmounts[bucket], threshold);
      }
    }
    for (int start = 0; start < count; start += Batch.MAX_ROW_COUNT) {
      int end = Math.min(count, start + Batch.MAX_ROW_COUNT);
      outputs.add(
          createBucketRows(
              Arrays.copyOfRange(buckets, start, end), Arrays.copyOfRange(excesses, start, end)));
    }
  }

  private Batch createBucketRows(long[] buckets, long[] amounts) {
    ColumnVector[] columns = new ColumnVector[keyTypes.size() + 2];
    for (int key = 0; key < keyTypes.size(); key++) {
      FlatVector keys = keyTypes.get(key).createVector();
      keys.appendNulls(buckets.length);
      columns[key] = keys;
    }
    columns[keyTypes.size()] = new Int64Vector(buckets);
    columns[keyTypes.size() + 1] = new Int64Vector(amounts);
    return new Batch(buckets.length, columns);
  }
}
