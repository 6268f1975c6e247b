package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.spill.SpillContext;
import io.sluice.execution.spill.SpillFile;
import io.sluice.execution.spill.SpillReader;
import io.sluice.execution.spill.SpillRun;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The input rows that some function may still read, and the reason why a function cannot continue.
 * When memory is short, the blocks on which no cursor stands move to disk.
 */
final class WindowBuffer {
  /** The work of one step, in units of about 10 ns. */
  private static final int STEP_COST = 10_000;

  /** This much stays in memory whatever the pressure. */
  private static final long MIN_SPILL_BYTES = 1 << 20;

  private final List<DataType> blockTypes;
  private final OperatorContext context;
  private final MemoryAccount memory;
  private final MemoryAccount indexMemory;
  private final StateArena functionArena;
  private final TreeMap<Long, WindowBlock> blocksByStartRow = new TreeMap<>();
  private final Set<WindowBlock> residentBlocks = new LinkedHashSet<>();
  private final List<Cursor> cursors = new ArrayList<>();
  private final List<MemoryAccount> functionAccounts = new ArrayList<>();
  private long rowCount;
  private boolean finished;
  private boolean evicting;
  private @Nullable SpillFile file;
  private @Nullable PendingRead pendingRead;
  private int remainingCost;
  private OperatorStatus suspension = OperatorStatus.IN_PROGRESS;

  private record PendingRead(WindowBlock block, SpillReader reader) {}

  /** A position in the buffer, whose block stays in memory. */
  final class Cursor {
    private @Nullable WindowBlock block;

    /** Returns the block on which the cursor stands, if that has {@code row}. */
    @Nullable WindowBlock findCurrentBlock(long row) {
      return block != null && row >= block.startRow && row < block.endRow ? block : null;
    }

    /** Returns the block that has {@code row}, or null if the caller must suspend. */
    @Nullable WindowBlock moveTo(long row) {
      WindowBlock current = findCurrentBlock(row);
      if (current != null) {
        return current;
      }
      if (row >= rowCount) {
        suspension = OperatorStatus.NEEDS_INPUT;
        return null;
      }
      current = getBlock(row);
      if (!current.isResident() && !loadBlock(current)) {
        return null;
      }
      block = current;
      return current;
    }
  }

  WindowBuffer(List<DataType> blockTypes, OperatorContext context) {
    this.blockTypes = blockTypes;
    this.context = context;
    this.memory = context.createMemoryAccount();
    this.functionArena =
        new StateArena(
            context.createMemoryAccount(), context.getQuery().getMemory().getPool().getPagePool());
    this.indexMemory = context.createMemoryAccount();
  }

  Cursor createCursor() {
    Cursor cursor = new Cursor();
    cursors.add(cursor);
    return cursor;
  }

  void appendBlock(WindowBlock block) {
    indexMemory.reserve(WindowBlock.INDEX_BYTES);
    blocksByStartRow.put(block.startRow, block);
    rowCount = block.endRow;
    addResidentBlock(block);
  }

  void finishInput() {
    finished = true;
  }

  /** Returns whether the input has ended before {@code row}. */
  boolean isBeyondEnd(long row) {
    return finished && row >= rowCount;
  }

  /** Returns whether a cursor would have to load {@code row} from disk. */
  boolean isSpilled(long row) {
    return file != null && row < rowCount && !getBlock(row).isResident();
  }

  private WindowBlock getBlock(long row) {
    return Objects.requireNonNull(blocksByStartRow.floorEntry(row)).getValue();
  }

  void startStep() {
    remainingCost = STEP_COST;
    suspension = OperatorStatus.IN_PROGRESS;
  }

  /**
   * Returns the arena of the functions' copies of rows and constants, which ends with the buffer.
   */
  StateArena getFunctionArena() {
    return functionArena;
  }

  /** Creates an account that {@link #close} releases, even if its function's constructor throws. */
  MemoryAccount createFunctionAccount() {
    MemoryAccount account = context.createMemoryAccount();
    functionAccounts.add(account);
    return account;
  }

