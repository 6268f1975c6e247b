package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.collectColumns;
import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.replaceColumns;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.JoinType;
import io.sluice.plan.SortKey;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.ValuesList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Constructors and structural properties of logical plans. */
public final class Plans {
  /** Nested projections can define an exponentially large expression. */
  private static final int MAX_DEFINITION_NODE_COUNT = 500;

  private Plans() {}

  /** Returns the elements of {@code first} followed by those of {@code second}. */
  public static <T> List<T> concatenateLists(
      Collection<? extends T> first, Collection<? extends T> second) {
    List<T> elements = new ArrayList<>(first);
    elements.addAll(second);
    return elements;
  }

  /** Returns {@code keys} followed by {@code columns}, with each column only once. */
  public static List<SortKey> appendAscending(
      List<SortKey> keys, Collection<ColumnReference> columns) {
    Map<ColumnReference, SortKey> order = new LinkedHashMap<>();
    keys.forEach(key -> order.putIfAbsent(key.column(), key));
    columns.forEach(column -> order.computeIfAbsent(column, SortKey::createAscending));
    return List.copyOf(order.values());
  }

  public static Set<ColumnReference> getOutputSet(LogicalPlan plan) {
    Set<ColumnReference> outputs = new HashSet<>();
    plan.collectOutputs(outputs);
    return outputs;
  }

  /** Returns whether {@code expression} reads no column outside {@code columns}. */
  public static boolean readsOnly(Expression expression, Collection<ColumnReference> columns) {
    return columns.containsAll(collectColumns(expression));
  }

  public static boolean readsAny(Expression expression, Collection<ColumnReference> columns) {
    return !Collections.disjoint(collectColumns(expression), columns);
  }

  static LogicalPlan addFilter(LogicalPlan input, Collection<Expression> conjuncts) {
    return conjuncts.isEmpty() ? input : new Filter(input, combineConjuncts(conjuncts));
  }

  static LogicalPlan addProject(LogicalPlan input, List<Assignment<Expression>> assignments) {
    return assignments.isEmpty() ? input : new Project(input, assignments);
  }

  static LogicalPlan addColumn(LogicalPlan input, ColumnReference column, Expression value) {
    return new Project(input, List.of(new Assignment<>(column, value)));
  }

  static LogicalPlan replaceInput(LogicalPlan.Unary plan, LogicalPlan input) {
    return PlanRewriter.mapInputs(plan, _ -> input);
  }

  /** Returns the expressions by column that {@code project} defines. */
  public static Map<ColumnReference, Expression> getDefinitions(Project project) {
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    project.assignments().forEach(each -> definitions.put(each.column(), each.value()));
    return definitions;
  }

  /**
   * Returns the node below the projections at the top of {@code plan}, and defines their columns in
   * terms of its outputs.
   */
  static LogicalPlan collectDefinitions(
      LogicalPlan plan, Map<ColumnReference, Expression> definitions) {
    if (!(plan instanceof Project project)) {
      return plan;
    }
    LogicalPlan source = collectDefinitions(project.input(), definitions);
    for (Assignment<Expression> assignment : project.assignments()) {
      Expression value = substituteColumns(assignment.value(), definitions);
      if (Expressions.countNodes(value) > MAX_DEFINITION_NODE_COUNT) {
        definitions.clear();
        return plan;
      }
      definitions.put(assignment.column(), value);
    }
    return source;
  }

  /** Adds those of {@code columns} that have {@code definitions} to {@code input}. */
  static LogicalPlan defineColumns(
      LogicalPlan input,
      Set<ColumnReference> columns,
      Map<ColumnReference, Expression> definitions) {
    return addProject(
        input,
        columns.stream()
            .filter(definitions::containsKey)
            .map(column -> new Assignment<>(column, substituteColumns(column, definitions)))
            .toList());
  }

  public static Expression substituteColumns(
      Expression expression, Map<ColumnReference, ? extends Expression> replacements) {
    return replaceColumns(
        expression,
        column -> Objects.<Expression>requireNonNullElse(replacements.get(column), column));
  }

