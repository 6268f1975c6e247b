package io.sluice.sql.optimizer;

import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Sort;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Under ORDER BY and a small LIMIT, extracts many members of a JSON document only from the rows
 * whose rank is within the limit. As derived columns, each new path would search all documents
 * again.
 */
final class PathPostponement {
  /**
   * Fewer derived columns load soon enough, and take much less of the cache than their documents.
   */
  private static final int MIN_PATH_COUNT = 8;

  private static final int MAX_LIMIT = 1000;

  private PathPostponement() {}

  static LogicalPlan postponePaths(
      LogicalPlan plan,
      Function<Expression, @Nullable Value> constantReader,
      ColumnAllocator allocator) {
    LogicalPlan node =
        PlanRewriter.mapInputs(plan, input -> postponePaths(input, constantReader, allocator));
    if (!(node
            instanceof
            Limit(Sort(Project project, List<SortKey> keys, _), var offset, Expression limit))
        || limit == null
        || keys.isEmpty()
        || !project.input().getOutputs().containsAll(keys.stream().map(SortKey::column).toList())
        || Plans.isCorrelated(node)
        || Plans.dependsOnIteration(node)) {
      return node;
    }
    List<ColumnReference> documents = listDocuments(project);
    if (documents.isEmpty()
        || !(constantReader.apply(limit) instanceof Value.Int64(long rowCount))
        || rowCount > MAX_LIMIT) {
      return node;
    }
    LogicalPlan input =
        SubqueryPostponement.keepFirstRanks(project.input(), keys, offset, limit, allocator);
    // PathPushdown derives no column from a copy.
    Map<ColumnReference, ColumnReference> copies = new HashMap<>();
    for (ColumnReference document : documents) {
      ColumnReference copy = allocator.allocateColumn(document.type());
      copies.put(document, copy);
      input = Plans.addColumn(input, copy, document);
    }
    return PlanRewriter.replaceNode(
        node,
        project,
        PlanRewriter.mapExpressions(
            Plans.replaceInput(project, input), value -> Plans.substituteColumns(value, copies)));
  }

  /** Returns the scanned documents with many paths. A struct or map stores its members apart. */
  private static List<ColumnReference> listDocuments(Project project) {
    List<Expression> extractions =
        project.assignments().stream()
            .map(Assignment::value)
            .filter(PathPostponement::hasExtraction)
            .toList();
    if (extractions.size() < MIN_PATH_COUNT) {
      return List.of();
    }
    Map<ColumnReference, ScanColumn> sources = ScanColumn.collectColumns(project);
    return project.input().getOutputs().stream()
        .filter(column ->
            sources.get(column) instanceof ScanColumn source
                && source.column().nestedType() == null)
        .filter(column ->
            extractions.stream().filter(value -> Plans.readsAny(value, List.of(column))).count()
                >= MIN_PATH_COUNT)
        .toList();
  }

  private static boolean hasExtraction(Expression expression) {
    return expression instanceof Call call
        && (PathPushdown.isExtraction(call)
            || call.arguments().stream().anyMatch(PathPostponement::hasExtraction));
  }
}