  /** Counts work against the step, and returns false if the caller must suspend instead. */
  boolean chargeCost(int cost) {
    boolean available = remainingCost > 0;
    remainingCost -= cost;
    return available;
  }

  /** Returns what the operator reports after a function has suspended. */
  OperatorStatus getSuspension() {
    return suspension;
  }

  /**
   * Drops the blocks that end at or before {@code row}, and passes their rows to {@code recycler}.
   */
  void discardBefore(long row, Consumer<Batch> recycler) {
    for (Map.Entry<Long, WindowBlock> first = blocksByStartRow.firstEntry();
        first != null && first.getValue().endRow <= row;
        first = blocksByStartRow.firstEntry()) {
      WindowBlock block = first.getValue();
      blocksByStartRow.pollFirstEntry();
      indexMemory.release(WindowBlock.INDEX_BYTES);
      if (block.isResident()) {
        recycler.accept(block.getBatch());
        removeResidentBlock(block);
      }
    }
    for (Cursor cursor : cursors) {
      cursor.block = cursor.block == null || !cursor.block.isResident() ? null : cursor.block;
    }
  }

  /** Moves one block to disk if memory is short. Returns null if there is nothing to do. */
  @Nullable OperatorStatus evictBlock() {
    evicting |= memory.isSpillRequested();
    WindowBlock block = evicting ? findEvictableBlock() : null;
    if (block == null) {
      evicting = false;
      return null;
    }
    if (block.spilledCopy == null) {
      if (file == null) {
        file = context.getQuery().getService(SpillContext.class).createFile(context.getWaker());
      }
      if (!file.isWritable()) {
        return context.blockOn(WaitReason.SPILL);
      }
      SpillRun run = file.createRun(blockTypes);
      run.appendBatch(block.getBatch());
      block.spilledCopy = run;
    }
    removeResidentBlock(block);
    return OperatorStatus.IN_PROGRESS;
  }

  void close() {
    closePendingRead();
    memory.releaseAll();
    indexMemory.releaseAll();
    functionArena.releaseAll();
    functionAccounts.forEach(MemoryAccount::releaseAll);
    if (file != null) {
      file.close();
    }
  }

  private @Nullable WindowBlock findEvictableBlock() {
    if (memory.getReservedBytes() < MIN_SPILL_BYTES) {
      return null;
    }
    for (WindowBlock block : residentBlocks) {
      if (block.endRow < rowCount && cursors.stream().noneMatch(cursor -> cursor.block == block)) {
        return block;
      }
    }
    return null;
  }

  private boolean loadBlock(WindowBlock block) {
    PendingRead read = pendingRead;
    if (read == null || read.block() != block) {
      closePendingRead();
      read =
          new PendingRead(
              block, Objects.requireNonNull(block.spilledCopy).openReader(context.getWaker()));
      pendingRead = read;
    }
    Batch batch = read.reader().pollBatch();
    if (batch == null) {
      suspension = context.blockOn(WaitReason.SPILL);
      return false;
    }
    closePendingRead();
    block.loadRows(batch);
    addResidentBlock(block);
    // Ends the step, so that eviction keeps up with loading.
    remainingCost = Math.min(remainingCost, 1);
    return true;
  }

  private void closePendingRead() {
    if (pendingRead != null) {
      pendingRead.reader().close();
      pendingRead = null;
    }
  }

  private void addResidentBlock(WindowBlock block) {
    residentBlocks.add(block);
    long byteCount = block.getByteCount();
    if (!memory.tryReserve(byteCount)) {
      memory.reserve(byteCount);
      evicting = true;
    }
    if (memory.getReservedBytes() >= MIN_SPILL_BYTES) {
      memory.markSpillable(context.getWaker());
    }
  }

  private void removeResidentBlock(WindowBlock block) {
    residentBlocks.remove(block);
    memory.release(block.getByteCount());
    block.dropRows();
    if (memory.getReservedBytes() < MIN_SPILL_BYTES) {
      memory.markUnspillable();
    }
  }
}
