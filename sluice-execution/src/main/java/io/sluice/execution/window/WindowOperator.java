package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.BatchSlicer;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.PagePool;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Emits the rows of its input with the results of all calls, as soon as those are known. */
final class WindowOperator implements Operator {
  private final WindowFactory window;
  private final OperatorContext context;
  private boolean inputFinished;
  private @Nullable Evaluation evaluation;

  WindowOperator(WindowFactory window, OperatorContext context) {
    this.window = window;
    this.context = context;
  }

  @Override
  public OperatorStatus advance() {
    if (evaluation != null) {
      return evaluation.advance();
    }
    return inputFinished ? OperatorStatus.FINISHED : OperatorStatus.NEEDS_INPUT;
  }

  @Override
  public void addInput(Batch input) {
    if (evaluation == null) {
      evaluation = new Evaluation();
      evaluation.createFunctions();
    }
    evaluation.buffer.appendBlock(evaluation.blockBuilder.createBlock(input));
  }

  @Override
  public void finishInput() {
    inputFinished = true;
    if (evaluation != null) {
      evaluation.buffer.finishInput();
    }
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(evaluation).output;
  }

  @Override
  public void close() {
    if (evaluation != null) {
      evaluation.functions.forEach(WindowFunction::close);
      evaluation.buffer.close();
      evaluation.resultMemory.releaseAll();
    }
  }

  /** The state that exists once there are rows. */
  private final class Evaluation {
    final int inputColumnCount = window.inputTypes.size();
    final WindowBuffer buffer = new WindowBuffer(window.blockTypes, context);
    final WindowBuffer.Cursor cursor = buffer.createCursor();
    final BlockBuilder blockBuilder = new BlockBuilder(window);
    final MemoryAccount resultMemory = context.createMemoryAccount();
    final List<WindowFunction> functions = new ArrayList<>();
    final List<WindowResults> results = new ArrayList<>();
    final BatchSlicer slicer = new BatchSlicer();
    final Batch output = new Batch(inputColumnCount + window.resultTypes.size());
    long nextRow;
    int finishedFunctionCount;

    /** The block whose rows before {@code nextRow} were last emitted, until the next call. */
    @Nullable WindowBlock emittedBlock;

    void createFunctions() {
      PagePool pagePool = context.getQuery().getMemory().getPool().getPagePool();
      for (int index = 0; index < window.resultTypes.size(); index++) {
        functions.add(window.functionFactories.get(index).apply(buffer, context.getQuery()));
        results.add(new WindowResults(window.resultTypes.get(index), resultMemory, pagePool));
      }
    }

    OperatorStatus advance() {
      if (emittedBlock != null) {
        discardEmittedRows(emittedBlock);
      }
      if (buffer.isBeyondEnd(nextRow)) {
        return OperatorStatus.FINISHED;
      }
      OperatorStatus evictionStatus = buffer.evictBlock();
      if (evictionStatus != null) {
        return evictionStatus;
      }
      buffer.startStep();
      WindowBlock block = cursor.moveTo(nextRow);
      if (block == null || !computeResults(block)) {
        return buffer.getSuspension();
      }
      assembleOutput(block);
      emittedBlock = block;
      return OperatorStatus.HAS_OUTPUT;
    }

    boolean computeResults(WindowBlock block) {
      for (; finishedFunctionCount < functions.size(); finishedFunctionCount++) {
        WindowResults target = results.get(finishedFunctionCount);
        if (target.needsResult(block)
            && !functions.get(finishedFunctionCount).appendResults(block, target)) {
          return false;
        }
      }
      return true;
    }

    /** Sets the output to the rows from {@code nextRow} for which every call has a result. */
    void assembleOutput(WindowBlock block) {
      int start = block.getOffset(nextRow);
      int end = block.getRowCount();
      for (WindowResults result : results) {
        end = Math.min(end, result.getEndOffset());
      }
      slicer.startBatch(block.getBatch());
      slicer.skipRows(start);
      Batch rows = slicer.peekSlice(end - start);
      for (int index = 0; index < inputColumnCount; index++) {
        output.setColumn(index, rows.getColumn(index));
      }
      for (int index = 0; index < results.size(); index++) {
        output.setColumn(inputColumnCount + index, results.get(index).readRange(start, end));
      }
      output.setRowCount(end - start);
      nextRow += end - start;
    }

    void discardEmittedRows(WindowBlock block) {
      int endOffset = block.getOffset(nextRow);
      for (WindowResults result : results) {
        if (result.getEndOffset() == endOffset) {
          result.restartAt(endOffset % block.getRowCount());
        }
      }
      finishedFunctionCount = 0;
      emittedBlock = null;
      if (nextRow < block.endRow) {
        return;
      }
      long firstNeededRow = nextRow;
      for (WindowFunction function : functions) {
        firstNeededRow = Math.min(firstNeededRow, function.getFirstNeededRow(block));
      }
      buffer.discardBefore(firstNeededRow, blockBuilder::recycleBatch);
    }
  }
}
