package io.sluice.execution.join;

import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.reuse.FragmentShapes;
import io.sluice.execution.reuse.JoinTableLookup;
import io.sluice.execution.reuse.ReuseOutcome;
import io.sluice.plan.JoinKey;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.RuntimeFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one execution of a join uses the cache of tables.
 *
 * @param join the plan's join, or the one with its inputs swapped
 * @param cachedTable null if the execution builds the table, and stores it afterwards
 */
record TableCaching(
    JoinFactory join, JoinTableLookup.Entry entry, @Nullable JoinTable cachedTable) {
  /** A table that the query builds anyway costs only memory. */
  private static final int MIN_MISS_COUNT = 2;

  /** Indexing the left rows costs about as much as scanning them this many times. */
  private static final int MIN_SWAPPED_MISS_COUNT = 6;

  /** A table of rows that were not cached yet has no codes, and is slower to probe. */
  private static final int MAX_OTHER_DOMAIN_HIT_COUNT = 15;

  /** Returns null if the execution neither probes a cached table nor stores its own. */
  static @Nullable TableCaching chooseCaching(JoinFactory join, OperatorContext context) {
    JoinTableLookup lookup = context.getQuery().findService(JoinTableLookup.class);
    if (lookup == null) {
      return null;
    }
    if (join.swappedJoin != null
        && chooseCaching(join.swappedJoin, context) instanceof TableCaching swapped) {
      FastPath.SWAPPED_JOINS.recordUse();
      ReuseOutcome.SWAPPED_INPUTS.recordOutcome(context);
      return swapped;
    }
    JoinTableLookup.Entry entry =
        join.tableDefinition == null ? null : lookup.findEntry(join.tableDefinition, context);
    if (entry == null) {
      return null;
    }
    if (!(entry.getTable() instanceof IndexedRows content)) {
      boolean isAdmitted =
          entry.countMiss() >= (join.isSwapped ? MIN_SWAPPED_MISS_COUNT : MIN_MISS_COUNT);
      (isAdmitted ? ReuseOutcome.COMPUTED : ReuseOutcome.TOO_FEW_REQUESTS).recordOutcome(context);
      return isAdmitted ? new TableCaching(join, entry, null) : null;
    }
    JoinTable table =
        JoinTable.tryOpenContent(
            join, context.getInstanceId().localCount() > 1, context.getQuery(), content);
    if (table == null) {
      return null;
    }
    FastPath.JOIN_TABLE_HITS.recordUse();
    ReuseOutcome.HIT.recordOutcome(context);
    return new TableCaching(join, entry, table);
  }

  /**
   * Returns an inner join with its inputs exchanged, or null. The left input must be a scan that
   * cannot fail for a row that the runtime filters would have dropped. The right input must not
   * wait for other instances, because all of those drain their exchanges in one order.
   */
  static PlanNode.@Nullable Join swapInputs(PlanNode.Join node) {
    if (node.type() != JoinType.INNER
        || node.condition() != null
        || !(node.left() instanceof PlanNode.Scan scan)
        || scan.filter() != null
        || !FragmentShapes.readsOnlyScans(node.right())) {
      return null;
    }
    List<Integer> ownFilterIds =
        node.runtimeFilters().stream().map(RuntimeFilter::filterId).toList();
    List<RuntimeFilter> otherFilters =
        scan.runtimeFilters().stream()
            .filter(filter -> !ownFilterIds.contains(filter.filterId()))
            .toList();
    int leftCount = scan.outputColumnCount();
    int rightCount = node.right().getOutputTypes().size();
    return new PlanNode.Join(
        JoinType.INNER,
        node.right(),
        scan.withFilters(null, otherFilters),
        node.keys().stream()
            .map(key -> new JoinKey(key.rightIndex(), key.leftIndex(), key.nullsMatch()))
            .toList(),
        null,
        node.outputIndexes().stream()
            .map(index -> index < leftCount ? index + rightCount : index - leftCount)
            .toList(),
        node.scope(),
        List.of());
  }

  /** Updates the cache from the indexed {@code table}, which no instance uses any more. */
  void updateCache(JoinTable table) {
    if (cachedTable == null) {
      IndexedRows content = table.detachContent();
      if (join.isSwapped && !content.hasUniqueKeys()) {
        // Following chains is slower than scanning their rows.
        entry.rejectVersion();
      } else {
        entry.storeTable(content);
      }
    } else if (table.hasScheduledValueIndex()
        || (table.hasSeenOtherDomain() && entry.countMiss() >= MAX_OTHER_DOMAIN_HIT_COUNT)) {
      // The left keys have another dictionary. A new table shares it, or keeps both indexes.
      entry.removeTable();
    }
  }
}