  static Set<ColumnReference> collectDefinedColumns(LogicalPlan plan) {
    Set<ColumnReference> columns = new HashSet<>();
    visitNodes(plan, node -> columns.addAll(node.getOutputs()));
    return columns;
  }

  /** Returns the columns that expressions anywhere in {@code plan} read, in a fixed order. */
  static Set<ColumnReference> collectReadColumns(LogicalPlan plan) {
    Set<ColumnReference> columns = new LinkedHashSet<>();
    visitNodes(
        plan, node -> PlanRewriter.visitExpressions(node, each -> collectColumns(each, columns)));
    return columns;
  }

  /**
   * Returns whether the rows of {@code plan} change with the iterations of an enclosing recursion.
   */
  public static boolean dependsOnIteration(LogicalPlan plan) {
    return plan instanceof LogicalPlan.RecursionScan
        || (!(plan instanceof LogicalPlan.Recursion)
            && plan.getInputs().stream().anyMatch(Plans::dependsOnIteration));
  }

  /** Returns whether {@code plan} reads a column of an enclosing query. */
  public static boolean isCorrelated(LogicalPlan plan) {
    return !collectDefinedColumns(plan).containsAll(collectReadColumns(plan));
  }

  /** Charges a copy of {@code expressions} to the planning budget. */
  public static void chargeExpressions(Collection<? extends Expression> expressions) {
    for (Expression expression : expressions) {
      if (expression instanceof Expression.Call call) {
        PlanningBudget.chargeMemory(
            PlanningBudget.NODE_BYTES
                + (long) PlanningBudget.REFERENCE_BYTES * call.arguments().size());
        chargeExpressions(call.arguments());
      }
    }
  }

  static int countNodes(LogicalPlan plan, Class<? extends LogicalPlan> nodeClass) {
    int nodeCount = nodeClass.isInstance(plan) ? 1 : 0;
    for (LogicalPlan input : plan.getInputs()) {
      nodeCount += countNodes(input, nodeClass);
    }
    return nodeCount;
  }

  /** Returns whether a second evaluation of {@code plan} could return other rows. */
  public static boolean isNondeterministic(LogicalPlan plan) {
    return isVolatile(plan) || hasUnorderedLimit(plan);
  }

  /** Returns whether {@code plan} calls a volatile function anywhere. */
  public static boolean isVolatile(LogicalPlan plan) {
    return listExpressions(plan).stream().anyMatch(Expressions::isVolatile);
  }

  /** Returns the expressions of {@code plan} and of its descendants. */
  static List<Expression> listExpressions(LogicalPlan plan) {
    List<Expression> expressions = new ArrayList<>();
    visitNodes(plan, node -> PlanRewriter.visitExpressions(node, expressions::add));
    return expressions;
  }

  /** Returns the expressions of {@code node} itself. */
  static List<Expression> listOwnExpressions(LogicalPlan node) {
    List<Expression> expressions = new ArrayList<>();
    PlanRewriter.visitExpressions(node, expressions::add);
    return expressions;
  }

  static boolean hasUnorderedLimit(LogicalPlan plan) {
    return (plan instanceof Limit limit && !RowOrdering.isProducedInOrder(limit.input()))
        || plan.getInputs().stream().anyMatch(Plans::hasUnorderedLimit);
  }

  public static boolean hasExactlyOneRow(LogicalPlan plan) {
    return switch (plan) {
      case ValuesList values -> values.rows().size() == 1;
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Project project -> hasExactlyOneRow(project.input());
      case Sort sort -> hasExactlyOneRow(sort.input());
      default -> false;
    };
  }

  /** Returns true only if no two rows of {@code plan} agree on all of {@code columns}. */
  static boolean isUniqueOn(LogicalPlan plan, Collection<ColumnReference> columns) {
    return switch (plan) {
      case Aggregate aggregate -> columns.containsAll(aggregate.keys());
      case Project project -> isUniqueOn(project.input(), columns);
      case Filter filter -> isUniqueOn(filter.input(), columns);
      default -> hasExactlyOneRow(plan);
    };
  }

