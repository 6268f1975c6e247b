package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.hash.LongSet;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.StreamingOperator;
import io.sluice.execution.state.StateArena;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.memory.QueryMemory;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition of all {@link KeyFingerprints}, and returns the bucket of each that has
 * occurred before. Equal keys have equal fingerprints, so a state whose bucket no partition returns
 * is the only one of its group.
 *
 * <p>If repetitions are too many or memory is short, it returns {@link
 * CandidateBitmap#ALL_BUCKETS}. It still drains its input, because a producer that is closed would
 * not complete its spool.
 */
public final class RepeatedKeys extends StreamingOperator {
  /** All partitions together return at most this many buckets, which bounds the broadcast. */
  private static final int MAX_BUCKET_COUNT = 1 << 17;

  private static final int MIN_PARTITION_BUCKET_COUNT = 256;

  /** The sets of a node's instances share this fraction of the query's limit. */
  private static final int MEMORY_LIMIT_DIVISOR = 4;

  private final StateArena arena;
  private final long maxBytes;
  private final Int64Vector decoded = new Int64Vector();
  private final Int64Vector buckets = new Int64Vector();

  /** The fingerprints so far, plus one. Null once all buckets have been returned. */
  private @Nullable LongSet fingerprints;

  private long[] values = {};
  private int[] newRows = {};
  private int remainingBucketCount;

  public RepeatedKeys(OperatorContext context) {
    QueryMemory memory = context.getQuery().getMemory();
    InstanceId instance = context.getInstanceId();
    this.arena = new StateArena(context.createMemoryAccount(), memory.getPool().getPagePool());
    this.maxBytes = memory.getMaxBytes() / MEMORY_LIMIT_DIVISOR / instance.localCount();
    this.fingerprints = new LongSet(arena);
    this.remainingBucketCount =
        Math.max(MIN_PARTITION_BUCKET_COUNT, MAX_BUCKET_COUNT / instance.partitionCount());
  }

  @Override
  protected @Nullable Batch transformBatch(Batch input) {
    if (fingerprints == null) {
      return null;
    }
    listRepetitions(input, fingerprints);
    remainingBucketCount -= buckets.getRowCount();
    if (remainingBucketCount < 0 || arena.isExhausted() || arena.getReservedBytes() > maxBytes) {
      FastPath.UNPROVEN_UNIQUE_STATES.recordUse();
      fingerprints = null;
      arena.releaseAll();
      buckets.resetRows(1)[0] = CandidateBitmap.ALL_BUCKETS;
    }
    return buckets.getRowCount() == 0
        ? null
        : new Batch(buckets.getRowCount(), new ColumnVector[] {buckets});
  }

  @Override
  public void close() {
    arena.releaseAll();
  }

  private void listRepetitions(Batch input, LongSet seen) {
    int rowCount = input.getRowCount();
    long[] source = ((Int64Vector) input.getColumn(0).flattenInto(decoded)).getValues();
    values = arena.ensureBuffer(values, rowCount);
    newRows = arena.ensureBuffer(newRows, rowCount);
    for (int row = 0; row < rowCount; row++) {
      values[row] = source[row] + 1;
    }
    int newCount = seen.addValues(values, rowCount, newRows);
    buckets.clear();
    for (int row = 0, newIndex = 0; buckets.getRowCount() < rowCount - newCount; row++) {
      if (newIndex < newCount && newRows[newIndex] == row) {
        newIndex++;
      } else {
        buckets.appendLong(
            source[row]
                >>> (KeyFingerprints.FINGERPRINT_BITS - PlanNode.KeyFingerprints.BUCKET_BITS));
      }
    }
  }
}
