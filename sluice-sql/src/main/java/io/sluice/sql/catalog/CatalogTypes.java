package io.sluice.sql.catalog;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.BoundQuery;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the result columns that PostgreSQL types as {@code "char"} or {@code oid[]}. The engine
 * computes them as text and bigint[], but drivers decode their own catalog queries by these types.
 */
public final class CatalogTypes {
  private final Map<Expression, PostgresType> types = new HashMap<>();

  private CatalogTypes() {}

  public static List<Column> describeOutputs(BoundQuery query) {
    CatalogTypes tracer = new CatalogTypes();
    tracer.tracePlan(query.root());
    List<Column> columns = new ArrayList<>();
    for (Expression output : query.outputs()) {
      PostgresType type = tracer.types.get(output);
      boolean isReported =
          (type == PostgresType.CHAR && output.type().equals(DataType.TEXT))
              || (type == PostgresType.OID
                  && output.type().equals(DataType.createArray(DataType.BIGINT)));
      columns.add(
          new Column(
              query.outputNames().get(columns.size()),
              output.type(),
              null,
              isReported ? type : null));
    }
    return List.copyOf(columns);
  }

  private void tracePlan(LogicalPlan plan) {
    plan.getInputs().forEach(this::tracePlan);
    switch (plan) {
      case LogicalPlan.VirtualScan scan -> {
        for (int index = 0; index < scan.columns().size(); index++) {
          assignType(scan.outputs().get(index), scan.columns().get(index).catalogType());
        }
      }
      case LogicalPlan.Project project ->
          project.assignments().forEach(item -> assignType(item.column(), findType(item.value())));
      case LogicalPlan.Aggregate aggregate ->
          aggregate.calls().stream()
              .filter(call -> call.value().name().equals("array_agg"))
              .forEach(
                  call -> assignType(call.column(), findType(call.value().arguments().getFirst())));
      case LogicalPlan.Recursion recursion -> {
        for (int index = 0; index < recursion.anchorColumns().size(); index++) {
          assignType(
              recursion.outputs().get(index),
              findCommonType(
                  List.of(
                      recursion.anchorColumns().get(index), recursion.stepColumns().get(index))));
        }
      }
      default -> {}
    }
  }

  private void assignType(Expression column, @Nullable PostgresType type) {
    if (type != null) {
      types.put(column, type);
    }
  }

  private @Nullable PostgresType findType(Expression expression) {
    if (expression instanceof Expression.Call call && call.name().equals(FunctionNames.CASE)) {
      Expression nullValue = Expressions.createNull(call.type());
      return findCommonType(
          call.arguments().stream()
              .filter(branch -> branch.type().equals(call.type()) && !branch.equals(nullValue))
              .toList());
    }
    return types.get(expression);
  }

  private @Nullable PostgresType findCommonType(List<Expression> alternatives) {
    Set<@Nullable PostgresType> candidates = new HashSet<>();
    alternatives.forEach(alternative -> candidates.add(findType(alternative)));
    return candidates.size() == 1 ? candidates.iterator().next() : null;
  }
}
