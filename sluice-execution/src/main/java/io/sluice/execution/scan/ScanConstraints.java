package io.sluice.execution.scan;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.expression.CompiledExpression;
import io.sluice.execution.expression.ExpressionCompiler;
import io.sluice.plan.PlanNode;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.source.ColumnConstraint;
import java.util.ArrayList;
import java.util.List;

/** The compiled predicates of a scan, from which coordinators prune and workers filter. */
public final class ScanConstraints {
  private final List<CompiledPredicate> predicates;

  private record CompiledPredicate(
      Column column, ScanPredicate.Comparison comparison, List<CompiledExpression> operands) {}

  private ScanConstraints(List<CompiledPredicate> predicates) {
    this.predicates = predicates;
  }

  /** Compiles the predicates of {@code scan}, once for each cached plan. */
  public static ScanConstraints compile(PlanNode.Scan scan) {
    return new ScanConstraints(
        scan.predicates().stream()
            .map(predicate ->
                new CompiledPredicate(
                    scan.columns().get(predicate.columnIndex()),
                    predicate.comparison(),
                    predicate.operands().stream().map(ExpressionCompiler::compile).toList()))
            .toList());
  }

  /** Evaluates the operands for one execution. */
  public List<ColumnConstraint> bindConstraints(
      List<Value> parameters, FormatSettings formatSettings) {
    List<ColumnConstraint> constraints = new ArrayList<>(predicates.size());
    for (CompiledPredicate predicate : predicates) {
      List<Value> values = new ArrayList<>(predicate.operands().size());
      for (CompiledExpression operand : predicate.operands()) {
        values.add(operand.evaluateConstant(parameters, formatSettings));
      }
      constraints.add(new ColumnConstraint(predicate.column(), predicate.comparison(), values));
    }
    return constraints;
  }
}
