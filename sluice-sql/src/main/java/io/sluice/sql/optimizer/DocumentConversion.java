package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Expand;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Recursion;
import io.sluice.sql.logical.LogicalPlan.Scan;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.Window;
import io.sluice.sql.logical.LogicalPlan.WithReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Adds the conversion of a table's JSON documents, which are stored as written, to {@code jsonb}.
 * In a bound plan, the scan returns {@code jsonb}, so names, grouping keys and tie-breakers never
 * depend on the stored text. Here the scan returns that text instead, and each expression that
 * reads the document casts it. The results are equal, because the cast is deterministic and returns
 * NULL exactly for NULL, and an outer join replaces the text with NULL where it would replace the
 * document. A node that needs the document as a column gets a projection below it.
 */
final class DocumentConversion {
  private final ColumnAllocator allocator;
  private final CardinalityEstimator estimator;

  /** The stored column of each document that no node has defined yet. Inputs are visited first. */
  private final Map<ColumnReference, ColumnReference> storedByDocument = new LinkedHashMap<>();

  private DocumentConversion(ColumnAllocator allocator, CardinalityEstimator estimator) {
    this.allocator = allocator;
    this.estimator = estimator;
  }

  static LogicalPlan addConversions(
      LogicalPlan root,
      List<ColumnReference> outputs,
      ColumnAllocator allocator,
      CardinalityEstimator estimator) {
    DocumentConversion pass = new DocumentConversion(allocator, estimator);
    return pass.defineDocuments(pass.rewritePlan(root), outputs);
  }

  private LogicalPlan rewritePlan(LogicalPlan plan) {
    if (plan instanceof Scan scan) {
      return readStoredColumns(scan);
    }
    if (plan instanceof Limit limit && limit.input() instanceof Sort sort) {
      LogicalPlan input = keepCandidateRows(rewritePlan(sort.input()), sort, limit);
      return Plans.replaceInput(limit, rewriteNode(Plans.replaceInput(sort, input)));
    }
    return rewriteNode(PlanRewriter.mapInputs(plan, this::rewritePlan));
  }

  private Scan readStoredColumns(Scan scan) {
    List<ColumnReference> outputs = new ArrayList<>(scan.outputs());
    for (int index = 0; index < outputs.size(); index++) {
      DataType storedType = scan.columns().get(index).type();
      if (!outputs.get(index).type().equals(storedType)) {
        ColumnReference stored = allocator.allocateColumn(storedType);
        storedByDocument.put(outputs.set(index, stored), stored);
      }
    }
    return new Scan(scan.tableName(), scan.columns(), outputs);
  }

  /** If documents only break the ties of a short page, converts those of the first ranks alone. */
  private LogicalPlan keepCandidateRows(LogicalPlan input, Sort sort, Limit limit) {
    if (!(limit.limit() instanceof Expression rowCount)
        || sort.keys().isEmpty()
        || sort.tieBreakers().stream().noneMatch(storedByDocument::containsKey)
        || sort.keys().stream().anyMatch(key -> storedByDocument.containsKey(key.column()))
        || Plans.isCorrelated(input)
        || Plans.dependsOnIteration(input)) {
      return input;
    }
    Filter firstRows =
        SubqueryPostponement.keepFirstRanks(
            input, sort.keys(), limit.offset(), rowCount, allocator);
    Expression lastRank = Objects.requireNonNull(SubqueryPostponement.findRankBound(firstRows));
    return estimator.evaluateSample(lastRank) <= SubqueryPostponement.MAX_PAGE_ROW_COUNT
        ? firstRows
        : input;
  }

  /** Rewrites {@code node}, whose inputs are already rewritten. */
  private LogicalPlan rewriteNode(LogicalPlan node) {
    if (storedByDocument.isEmpty()) {
      return node;
    }
    LogicalPlan rewritten =
        switch (node) {
          case Aggregate aggregate ->
              defineReadDocuments(
                  new Aggregate(
                      aggregate.input(),
                      aggregate.keys(),
                      aggregate.calls().stream().map(this::countStoredColumn).toList()));
          case Sort _, Window _, Expand _, Union _, Recursion _ -> defineReadDocuments(node);
          case DependentJoin join when !join.isLateral() ->
              join.withInputs(
                  join.left(),
                  defineDocuments(join.right(), Expressions.collectColumns(join.condition())));
          case WithReference reference ->
              new WithReference(
                  reference.input(),
                  reference.queryId(),
                  reference.isVolatile(),
                  reference.columns().stream()
                      .map(column -> storedByDocument.getOrDefault(column, column))
                      .toList());
          default -> node;
        };
    return PlanRewriter.mapExpressions(rewritten, this::rewriteExpression);
  }

  private Assignment<AggregateCall> countStoredColumn(Assignment<AggregateCall> assignment) {
    AggregateCall call = assignment.value();
    return call.name().equals("count") && !call.distinct()
        ? new Assignment<>(
            assignment.column(),
            call.mapExpressions(operand -> Plans.substituteColumns(operand, storedByDocument)))
        : assignment;
  }

  private LogicalPlan defineReadDocuments(LogicalPlan node) {
    Set<ColumnReference> readColumns = new HashSet<>(node.getOutputs());
    readColumns.removeAll(storedByDocument.keySet());
    ColumnUsage.addReadColumns(node, readColumns);
    return PlanRewriter.mapInputs(node, input -> defineDocuments(input, readColumns));
  }

  /** Projects the documents among {@code columns} whose stored column {@code input} returns. */
  private LogicalPlan defineDocuments(LogicalPlan input, Collection<ColumnReference> columns) {
    List<Assignment<Expression>> conversions = new ArrayList<>();
    Set<ColumnReference> available = Plans.getOutputSet(input);
    storedByDocument.forEach((document, stored) -> {
      if (available.contains(stored) && columns.contains(document)) {
        conversions.add(new Assignment<>(document, rewriteExpression(document)));
      }
    });
    conversions.forEach(conversion -> storedByDocument.remove(conversion.column()));
    return Plans.addProject(input, conversions);
  }

  private Expression rewriteExpression(Expression expression) {
    return switch (expression) {
      case ColumnReference column
          when storedByDocument.get(column) instanceof ColumnReference stored ->
          Expressions.convertType(stored, column.type());
      case Call test when isNullTest(test) && test.getArgument(0) instanceof ColumnReference ->
          Plans.substituteColumns(test, storedByDocument);
      case Call call ->
          new Call(
              call.name(),
              call.arguments().stream().map(this::rewriteExpression).toList(),
              call.type());
      default -> expression;
    };
  }

  private static boolean isNullTest(Call call) {
    return call.name().equals(FunctionNames.IS_NULL)
        || call.name().equals(FunctionNames.IS_NOT_NULL);
  }
}
