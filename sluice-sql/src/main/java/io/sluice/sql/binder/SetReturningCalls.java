package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The set-returning calls of one query block. Those at the same nesting level advance together. */
final class SetReturningCalls {
  private final BindContext context;
  private final PlanBuilder builder;
  private final Map<Call, ColumnReference> columns = new HashMap<>();
  private final Map<ColumnReference, Call> pendingCalls = new LinkedHashMap<>();

  SetReturningCalls(BindContext context, PlanBuilder builder) {
    this.context = context;
    this.builder = builder;
  }

  ColumnReference addCall(Call call) {
    return columns.computeIfAbsent(
        call,
        _ -> {
          ColumnReference column = context.allocateColumn(call);
          pendingCalls.put(column, call);
          return column;
        });
  }

  boolean readsPendingCall(Expression expression) {
    return !pendingCalls.isEmpty()
        && !Collections.disjoint(builder.collectInputColumns(expression), pendingCalls.keySet());
  }

  /** Adds the nodes for the calls that were added since the last time. */
  void addNodes() {
    while (!pendingCalls.isEmpty()) {
      List<Assignment<Call>> level = new ArrayList<>();
      pendingCalls.forEach((column, call) -> {
        if (!readsPendingCall(call)) {
          level.add(new Assignment<>(column, (Call) builder.prepareExpression(call)));
        }
      });
      level.forEach(assignment -> pendingCalls.remove(assignment.column()));
      builder.addNode(input -> new LogicalPlan.TableFunction(input, level, null));
    }
  }
}
