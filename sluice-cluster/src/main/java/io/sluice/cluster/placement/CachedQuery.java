package io.sluice.cluster.placement;

import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.execution.scan.ScanConstraints;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.sql.OptimizedQuery;
import io.sluice.sql.cache.StatementTemplate;
import io.sluice.sql.stage.Topology;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.SplitSelector;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.source.ColumnConstraint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the coordinator keeps in the plan cache for one statement shape. Thread-safe. */
public final class CachedQuery {
  /**
   * The history and the tenants' state keep each name, so none is longer than a setting's value.
   */
  private static final int MAX_TENANT_LENGTH = 1024;

  private record TableScan(String tableName, List<Column> columns, ScanConstraints constraints) {}

  private final Map<Topology, PlanVariant> variants = new LinkedHashMap<>();

  private final RowCost rowCost = new RowCost();
  private final CostModel costModel = new CostModel();
  private final List<Column> columns;
  private final List<TableScan> scans;
  private final List<String> virtualTableNames;
  private final double estimatedRowCount;
  private volatile @Nullable StatementTemplate template;

  public CachedQuery(OptimizedQuery query) {
    IdentityHashMap<QueryPlan, PlanVariant> variantsByPlan = new IdentityHashMap<>();
    query
        .plans()
        .forEach((topology, plan) ->
            variants.put(topology, variantsByPlan.computeIfAbsent(plan, PlanVariant::analyzePlan)));
    QueryPlan plan = query.selectPlan(Topology.SINGLE_INSTANCE);
    columns = plan.columns();
    estimatedRowCount = query.estimatedRowCount();
    scans =
        plan.listScans().stream()
            .map(scan ->
                new TableScan(scan.tableName(), scan.columns(), ScanConstraints.compile(scan)))
            .toList();
    virtualTableNames =
        plan.getFinalStage().listNodes(PlanNode.VirtualScan.class).stream()
            .map(PlanNode.VirtualScan::tableName)
            .distinct()
            .toList();
  }

  public PlanVariant getSingleStageVariant() {
    return selectVariant(Topology.SINGLE_INSTANCE);
  }

  public Collection<PlanVariant> getVariants() {
    return variants.values();
  }

  PlanVariant selectVariant(Topology topology) {
    return topology.selectNearest(variants);
  }

  /** Returns the template of {@code sql}, which all texts that use this plan share. */
  public StatementTemplate resolveTemplate(String sql) {
    StatementTemplate resolved = template;
    if (resolved == null) {
      resolved = StatementTemplate.scanTemplate(sql);
      template = resolved;
    }
    return resolved;
  }

  public RowCost getRowCost() {
    return rowCost;
  }

  public CostModel getCostModel() {
    return costModel;
  }

  public List<Column> getColumns() {
    return columns;
  }

  /** Returns the estimated rows of the result. */
  public double getEstimatedRowCount() {
    return estimatedRowCount;
  }

  public List<String> listTableNames() {
    return scans.stream().map(TableScan::tableName).distinct().toList();
  }

  public List<String> getVirtualTableNames() {
    return virtualTableNames;
  }

  /** Selects the splits of {@code snapshot} that one execution reads. */
  public PrunedQuery pruneScans(
      SplitSelector selector,
      CatalogSnapshot snapshot,
      PlacementMap map,
      List<Value> parameters,
      FormatSettings formatSettings) {
    List<List<Split>> splitsByScan = new ArrayList<>(scans.size());
    String tenant = null;
    long rowCount = 0;
    Split largestSplit = null;
    BitSet keyedScanIds = new BitSet();
    for (TableScan scan : scans) {
      TableSnapshot table =
          Objects.requireNonNull(snapshot.findTable(scan.tableName), scan.tableName);
      List<ColumnConstraint> constraints =
          scan.constraints.bindConstraints(parameters, formatSettings);
      if (tenant == null) {
        tenant = findTenant(table, constraints, formatSettings);
      }
      List<Split> splits =
          map.divideSplits(
              selector.selectSplits(snapshot, scan.tableName, scan.columns, constraints),
              snapshot.getShardKeyIndex(scan.tableName));
      keyedScanIds.set(splitsByScan.size(), snapshot.getShardKeyIndex(scan.tableName) >= 0);
      splitsByScan.add(splits);
      for (Split split : splits) {
        rowCount += split.estimatedRowCount();
        if (largestSplit == null || outranksSplit(split, largestSplit)) {
          largestSplit = split;
        }
      }
    }
    return new PrunedQuery(this, splitsByScan, tenant, rowCount, largestSplit, keyedScanIds);
  }

  /**
   * A tenant's split outranks that of a shared table, which any worker can cache, and a shard
   * outranks other splits.
   */
  private static boolean outranksSplit(Split split, Split other) {
    if ((split.tenant() == null) != (other.tenant() == null)) {
      return split.tenant() != null;
    } else if ((split.findShard() == null) != (other.findShard() == null)) {
      return split.findShard() != null;
    }
    return split.estimatedRowCount() > other.estimatedRowCount();
  }

  private static @Nullable String findTenant(
      TableSnapshot table, List<ColumnConstraint> constraints, FormatSettings formatSettings) {
    if (table.getTenantColumnIndex() < 0) {
      return null;
    }
    Column tenantColumn = table.getColumns().get(table.getTenantColumnIndex());
    for (ColumnConstraint constraint : constraints) {
      if (constraint.isEnumeration()
          && constraint.getOperands().getRowCount() == 1
          && constraint.getColumn().name().equals(tenantColumn.name())) {
        String tenant =
            TextFormatter.formatValue(
                tenantColumn.type(),
                constraint.getOperands().getValue(0),
                formatSettings.timeZone());
        return tenant.length() <= MAX_TENANT_LENGTH ? tenant : null;
      }
    }
    return null;
  }
}
