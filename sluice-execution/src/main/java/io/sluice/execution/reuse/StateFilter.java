package io.sluice.execution.reuse;

import static java.util.Objects.requireNonNull;

import io.sluice.execution.aggregate.StateBatch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.projection.ExpressionOperators;
import io.sluice.expression.CompiledExpression;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies the predicate of a {@link GroupFilter} to batches of states. */
final class StateFilter {
  private final OperatorContext context;
  private final CompiledExpression predicate;
  private final Map<Integer, Operator> filtersByDistinctIndex = new HashMap<>();

  private @Nullable Operator filter;
  private int distinctIndex;

  StateFilter(OperatorContext context, CompiledExpression predicate) {
    this.context = context;
    this.predicate = predicate;
  }

  boolean hasInput() {
    return filter != null;
  }

  void addInput(StateBatch state) {
    distinctIndex = state.distinctIndex();
    int columnCount = state.rows().getColumnCount();
    filter =
        filtersByDistinctIndex.computeIfAbsent(
            distinctIndex, _ -> ExpressionOperators.createFilter(context, predicate, columnCount));
    filter.addInput(state.rows());
  }

  /** Does a bounded step on the input, and passes at most one batch to {@code consumer}. */
  void passRows(Consumer<StateBatch> consumer) {
    Operator current = requireNonNull(filter);
    OperatorStatus status = current.advance();
    if (status == OperatorStatus.HAS_OUTPUT) {
      consumer.accept(new StateBatch(distinctIndex, current.getOutput()));
    } else if (status == OperatorStatus.NEEDS_INPUT) {
      filter = null;
    }
  }

  void close() {
    filtersByDistinctIndex.values().forEach(Operator::close);
  }
}
