package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.memory.QueryMemory;
import java.util.Arrays;

/**
 * Reads one partition of all {@link KeyFingerprints}, and returns the bucket of each that occurs
 * more than once. Equal keys have equal fingerprints, so a state whose bucket no partition returns
 * is the only one of its group.
 *
 * <p>The fingerprints are logged by their lowest bits, and at the end each log is checked by
 * itself, in a table that fits in the cache. If repetitions are too many or memory is short, the
 * operator returns {@link CandidateBitmap#ALL_BUCKETS}. It still drains its input, because a
 * producer that is closed would not complete its spool.
 */
public final class RepeatedKeys implements Operator {
  /** The other bits of a fingerprint fill an int, and begin with its bucket. */
  private static final int LOG_BITS = KeyFingerprints.FINGERPRINT_BITS - Integer.SIZE;

  private static final int LOG_COUNT = 1 << LOG_BITS;

  /** All partitions together return at most this many buckets, which bounds the broadcast. */
  private static final int MAX_BUCKET_COUNT = 1 << 17;

  private static final int MIN_PARTITION_BUCKET_COUNT = 256;

  /** The logs of a node's instances share this fraction of the query's limit. */
  private static final int MEMORY_LIMIT_DIVISOR = 4;

  private static final int MIN_SLOTS_PER_ENTRY = 3;

  private final StateArena arena;
  private final long maxBytes;
  private final PagedInts[] logs = new PagedInts[LOG_COUNT];
  private final int[] logSizes = new int[LOG_COUNT];
  private final Int64Vector buckets = new Int64Vector();

  /** An open-addressing table of the checked entries of the current log, in which 0 is empty. */
  private int[] slots = {};

  private int slotCount;
  private int[] entries = {};
  private int logIndex;
  private int checkedCount;
  private int remainingBucketCount;
  private boolean isAbandoned;
  private boolean isInputFinished;

  public RepeatedKeys(OperatorContext context) {
    QueryMemory memory = context.getQuery().getMemory();
    InstanceId instance = context.getInstanceId();
    this.arena = new StateArena(context.createMemoryAccount(), memory.getPool().getPagePool());
    this.maxBytes = memory.getMaxBytes() / MEMORY_LIMIT_DIVISOR / instance.localCount();
    this.remainingBucketCount =
        Math.max(MIN_PARTITION_BUCKET_COUNT, MAX_BUCKET_COUNT / instance.partitionCount());
    Arrays.setAll(logs, _ -> PagedInts.createUninitialized(arena));
  }

  @Override
  public OperatorStatus advance() {
    if (!isInputFinished) {
      return OperatorStatus.NEEDS_INPUT;
    }
    if (logIndex == LOG_COUNT) {
      return OperatorStatus.FINISHED;
    }
    buckets.clear();
    if (!isAbandoned) {
      checkEntries();
    }
    if (isAbandoned) {
      FastPath.UNPROVEN_UNIQUE_STATES.recordUse();
      buckets.resetRows(1)[0] = CandidateBitmap.ALL_BUCKETS;
      logIndex = LOG_COUNT;
    }
    return buckets.getRowCount() > 0 ? OperatorStatus.HAS_OUTPUT : OperatorStatus.IN_PROGRESS;
  }

  @Override
  public void addInput(Batch input) {
    if (isAbandoned) {
      return;
    }
    long[] fingerprints = ((Int64Vector) input.getColumn(0).flattenInto(buckets)).getValues();
    for (int row = 0, rowCount = input.getRowCount(); row < rowCount; row++) {
      int index = (int) fingerprints[row] & (LOG_COUNT - 1);
      int position = logSizes[index]++;
      logs[index].ensureLength(position + 1);
      logs[index].setInt(position, (int) (fingerprints[row] >>> LOG_BITS));
    }
    if (arena.isExhausted() || arena.getReservedBytes() > maxBytes) {
      isAbandoned = true;
      Arrays.setAll(logs, _ -> PagedInts.createUninitialized(arena));
      arena.releaseAll();
    }
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
  }

  @Override
  public Batch getOutput() {
    return new Batch(buckets.getRowCount(), new ColumnVector[] {buckets});
  }

  @Override
  public void close() {
    arena.releaseAll();
  }

  /** Lists the repetitions among the next entries of the current log. */
  private void checkEntries() {
    if (checkedCount == 0 && !tryClearSlots()) {
      isAbandoned = true;
      return;
    }
    int count = Math.min(Batch.MAX_ROW_COUNT, logSizes[logIndex] - checkedCount);
    entries = arena.ensureBuffer(entries, count);
    logs[logIndex].copyRange(checkedCount, count, entries, 0);
    for (int index = 0; index < count; index++) {
      // An entry of 0 is taken for a repetition.
      int entry = entries[index];
      int slot = entry & (slotCount - 1);
      while (slots[slot] != 0 && slots[slot] != entry) {
        slot = (slot + 1) & (slotCount - 1);
      }
      if (slots[slot] == entry) {
        buckets.appendLong(entry >>> (Integer.SIZE - PlanNode.KeyFingerprints.BUCKET_BITS));
      }
      slots[slot] = entry;
    }
    remainingBucketCount -= buckets.getRowCount();
    isAbandoned = remainingBucketCount < 0;
    checkedCount += count;
    if (checkedCount == logSizes[logIndex]) {
      logIndex++;
      checkedCount = 0;
    }
  }

  private boolean tryClearSlots() {
    long count = 2 * Long.highestOneBit(1 + (long) MIN_SLOTS_PER_ENTRY * logSizes[logIndex]);
    if (count > slots.length) {
      if (!(arena.tryAcquireInts(count) instanceof int[] grown)) {
        return false;
      }
      arena.releaseArray(slots);
      slots = grown;
    }
    slotCount = (int) count;
    Arrays.fill(slots, 0, slotCount, 0);
    return true;
  }
}
