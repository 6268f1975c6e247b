package io.sluice.execution.reuse;

import io.sluice.columnar.Value;
import io.sluice.execution.operator.QueryContext;
import io.sluice.plan.PlanNode;
import io.sluice.storage.catalog.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table of a join whose right rows depend only on one scan without a window, so that later
 * queries are likely to need the same table. Immutable.
 */
public final class JoinTableDefinition {
  /** A small table is not split by tenant, even if a query lists one. */
  private static final int MAX_SMALL_ROW_COUNT = 1 << 16;

  private final FragmentDefinition definition;
  private final PlanNode.Scan scan;
  private final int[] parameterIndexes;
  private final boolean readsWholeTable;

  private JoinTableDefinition(
      FragmentDefinition definition, PlanNode.Join node, PlanNode.Scan scan) {
    this.definition = definition;
    this.scan = scan;
    this.parameterIndexes =
        definition.listParametersOutside(Stream.ofNullable(node.condition()).toList());
    this.readsWholeTable =
        node.right() instanceof PlanNode.Scan
            && scan.predicates().isEmpty()
            && scan.filter() == null;
  }

  /** Returns null unless the table of {@code node} can be cached. */
  public static @Nullable JoinTableDefinition findDefinition(PlanNode.Join node) {
    PlanNode source = node.right();
    while (source instanceof PlanNode.Filter || source instanceof PlanNode.Project) {
      source = source.getInputs().getFirst();
    }
    if (!(source instanceof PlanNode.Scan scan)
        || node.keys().isEmpty()
        || node.type().tracksRightMatches()
        || !scan.runtimeFilters().isEmpty()
        || !FragmentShapes.listRangePredicates(scan).isEmpty()) {
      return null;
    }
    FragmentDefinition definition = FragmentDefinition.internDefinition(node);
    return definition.isCacheable() ? new JoinTableDefinition(definition, node, scan) : null;
  }

  PlanNode.Scan getScan() {
    return scan;
  }

  /** Returns whether the scan reads listed tenants, a whole table, or a small one. */
  boolean readsDimension(QueryContext query) {
    List<Split> splits = Fragment.getSplits(query, scan);
    return !splits.isEmpty()
        && (readsWholeTable
            || splits.getFirst().tenant() != null
            || Fragment.estimateRowCount(query, scan) <= MAX_SMALL_ROW_COUNT);
  }

  /** The key has no version of the table, so that each version replaces the previous one. */
  StateKey createKey(QueryContext query) {
    List<Value> parameters = new ArrayList<>(parameterIndexes.length);
    for (int index : parameterIndexes) {
      parameters.add(query.getParameters().get(index));
    }
    var key = new FragmentKey(definition, -1, parameters, query.getFormatSettings(), List.of());
    return new StateKey(key, key.hashCode(), List.of());
  }
}
