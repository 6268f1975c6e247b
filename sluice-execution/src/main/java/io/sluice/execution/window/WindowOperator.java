package io.sluice.execution.window;

import io.sluice.columnar.Batch;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Emits each block of its input with the results of all calls, as soon as those are known. */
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
    final BlockBuilder blockBuilder =
        new BlockBuilder(window.inputTypes, window.partitionIndexes, window.orderIndexes);
    final MemoryAccount resultMemory = context.createMemoryAccount();
    final List<WindowFunction> functions = new ArrayList<>();
    final List<FlatVector> results = new ArrayList<>();
    final Batch output = new Batch(inputColumnCount + window.resultTypes.size());
    long nextRow;
    int finishedFunctionCount;

    /** The block that was last emitted, until the next call. */
    @Nullable WindowBlock emittedBlock;

    void createFunctions() {
      for (int index = 0; index < window.resultTypes.size(); index++) {
        functions.add(window.functionFactories.get(index).apply(buffer, context.getQuery()));
        results.add(window.resultTypes.get(index).createVector());
        output.setColumn(inputColumnCount + index, results.getLast());
      }
    }

    OperatorStatus advance() {
      if (emittedBlock != null) {
        finishBlock(emittedBlock);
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
      for (int index = 0; index < inputColumnCount; index++) {
        output.setColumn(index, block.getBatch().getColumn(index));
      }
      output.setRowCount(block.getRowCount());
      emittedBlock = block;
      return OperatorStatus.HAS_OUTPUT;
    }

    boolean computeResults(WindowBlock block) {
      while (finishedFunctionCount < functions.size()
          && functions
              .get(finishedFunctionCount)
              .appendResults(block, results.get(finishedFunctionCount))) {
        finishedFunctionCount++;
      }
      long resultBytes = 0;
      for (FlatVector result : results) {
        resultBytes += result.getRetainedBytes();
      }
      resultMemory.resizeReservation(resultBytes);
      return finishedFunctionCount == functions.size();
    }

    void finishBlock(WindowBlock block) {
      nextRow = block.endRow;
      long firstNeededRow = nextRow;
      for (WindowFunction function : functions) {
        firstNeededRow = Math.min(firstNeededRow, function.getFirstNeededRow(block));
      }
      buffer.discardBefore(firstNeededRow);
      results.forEach(FlatVector::clear);
      finishedFunctionCount = 0;
      emittedBlock = null;
    }
  }
}
