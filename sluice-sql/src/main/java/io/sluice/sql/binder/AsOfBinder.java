package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.TableNode.Join;
import io.sluice.sql.ast.TableNode.JoinKind;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.AsOfMerge;
import io.sluice.sql.optimizer.Predicates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds an ASOF JOIN, whose result has new columns for those of both inputs. */
record AsOfBinder(Environment environment, FromItem left, FromItem right) {
  FromItem bindJoin(Join join, boolean isLateral) {
    if (isLateral || (join.kind() != JoinKind.INNER && join.kind() != JoinKind.LEFT)) {
      throw BindErrors.createUnsupported("a RIGHT, FULL or LATERAL ASOF JOIN", join.position());
    }
    Expression condition =
        join.condition() instanceof ExpressionNode node
            ? bindCondition(node)
            : compareColumns(join.usingColumns());
    AsOfMerge.Result result =
        new AsOfMerge(left.plan(), right.plan(), environment.context()::allocateColumn)
            .planJoin(condition, join.kind() == JoinKind.LEFT);
    Scope rightScope =
        join.kind() == JoinKind.LEFT
            ? right.scope().withRowKind(Scope.RowKind.NULLABLE_ROW, findWitness(condition))
            : right.scope();
    Scope scope = mergeColumns(left.scope().appendScope(rightScope), join.usingColumns());
    return new FromItem(result.plan(), replaceColumns(scope, result.outputs()));
  }

  private Expression bindCondition(ExpressionNode node) {
    FromItem product =
        new FromItem(
            new LogicalPlan.Join(JoinType.INNER, left.plan(), right.plan(), Expressions.TRUE),
            left.scope().appendScope(right.scope()));
    QueryBlock block = QueryBlock.createBlock(environment, product, Map.of());
    Expression condition = block.createBinder(Clause.OUTER_JOIN).bindCondition(node, "JOIN/ON");
    if (Expressions.collectColumns(condition).stream().anyMatch(block.builder()::isDeferred)) {
      throw BindErrors.createUnsupported(
          "a subquery in the condition of an ASOF JOIN", node.position());
    }
    return condition;
  }

  /** The last column of USING is the inequality, and the others are equalities. */
  private Expression compareColumns(List<String> names) {
    JoinBinder.checkUsingNames(names);
    List<Expression> comparisons = new ArrayList<>();
    for (String name : names) {
      comparisons.add(
          environment
              .context()
              .getTypes()
              .resolveCall(
                  name.equals(names.getLast())
                      ? FunctionNames.GREATER_OR_EQUAL
                      : FunctionNames.EQUAL,
                  JoinBinder.findUsingField(left.scope(), name, "left").column(),
                  JoinBinder.findUsingField(right.scope(), name, "right").column()));
    }
    return Expressions.combineConjuncts(comparisons);
  }

  /** Returns a right column that is NULL only without a match, if the condition shows one. */
  private @Nullable ColumnReference findWitness(Expression condition) {
    return right.plan().getOutputs().stream()
        .filter(column -> Predicates.rejectsNulls(condition, Set.of(column)))
        .findFirst()
        .orElse(null);
  }

  /** Lets the left column of each of {@code names} hide both from unqualified names. */
  private Scope mergeColumns(Scope scope, List<String> names) {
    List<Scope.Field> fields = new ArrayList<>();
    Set<Scope.Field> hiddenFields = new HashSet<>();
    for (String name : names) {
      Scope.Field leftField = JoinBinder.findUsingField(left.scope(), name, "left");
      fields.add(new Scope.Field(null, name, leftField.column(), false));
      hiddenFields.addAll(
          List.of(leftField, JoinBinder.findUsingField(right.scope(), name, "right")));
    }
    for (Scope.Field field : scope.fields()) {
      fields.add(
          new Scope.Field(
              field.tableName(),
              field.name(),
              field.column(),
              field.qualifiedOnly() || hiddenFields.contains(field)));
    }
    return new Scope(fields, scope.tables());
  }

  private static Scope replaceColumns(
      Scope scope, Map<ColumnReference, ColumnReference> replacements) {
    Map<String, Scope.Table> tables = new HashMap<>(scope.tables());
    tables.replaceAll((_, table) ->
        new Scope.Table(table.kind(), replacements.get(table.witness()), table.schemaName()));
    return new Scope(
        scope.fields().stream()
            .map(field ->
                new Scope.Field(
                    field.tableName(),
                    field.name(),
                    replacements.getOrDefault(field.column(), field.column()),
                    field.qualifiedOnly()))
            .toList(),
        tables);
  }
}
