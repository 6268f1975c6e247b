package io.sluice.execution.scan;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.operator.QueryContext;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.ConstantContext;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.source.ColumnConstraint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The compiled predicates of a scan, from which coordinators prune and workers filter. */
public final class ScanConstraints {
  private static final long MAX_PRUNING_BYTES = 1 << 20;

  private final PlanNode.Scan scan;
  private final int callNodeCount;

  /** Literals are read from the plan, so the scans under one long IN list share its operands. */
  private final Map<Expression, CompiledExpression> compiledCalls = new HashMap<>();

  private ScanConstraints(PlanNode.Scan scan) {
    this.scan = scan;
    for (ScanPredicate predicate : scan.predicates()) {
      for (Expression operand : predicate.operands()) {
        if (operand instanceof Expression.Call) {
          compiledCalls.computeIfAbsent(operand, ExpressionCompiler::compile);
        }
      }
    }
    callNodeCount = compiledCalls.keySet().stream().mapToInt(Expressions::countNodes).sum();
  }

  /** Compiles the predicates of {@code scan}, once for each cached plan. */
  public static ScanConstraints compile(PlanNode.Scan scan) {
    return new ScanConstraints(scan);
  }

  /**
   * Evaluates the operands for pruning. This runs outside the memory pool, so it omits the
   * predicates that apply functions to long strings.
   */
  public List<ColumnConstraint> bindConstraints(List<Value> parameters, FormatSettings settings) {
    List<ScanPredicate> predicates = scan.predicates();
    if (!compiledCalls.isEmpty()
        && (long) callNodeCount * findMaxLength(parameters) > MAX_PRUNING_BYTES) {
      predicates =
          predicates.stream()
              .filter(predicate ->
                  predicate.operands().stream().noneMatch(Expression.Call.class::isInstance))
              .toList();
    }
    return bindOperands(
        predicates, parameters, call -> call.evaluateConstant(parameters, settings));
  }

  private static int findMaxLength(List<Value> values) {
    int maxLength = 0;
    for (Value value : values) {
      if (value instanceof Value.Bytes(byte[] bytes)) {
        maxLength = Math.max(maxLength, bytes.length);
      }
    }
    return maxLength;
  }

  /** Evaluates the operands within the memory of {@code query}. */
  List<ColumnConstraint> bindConstraints(QueryContext query) {
    try (ConstantContext constants = new ConstantContext(query)) {
      return bindOperands(scan.predicates(), query.getParameters(), constants::evaluate);
    }
  }

  private List<ColumnConstraint> bindOperands(
      List<ScanPredicate> predicates,
      List<Value> parameters,
      Function<CompiledExpression, Value> evaluator) {
    List<ColumnConstraint> constraints = new ArrayList<>(predicates.size());
    for (ScanPredicate predicate : predicates) {
      List<Value> values = new ArrayList<>(predicate.operands().size());
      for (Expression operand : predicate.operands()) {
        values.add(
            switch (operand) {
              case Expression.Constant constant -> constant.value();
              case Expression.Parameter parameter -> parameters.get(parameter.index());
              default -> evaluator.apply(Objects.requireNonNull(compiledCalls.get(operand)));
            });
      }
      Column column = scan.columns().get(predicate.columnIndex());
      constraints.add(new ColumnConstraint(column, predicate.comparison(), values));
    }
    return constraints;
  }
}
