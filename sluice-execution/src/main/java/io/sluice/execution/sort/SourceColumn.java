package io.sluice.execution.sort;

import io.sluice.plan.Expression;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.InputColumn;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/** An output column of a node in the same stage. */
record SourceColumn(PlanNode node, int columnIndex) {
  /**
   * Returns the lowest column that output column {@code index} of {@code node} copies, such that
   * dropping a row there removes only output rows with that row's value.
   */
  static SourceColumn findSource(PlanNode node, int index) {
    boolean keepsRowsIndependent =
        node instanceof PlanNode.Join join
            ? !join.type().tracksRightMatches() && join.type() != JoinType.SINGLE
            : node instanceof PlanNode.Filter || node instanceof PlanNode.Project;
    return keepsRowsIndependent
            && InputColumn.findSource(node, index) instanceof InputColumn source
            && source.inputIndex() == 0
        ? findSource(node.getInputs().getFirst(), source.columnIndex())
        : new SourceColumn(node, index);
  }

  /** Returns the literal or parameter with which this column replaces NULLs of another, or null. */
  @Nullable Expression findDefaultValue() {
    return node instanceof PlanNode.Project project
            && project.expressions().get(columnIndex) instanceof Expression.Call call
            && call.name().equals(FunctionNames.COALESCE)
            && call.arguments().size() == 2
            && call.arguments().stream().allMatch(argument -> argument.type().equals(call.type()))
            && call.getArgument(0) instanceof Expression.ColumnReference
            && (call.getArgument(1) instanceof Expression.Parameter
                || call.getArgument(1) instanceof Expression.Constant)
        ? call.getArgument(1)
        : null;
  }

  /** Returns the source of the column whose NULLs this one replaces, or else this one. */
  SourceColumn skipDefaultValue() {
    return findDefaultValue() != null
            && node instanceof PlanNode.Project project
            && project.expressions().get(columnIndex) instanceof Expression.Call call
            && call.getArgument(0) instanceof Expression.ColumnReference column
        ? findSource(project.input(), column.index())
        : this;
  }
}
