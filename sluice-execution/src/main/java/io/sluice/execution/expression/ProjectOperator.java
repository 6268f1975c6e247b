package io.sluice.execution.expression;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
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
  private @Nullable Batch input;
  private @Nullable Batch output;
  private int nextIndex;
  private boolean finished;

  ProjectOperator(OperatorContext context, List<Projection> projections) {
    this.evaluation = new EvaluationContext(context.getQuery());
    this.reservation = new BufferReservation(context);
    this.projections = projections;
  }

  @Override
  public OperatorStatus advance() {
    if (input == null || nextIndex == projections.size()) {
      input = null;
      return finished ? OperatorStatus.FINISHED : OperatorStatus.NEEDS_INPUT;
    }
    if (nextIndex == projectors.size()) {
      projectors.add(projections.get(nextIndex).createProjector(evaluation));
    }
    output = projectors.get(nextIndex++).apply(input);
    reservation.growTo(evaluation.getRetainedBytes());
    return OperatorStatus.HAS_OUTPUT;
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
