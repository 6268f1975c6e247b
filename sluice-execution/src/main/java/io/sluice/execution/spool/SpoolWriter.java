package io.sluice.execution.spool;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.spill.SpillContext;
import io.sluice.execution.spill.SpillFile;
import io.sluice.execution.spill.SpillRun;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies its input into a spool, and has no output. */
public final class SpoolWriter implements Operator {
  /**
   * Buffered rows cannot be revoked, so a spool keeps at most one part in this many of the pool.
   */
  private static final int POOL_SHARE_DIVISOR = 32;

  private final OperatorContext context;
  private final List<DataType> types;
  private final int readerCount;
  private final SpoolBuffer buffer;
  private final MemoryAccount memory;
  private final List<Batch> batches = new ArrayList<>();

  /** A column keeps the codes of its first dictionary, which the driver reserves. */
  private final @Nullable Dictionary[] firstDictionaries;

  private @Nullable SpillFile file;
  private @Nullable SpillRun run;
  private boolean finished;

  public SpoolWriter(OperatorContext context, int spoolId, int readerCount, List<DataType> types) {
    this.context = context;
    this.types = types;
    this.readerCount = readerCount;
    this.buffer = SpoolBuffer.findBuffer(context, spoolId);
    this.firstDictionaries = new Dictionary[types.size()];
    this.memory = context.createMemoryAccount();
  }

  public static OperatorFactory createFactory(PlanNode.SpoolWrite node) {
    List<DataType> types = node.input().getOutputTypes();
    return context -> new SpoolWriter(context, node.spoolId(), node.readerCount(), types);
  }

  @Override
  public OperatorStatus advance() {
    if (finished) {
      return OperatorStatus.FINISHED;
    }
    return file == null || file.isWritable()
        ? OperatorStatus.NEEDS_INPUT
        : context.blockOn(WaitReason.SPILL);
  }

  @Override
  public void addInput(Batch input) {
    if (run == null) {
      if (retainBatch(input)) {
        return;
      }
      file = context.getQuery().getService(SpillContext.class).createFile(context.getWaker());
      run = file.createRun(types);
    }
    run.appendBatch(input);
  }

  @Override
  public void finishInput() {
    finished = true;
    buffer.publishRows(new SpoolBuffer.Rows(batches, run));
  }

  @Override
  public void close() {
    buffer.closeWriter(readerCount, this::releaseRows);
  }

  private boolean retainBatch(Batch input) {
    ColumnVector[] columns = new ColumnVector[types.size()];
    Arrays.setAll(columns, index -> copyColumn(input, index));
    Batch copy = new Batch(input.getRowCount(), columns);
    long byteCount = copy.estimateHeapBytes();
    long limitBytes =
        memory.getPoolCapacityBytes() / POOL_SHARE_DIVISOR / context.getInstanceId().localCount();
    if (memory.getReservedBytes() + byteCount > limitBytes || !memory.tryReserve(byteCount)) {
      return false;
    }
    batches.add(copy);
    return true;
  }

  private ColumnVector copyColumn(Batch input, int index) {
    if (input.getColumn(index) instanceof DictionaryVector encoded
        && (batches.isEmpty() || encoded.getDictionary().sharesCodes(firstDictionaries[index]))) {
      firstDictionaries[index] = encoded.getDictionary();
      DictionaryVector codes = new DictionaryVector();
      codes.copyCodes(encoded, encoded.getDictionary());
      return codes;
    }
    FlatVector values = types.get(index).createVector();
    values.appendRange(input.getColumn(index), 0, input.getRowCount());
    return values;
  }

  private void releaseRows() {
    batches.clear();
    memory.releaseAll();
    if (file != null) {
      file.close();
    }
  }
}
