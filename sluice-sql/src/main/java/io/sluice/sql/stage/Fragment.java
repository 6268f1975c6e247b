package io.sluice.sql.stage;

import static io.sluice.plan.Expressions.replaceColumns;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.PlanNode;
import io.sluice.plan.SortKey;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.Assignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** The top of a stage under construction, with the logical column at each output position. */
record Fragment(PlanNode node, List<ColumnReference> columns, Partitioning partitioning) {

  Fragment {
    PlanningBudget.chargeMemory(
        PlanningBudget.NODE_BYTES + (long) PlanningBudget.REFERENCE_BYTES * columns.size());
  }

  boolean isParallel() {
    return partitioning.parallel();
  }

  int getIndex(ColumnReference column) {
    return getIndex(columns, column);
  }

  List<Integer> getIndexes(List<ColumnReference> selected) {
    return selected.stream().map(this::getIndex).toList();
  }

  /** Replaces the logical columns of {@code expression} with positions in this fragment. */
  Expression resolveExpression(Expression expression) {
    return resolveExpression(expression, columns);
  }

  List<Expression> resolveExpressions(List<? extends Expression> expressions) {
    return expressions.stream().map(this::resolveExpression).toList();
  }

  ColumnReference resolveColumn(ColumnReference column) {
    return new ColumnReference(getIndex(column), column.type());
  }

  List<SortKey> resolveSortKeys(List<SortKey> keys) {
    return keys.stream().map(key -> key.withColumn(resolveColumn(key.column()))).toList();
  }

  /** Returns a fragment with the same columns and partitioning that ends in {@code top}. */
  Fragment withNode(PlanNode top) {
    return new Fragment(top, columns, partitioning);
  }

  /** Returns this fragment's columns that are in {@code required}, in their present order. */
  List<ColumnReference> selectColumns(Collection<ColumnReference> required) {
    return columns.stream().filter(required::contains).toList();
  }

  Fragment retainColumns(Collection<ColumnReference> required) {
    List<ColumnReference> retained = selectColumns(required);
    return projectColumns(retained, retained);
  }

  /** Returns a fragment whose columns are {@code outputs}, with the values {@code expressions}. */
  Fragment projectColumns(List<ColumnReference> outputs, List<? extends Expression> expressions) {
    if (expressions.equals(columns)) {
      return new Fragment(node, outputs, partitioning);
    }
    List<Expression> resolved = resolveExpressions(expressions);
    if (node instanceof PlanNode.Project project
        && resolved.stream().allMatch(ColumnReference.class::isInstance)
        && Set.copyOf(resolved).size() == resolved.size()) {
      List<Expression> merged =
          resolved.stream()
              .map(column -> project.expressions().get(((ColumnReference) column).index()))
              .toList();
      return new Fragment(new PlanNode.Project(project.input(), merged), outputs, partitioning);
    }
    return new Fragment(new PlanNode.Project(node, resolved), outputs, partitioning);
  }

  /** Keeps the columns in {@code required} and adds {@code assignments}. */
  Fragment addColumns(
      Collection<ColumnReference> required, List<Assignment<Expression>> assignments) {
    List<ColumnReference> outputs = new ArrayList<>(selectColumns(required));
    List<Expression> expressions = new ArrayList<>(outputs);
    for (Assignment<Expression> assignment : assignments) {
      outputs.add(assignment.column());
      expressions.add(assignment.value());
    }
    return projectColumns(outputs, expressions);
  }

  static Expression resolveExpression(Expression expression, List<ColumnReference> layout) {
    return replaceColumns(
        expression, column -> new ColumnReference(getIndex(layout, column), column.type()));
  }

  static int getIndex(List<ColumnReference> layout, ColumnReference column) {
    int index = layout.indexOf(column);
    if (index < 0) {
      throw new IllegalStateException("column %s is not among %s".formatted(column, layout));
    }
    return index;
  }
}