  /**
   * Returns the deepest plan under {@code plan} in which every combination of values of {@code
   * columns} also occurs. It does not descend below a node that {@code isFinal} accepts.
   */
  static LogicalPlan findSource(
      LogicalPlan plan, Collection<ColumnReference> columns, Predicate<LogicalPlan> isFinal) {
    List<LogicalPlan> candidates =
        switch (plan) {
          case LogicalPlan _ when isFinal.test(plan) -> List.of();
          case LogicalPlan.Unary unary -> List.of(unary.input());
          case Join join -> getSidesWithoutNullExtension(join);
          default -> List.of();
        };
    for (LogicalPlan candidate : candidates) {
      if (providesColumns(plan, candidate, columns)) {
        return findSource(candidate, columns, isFinal);
      }
    }
    return plan;
  }

  /**
   * Returns whether {@code input} has these outputs of {@code plan}, without walking a long chain
   * of joins.
   */
  private static boolean providesColumns(
      LogicalPlan plan, LogicalPlan input, Collection<ColumnReference> columns) {
    return switch (plan) {
      case Filter _ -> true;
      case Project project ->
          project.assignments().stream().map(Assignment::column).noneMatch(columns::contains);
      case Join join when input == join.left() ->
          columns.stream().noneMatch(column -> column.equals(join.mark()))
              && Collections.disjoint(columns, join.right().getOutputs());
      default -> input.getOutputs().containsAll(columns);
    };
  }

  /**
   * Lists the inputs and conjuncts of a tree of inner joins. Joins that would grow {@code
   * relations} past {@code maxCount} count as one relation.
   */
  static void flattenJoins(
      LogicalPlan plan, int maxCount, List<LogicalPlan> relations, List<Expression> conditions) {
    if (plan instanceof Join join
        && join.type() == JoinType.INNER
        && relations.size() + 2 <= maxCount) {
      flattenJoins(join.left(), maxCount - 1, relations, conditions);
      flattenJoins(join.right(), maxCount, relations, conditions);
      conditions.addAll(Expressions.splitConjuncts(join.condition()));
    } else {
      relations.add(plan);
    }
  }

  /**
   * Returns the smallest input of a join in {@code plan} that has {@code columns} and is not
   * extended with NULLs, or else {@code plan}.
   *
   * @param includesSubqueries whether a dependent join counts as a join
   */
  public static LogicalPlan findJoinInput(
      LogicalPlan plan, Set<ColumnReference> columns, boolean includesSubqueries) {
    LogicalPlan relation = plan;
    for (LogicalPlan node = plan; node != null; ) {
      boolean isJoin =
          node instanceof Join || (includesSubqueries && node instanceof LogicalPlan.DependentJoin);
      List<LogicalPlan> inputs =
          switch (node) {
            case Join join -> getSidesWithoutNullExtension(join);
            case LogicalPlan.DependentJoin join -> List.of(join.left());
            case Project project when project.assignments().isEmpty() -> List.of();
            case Filter _, Project _ -> node.getInputs();
            default -> List.of();
          };
      node =
          inputs.stream()
              .filter(input -> getOutputSet(input).containsAll(columns))
              .findFirst()
              .orElse(null);
      if (isJoin && node != null) {
        relation = node;
      }
    }
    return relation;
  }

  /** Returns the inputs of {@code join} whose columns it never fills with NULLs. */
  static List<LogicalPlan> getSidesWithoutNullExtension(Join join) {
    return switch (join.type()) {
      case INNER -> List.of(join.left(), join.right());
      case LEFT, SEMI, ANTI, MARK, SINGLE -> List.of(join.left());
      case RIGHT, RIGHT_SEMI, RIGHT_ANTI -> List.of(join.right());
      case FULL -> List.of();
    };
  }

  static void visitNodes(LogicalPlan plan, Consumer<LogicalPlan> visitor) {
    PlanningBudget.checkDeadline();
    visitor.accept(plan);
    plan.getInputs().forEach(input -> visitNodes(input, visitor));
  }

  /** Returns whether {@code plan} has only filters and projections above a scan. */
  public static boolean isFilteredScan(LogicalPlan plan) {
    return plan instanceof LogicalPlan.Scan
        || ((plan instanceof LogicalPlan.Filter || plan instanceof LogicalPlan.Project)
            && isFilteredScan(plan.getInputs().getFirst()));
  }
}
