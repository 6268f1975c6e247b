package io.sluice.execution.projection;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.BatchSlicer;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.expression.EvaluationContext;
import io.sluice.expression.EvaluationSuspendedException;
import io.sluice.expression.Projection;
import io.sluice.runtime.error.QueryException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Emits each input batch once for each projection: one for Project, and several for Expand. */
final class ProjectOperator implements Operator {
  private final EvaluationContext evaluation;
  private final BufferReservation reservation;
  private final List<Projection> projections;
  private final List<UnaryOperator<Batch>> projectors = new ArrayList<>();
  private final List<OptionalKeyEncoder> keyEncoders = new ArrayList<>();
  private final BatchSlicer slicer = new BatchSlicer();
  private @Nullable Batch input;
  private @Nullable Batch output;
  private int nextIndex;
  private boolean finished;

  ProjectOperator(OperatorContext context, List<Projection> projections) {
    this(context, projections, List.of());
  }

  ProjectOperator(
      OperatorContext context,
      List<Projection> projections,
      List<OptionalKeyEncoder.Key> optionalKeys) {
    this.reservation = new BufferReservation(context);
    this.evaluation = EvaluationContext.createSliced(context.getQuery(), reservation::reserveBytes);
    this.projections = projections;
    optionalKeys.forEach(key -> keyEncoders.add(new OptionalKeyEncoder(key, reservation)));
  }

  @Override
  public OperatorStatus advance() {
    if (input == null || nextIndex == projections.size()) {
      input = null;
      return finished ? OperatorStatus.FINISHED : OperatorStatus.NEEDS_INPUT;
    }
    while (nextIndex >= projectors.size()) {
      projectors.add(projections.get(projectors.size()).createProjector(evaluation));
    }
    if (!slicer.hasRows()) {
      slicer.startBatch(input);
    }
    Batch slice =
        slicer.peekSlice(
            Math.min(evaluation.getRowLimit(), projections.get(nextIndex).getRowLimit()));
    evaluation.startStep(slice.getRowCount());
    try {
      output = projectors.get(nextIndex).apply(slice);
    } catch (EvaluationSuspendedException _) {
      return OperatorStatus.IN_PROGRESS;
    } catch (QueryException exception) {
      evaluation.reduceRowLimit(exception);
      projectors.clear();
      return OperatorStatus.IN_PROGRESS;
    }
    evaluation.finishBatch(0);
    for (OptionalKeyEncoder encoder : keyEncoders) {
      encoder.encodeKey(slice, output);
    }
    slicer.skipRows(slice.getRowCount());
    nextIndex += slicer.hasRows() ? 0 : 1;
    return OperatorStatus.HAS_OUTPUT;
  }

  @Override
  public boolean retainsDictionaries() {
    return false;
  }

  @Override
  public void addInput(Batch input) {
    this.input = input;
    nextIndex = 0;
  }

  @Override
  public void finishInput() {
    finished = true;
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    reservation.release();
  }
}
