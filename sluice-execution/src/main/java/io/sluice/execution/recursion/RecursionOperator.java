package io.sluice.execution.recursion;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the invariant inputs, passes on the anchor, and then iterates. Rows stream as they
 * appear.
 */
final class RecursionOperator implements Operator {
  private final RecursionFactory recursion;
  private final OperatorContext context;
  private final List<RowBuffer> invariants = new ArrayList<>();
  private final RowBuffer allRows;
  private RowBuffer previousRows;
  private RowBuffer currentRows;

  /** The batches of {@code previousRows} that {@code allRows} still lacks. */
  private Iterator<Batch> uncopiedBatches = Collections.emptyIterator();

  /** A step that may have rows of its own runs once even after an empty anchor. */
  private boolean needsFirstStep;

  private int inputIndex;
  private @Nullable Operator step;
  private @Nullable Batch output;
  private boolean hasOutput;

  RecursionOperator(RecursionFactory recursion, OperatorContext context) {
    this.recursion = recursion;
    this.context = context;
    this.needsFirstStep = recursion.hasIndependentRows;
    List<List<DataType>> types = recursion.inputTypes;
    types
        .subList(0, types.size() - 1)
        .forEach(each -> invariants.add(new RowBuffer(each, context.createMemoryAccount())));
    this.allRows = new RowBuffer(types.getLast(), context.createMemoryAccount());
    this.previousRows = new RowBuffer(types.getLast(), context.createMemoryAccount());
    this.currentRows = new RowBuffer(types.getLast(), context.createMemoryAccount());
  }

  @Override
  public OperatorStatus advance() {
    if (hasOutput) {
      hasOutput = false;
      return OperatorStatus.HAS_OUTPUT;
    }
    if (inputIndex <= invariants.size()) {
      return OperatorStatus.NEEDS_INPUT;
    }
    if (step != null) {
      return advanceStep(step);
    }
    if (uncopiedBatches.hasNext()) {
      allRows.appendBatch(uncopiedBatches.next());
    } else if (!needsFirstStep && previousRows.listBatches().isEmpty()) {
      return OperatorStatus.FINISHED;
    } else {
      needsFirstStep = false;
      step = recursion.step.createStep(context, this::listBatches);
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public int getRequestedInput() {
    return inputIndex;
  }

  @Override
  public void addInput(Batch input) {
    if (inputIndex < invariants.size()) {
      invariants.get(inputIndex).appendBatch(input);
    } else {
      emitBatch(input);
    }
  }

  @Override
  public void finishInput() {
    if (inputIndex++ == invariants.size()) {
      finishIteration();
    }
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public boolean advanceIdleSpill() {
    return step != null && step.advanceIdleSpill();
  }

  @Override
  public void close() {
    invariants.forEach(RowBuffer::releaseRows);
    List.of(allRows, previousRows, currentRows).forEach(RowBuffer::releaseRows);
    if (step != null) {
      step.close();
    }
  }

  private OperatorStatus advanceStep(Operator source) {
    OperatorStatus status = source.advance();
    if (status == OperatorStatus.HAS_OUTPUT) {
      emitBatch(source.getOutput());
    } else if (status == OperatorStatus.FINISHED) {
      step = null;
      source.close();
      finishIteration();
    }
    return status == OperatorStatus.BLOCKED ? status : OperatorStatus.IN_PROGRESS;
  }

  private void emitBatch(Batch batch) {
    currentRows.appendBatch(batch);
    output = batch;
    hasOutput = true;
  }

  private void finishIteration() {
    RowBuffer emptied = previousRows;
    emptied.releaseRows();
    previousRows = currentRows;
    currentRows = emptied;
    if (recursion.readsAllRows) {
      uncopiedBatches = previousRows.listBatches().iterator();
    }
  }

  private List<Batch> listBatches(int index) {
    return switch (index) {
      case PlanNode.RecursionRead.PREVIOUS_ROWS -> previousRows.listBatches();
      case PlanNode.RecursionRead.ALL_ROWS -> allRows.listBatches();
      default -> invariants.get(index).listBatches();
    };
  }
}
