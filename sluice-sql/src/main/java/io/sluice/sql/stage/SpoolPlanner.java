package io.sluice.sql.stage;

import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * Plans shared subplans. All readers of a spool are planned before its writer, which then stores
 * just the columns that they require.
 */
final class SpoolPlanner {
  private final StagePlanner planner;
  private final Partitioning partitioning;
  private final TreeMap<Integer, Spool> spoolsById = new TreeMap<>();

  private static final class Spool {
    final LogicalPlan source;
    final List<ColumnReference> columns = new ArrayList<>();
    int readerCount;

    Spool(LogicalPlan source) {
      this.source = source;
    }
  }

  /** {@code partitioning} is that of a scan. */
  SpoolPlanner(StagePlanner planner, Partitioning partitioning) {
    this.planner = planner;
    this.partitioning = partitioning;
  }

  Fragment planReader(LogicalPlan.SpoolScan scan, Set<ColumnReference> required) {
    Spool spool = spoolsById.computeIfAbsent(scan.spoolId(), _ -> new Spool(scan.source()));
    spool.readerCount++;
    List<ColumnReference> outputs =
        scan.outputs().stream().filter(required::contains).distinct().toList();
    List<Integer> indexes = new ArrayList<>();
    for (ColumnReference output : outputs) {
      ColumnReference column = scan.sourceColumns().get(scan.outputs().indexOf(output));
      if (!spool.columns.contains(column)) {
        spool.columns.add(column);
      }
      indexes.add(spool.columns.indexOf(column));
    }
    return new Fragment(
        new PlanNode.SpoolRead(scan.spoolId(), indexes, Expressions.getTypes(outputs)),
        outputs,
        partitioning);
  }

  /** Returns {@code result}, preceded in the final stage by the writers of all spools. */
  Fragment addWriters(Fragment result) {
    if (spoolsById.isEmpty()) {
      return result;
    }
    StageList stages = planner.getStages();
    Fragment gathered = stages.gatherRows(result);
    List<PlanNode> inputs = new ArrayList<>(List.of(gathered.node()));
    while (!spoolsById.isEmpty()) {
      int spoolId = spoolsById.lastKey();
      Spool spool = spoolsById.pollLastEntry().getValue();
      Fragment rows =
          planner
              .planInput(spool.source, Set.copyOf(spool.columns))
              .projectColumns(spool.columns, spool.columns);
      if (rows.isParallel() != partitioning.parallel()) {
        rows = stages.partitionRows(rows, List.of());
      }
      PlanNode writer =
          new PlanNode.SpoolWrite(
              rows.node(), spoolId, spool.readerCount, Expressions.getTypes(result.columns()));
      inputs.addFirst(
          stages.gatherRows(new Fragment(writer, result.columns(), partitioning)).node());
    }
    return gathered.withNode(new PlanNode.Union(inputs));
  }
}
