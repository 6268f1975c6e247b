package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.collectColumns;
import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.isCall;
import static io.sluice.plan.Expressions.splitConjuncts;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.plan.catalog.ColumnStatistics;
import io.sluice.plan.catalog.TableMetadata;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Expand;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Scan;
import io.sluice.sql.logical.LogicalPlan.TableFunction;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.ValuesList;
import io.sluice.sql.logical.LogicalPlan.VirtualScan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates row counts from file statistics.
 *
 * <p>Parquet footers give only upper bounds of distinct counts. A join therefore divides by the
 * smaller bound of its two key columns, which is exact when one of them is a primary key. A filter
 * on the tenant column selects a smaller database of the same shape: it scales key domains too.
 */
public final class CardinalityEstimator {
  private static final double VIRTUAL_TABLE_ROW_COUNT = 100;
  private static final double TABLE_FUNCTION_ROW_COUNT = 20;
  private static final double PART_DISTINCT_COUNT = 100;
  private static final double ITERATION_COUNT = 10;

  /** Exceeds every table, so that no join builds its table from such an input. */
  private static final double ENDLESS_ROW_COUNT = 1e18;

  private static final double MIN_ANTI_JOIN_SELECTIVITY = 0.1;

  /** The share of each table that {@link #assumeLargeTenant} gives a tenant, at least. */
  private static final double LARGE_TENANT_SHARE = 0.05;

  private static final double MAX_TENANT_COUNT = 4096;

  /** A page may have most rows of the mean tenant, but not of those that take the time. */
  private static final double MAX_PAGE_SHARE = 0.02;

  private final CatalogMetadata catalog;
  private final double tenantCount;
  private final List<Value> sampleParameters;
  private final double minTenantShare;
  private final double minScannedRowCount;
  private final SelectivityEstimator selectivities;
  private final Map<ColumnReference, ColumnDomain> domains = new HashMap<>();
  private final IdentityHashMap<LogicalPlan, Estimate> estimates = new IdentityHashMap<>();

  /**
   * @param baseRowCount the row count without filters, which bounds the combinations of any columns
   */
  record Estimate(double rowCount, double baseRowCount) {
    Estimate withRowCount(double rowCount) {
      return new Estimate(Math.max(1, rowCount), baseRowCount);
    }
  }

  /** Creates the estimator of {@code root} and of the plans that rewrites derive from it. */
  public CardinalityEstimator(
      LogicalPlan root, CatalogMetadata catalog, List<Value> sampleParameters) {
    this(catalog, estimateTenantCount(root, catalog), sampleParameters, 0, 0);
  }

  private CardinalityEstimator(
      CatalogMetadata catalog,
      double tenantCount,
      List<Value> sampleParameters,
      double minTenantShare,
      double minScannedRowCount) {
    this.catalog = catalog;
    this.tenantCount = tenantCount;
    this.sampleParameters = sampleParameters;
    this.minTenantShare = minTenantShare;
    this.minScannedRowCount = minScannedRowCount;
    this.selectivities = new SelectivityEstimator(this::getDomain, sampleParameters);
  }

  /**
   * Returns an estimator for which a filter on the tenant selects a large one, not the mean. Its
   * scans return {@code minScannedRowCount} rows if it has as many, whatever range was sampled.
   */
  public CardinalityEstimator assumeLargeTenant(double minScannedRowCount) {
    return new CardinalityEstimator(
        catalog, tenantCount, sampleParameters, LARGE_TENANT_SHARE, minScannedRowCount);
  }

  /** Returns the position of its table's shard key among the columns of {@code scan}, or -1. */
  public int findShardKeyIndex(Scan scan) {
    return catalog.findShardKey(scan.tableName(), scan.columns());
  }

  public double estimateRowCount(LogicalPlan plan) {
    return estimatePlan(plan).rowCount();
  }

  /** Estimates the distinct combinations of {@code keys} among the rows of {@code plan}. */
  public double estimateGroupCount(LogicalPlan plan, List<? extends Expression> keys) {
    return Math.min(estimateRowCount(plan), multiplyDistinctCounts(keys));
  }

  /** Estimates the share of the left rows of {@code join} that its equalities find a match for. */
  public double estimateMatchShare(Join join) {
    return Math.min(
        1, estimateRowCount(join.right()) / getKeyDivisor(join, Equality.listEqualities(join)));
  }

  /** Estimates the share of NULLs in a {@code column} of {@code plan}, before any filter. */
  public double estimateNullFraction(LogicalPlan plan, ColumnReference column) {
    estimatePlan(plan);
    return getDomain(column).nullFraction();
  }

  /** Returns the rows that the scans under {@code plan} read. */
  double estimateScannedRowCount(LogicalPlan plan) {
    return plan instanceof Scan || plan instanceof Filter(Scan _, _)
        ? estimatePlan(plan).baseRowCount()
        : plan.getInputs().stream().mapToDouble(this::estimateScannedRowCount).sum();
  }

  double evaluateSample(Expression operand) {
    return selectivities.evaluateSample(operand);
  }

  double estimateSelectivity(Expression predicate) {
    return selectivities.estimateSelectivity(predicate);
  }

  /** Valid once a plan that defines the columns of {@code expression} has been estimated. */
  ColumnDomain getDomain(Expression expression) {
    if (expression instanceof ColumnReference column) {
      return domains.getOrDefault(column, ColumnDomain.UNKNOWN);
    }
    return ColumnDomain.createWithCount(
        Math.min(
            multiplyDistinctCounts(collectColumns(expression)),
            TimeBuckets.countBuckets(expression, this::getDomain, sampleParameters)));
  }

  Estimate estimatePlan(LogicalPlan plan) {
    Estimate estimate = estimates.get(plan);
    if (estimate == null) {
      plan.getInputs().forEach(this::estimatePlan);
      estimate = computeEstimate(plan);
      estimates.put(plan, estimate);
    }
    return estimate;
  }

  private Estimate computeEstimate(LogicalPlan plan) {
    PlanningBudget.checkDeadline();
    return switch (plan) {
      case Scan scan -> estimateScan(scan);
      case VirtualScan _, LogicalPlan.RecursionScan _ -> createEstimate(VIRTUAL_TABLE_ROW_COUNT);
      case LogicalPlan.Recursion _ when RecursionStreaming.isEndless(plan) ->
          createEstimate(ENDLESS_ROW_COUNT);
      case LogicalPlan.Recursion recursion ->
          createEstimate(
              estimateRowCount(recursion.anchor())
                  + estimateRowCount(recursion.step()) * ITERATION_COUNT);
      case LogicalPlan.SpoolScan scan -> {
        Estimate source = estimatePlan(scan.source());
        for (int index = 0; index < scan.outputs().size(); index++) {
          domains.put(scan.outputs().get(index), getDomain(scan.sourceColumns().get(index)));
        }
        yield source;
      }
      case ValuesList values -> createEstimate(values.rows().size());
      case Filter filter -> estimateFilter(filter);
      case Project project -> {
        project.assignments().forEach(each -> domains.put(each.column(), getDomain(each.value())));
        yield estimatePlan(project.input());
      }
      case Expand expand -> {
        for (int index = 0; index < expand.added().size(); index++) {
          domains.put(expand.added().get(index), getDomain(expand.rows().getFirst().get(index)));
        }
        yield createEstimate(estimateRowCount(expand.input()) * expand.rows().size());
      }
      case TableFunction function ->
          createEstimate(estimateRowCount(function.input()) * TABLE_FUNCTION_ROW_COUNT);
      case Aggregate(LogicalPlan input, List<ColumnReference> keys, _) ->
          new Estimate(
              estimateGroupCount(input, keys),
              Math.min(estimatePlan(input).baseRowCount(), multiplyDistinctCounts(keys)));
      case Limit(LogicalPlan input, _, Constant(Value.Int64(long count), _)) ->
          estimatePlan(input).withRowCount(Math.min(estimateRowCount(input), (double) count));
      case Limit(LogicalPlan input, _, Expression limit)
          when limit != null && evaluateSample(limit) >= 0 ->
          estimatePage(estimatePlan(input), evaluateSample(limit));
      case LogicalPlan.Unary unary -> estimatePlan(unary.input());
      case Union union -> estimateUnion(union);
      case Join join -> estimateJoin(join);
      case DependentJoin _ -> throw new IllegalStateException("plan is not decorrelated");
    };
  }

  private Estimate estimateScan(Scan scan) {
    TableMetadata table = getTable(scan);
    for (int index = 0; index < scan.columns().size(); index++) {
      Column column = scan.columns().get(index);
      if (column.selectsPart()) {
        domains.put(scan.outputs().get(index), ColumnDomain.createWithCount(PART_DISTINCT_COUNT));
        continue;
      }
      ColumnStatistics statistics = table.getStatistics(index);
      domains.put(
          scan.outputs().get(index),
          new ColumnDomain(
              Math.clamp(
                  (double) statistics.distinctCount(),
                  1,
                  index == table.getTenantColumnIndex() ? tenantCount : Double.POSITIVE_INFINITY),
              ColumnDomain.convertToNumber(column.type(), statistics.min()),
              ColumnDomain.convertToNumber(column.type(), statistics.max()),
              statistics.nullFraction()));
    }
    return createEstimate((double) table.getRowCount());
  }

  private Estimate estimateFilter(Filter filter) {
    Estimate input = estimatePlan(filter.input());
    if (filter.input() instanceof Join join && join.type() == JoinType.LEFT) {
      return estimateFilteredOuterJoin(join, filter.predicate());
    }
    if (SubqueryPostponement.findRankBound(filter) instanceof Expression bound
        && evaluateSample(bound) >= 0) {
      return estimatePage(input, evaluateSample(bound));
    }
    double rowCount = input.rowCount() * estimateSelectivity(filter.predicate());
    ColumnTest test = filter.input() instanceof Scan scan ? findTenantTest(scan, filter) : null;
    if (test != null) {
      double meanShare = 1 / getDomain(test.column()).distinctCount();
      double share = Math.max(meanShare, minTenantShare);
      double tenantRowCount = Math.max(1, input.rowCount() * share);
      filter
          .getOutputs()
          .forEach(
              column -> domains.put(column, getDomain(column).limitDistinctCount(tenantRowCount)));
      if (minTenantShare > 0) {
        // The join order is fixed by now, and exchanges are chosen for the sampled time range.
        return createEstimate(tenantRowCount)
            .withRowCount(
                Math.max(
                    rowCount * share / meanShare, Math.min(tenantRowCount, minScannedRowCount)));
      }
      // The plan is cached for other tenants and time ranges. Assuming a share between the sampled
      // one and all rows keeps one narrow request from making a fact table the build input.
      return createEstimate(tenantRowCount).withRowCount(Math.sqrt(rowCount * tenantRowCount));
    }
    return input.withRowCount(rowCount);
  }

  private static Estimate estimatePage(Estimate input, double limit) {
    return input.withRowCount(
        Math.min(
            limit,
            (limit <= SubqueryPostponement.MAX_PAGE_ROW_COUNT ? MAX_PAGE_SHARE : 1)
                * input.rowCount()));
  }

  /** IS NULL of a right column makes a LEFT join an anti join, whatever that column's own NULLs. */
  private Estimate estimateFilteredOuterJoin(Join join, Expression predicate) {
    List<Expression> conjuncts = new ArrayList<>(splitConjuncts(predicate));
    Set<ColumnReference> rightColumns = Plans.getOutputSet(join.right());
    boolean isAnti =
        conjuncts.removeIf(conjunct ->
            isCall(conjunct, FunctionNames.IS_NULL) && Plans.readsOnly(conjunct, rightColumns));
    Estimate input =
        estimatePlan(
            isAnti ? new Join(JoinType.ANTI, join.left(), join.right(), join.condition()) : join);
    return input.withRowCount(
        conjuncts.isEmpty()
            ? input.rowCount()
            : input.rowCount() * estimateSelectivity(combineConjuncts(conjuncts)));
  }

  /** Returns the rows of {@code plan} without its filters, other than that of the tenant. */
  double estimateBaseRowCount(LogicalPlan plan) {
    return estimatePlan(plan).baseRowCount();
  }

  boolean isTenantColumn(Scan scan, ColumnReference column) {
    TableMetadata table = getTable(scan);
    int index = scan.outputs().indexOf(column);
    return index >= 0 && index == table.getTenantColumnIndex();
  }

  private @Nullable ColumnTest findTenantTest(Scan scan, Filter filter) {
    for (Expression conjunct : splitConjuncts(filter.predicate())) {
      ColumnTest test = ColumnTest.matchConjunct(conjunct);
      if (test != null
          && isCall(conjunct, FunctionNames.EQUAL)
          && isTenantColumn(scan, test.column())) {
        return test;
      }
    }
    return null;
  }

  private Estimate estimateUnion(Union union) {
    for (int index = 0; index < union.outputs().size(); index++) {
      double distinctCount = 0;
      for (List<ColumnReference> columns : union.inputColumns()) {
        distinctCount = Math.max(distinctCount, getDomain(columns.get(index)).distinctCount());
      }
      domains.put(union.outputs().get(index), ColumnDomain.createWithCount(distinctCount));
    }
    List<Estimate> inputs = union.inputs().stream().map(this::estimatePlan).toList();
    return new Estimate(
        inputs.stream().mapToDouble(Estimate::rowCount).sum(),
        inputs.stream().mapToDouble(Estimate::baseRowCount).sum());
  }

  private Estimate estimateJoin(Join join) {
    Estimate left = estimatePlan(join.left());
    Estimate right = estimatePlan(join.right());
    List<Expression> residual = Equality.listResidualConjuncts(join);
    double pairCount =
        left.rowCount()
            * right.rowCount()
            * estimateSelectivity(combineConjuncts(residual))
            / getKeyDivisor(join, Equality.listEqualities(join));
    Estimate both =
        new Estimate(1, Math.max(pairCount, Math.max(left.baseRowCount(), right.baseRowCount())));
    return switch (join.type()) {
      case INNER -> both.withRowCount(pairCount);
      case LEFT -> both.withRowCount(Math.max(pairCount, left.rowCount()));
      case RIGHT -> both.withRowCount(Math.max(pairCount, right.rowCount()));
      case FULL -> both.withRowCount(Math.max(pairCount, left.rowCount() + right.rowCount()));
      case MARK, SINGLE -> left;
      case SEMI -> left.withRowCount(Math.min(pairCount, left.rowCount()));
      case RIGHT_SEMI -> right.withRowCount(Math.min(pairCount, right.rowCount()));
      case ANTI -> subtractMatches(left, pairCount);
      case RIGHT_ANTI -> subtractMatches(right, pairCount);
    };
  }

  private static Estimate subtractMatches(Estimate input, double pairCount) {
    return input.withRowCount(
        Math.max(input.rowCount() - pairCount, input.rowCount() * MIN_ANTI_JOIN_SELECTIVITY));
  }

  /** Returns the number of key combinations over which the rows of both inputs are spread. */
  private double getKeyDivisor(Join join, List<Equality> equalities) {
    double limit =
        Math.min(
            estimatePlan(join.left()).baseRowCount(), estimatePlan(join.right()).baseRowCount());
    double divisor = 1;
    for (Equality equality : equalities) {
      divisor *=
          Math.min(
              getDomain(equality.left()).distinctCount(),
              getDomain(equality.right()).distinctCount());
    }
    return Math.min(divisor, limit);
  }

  double multiplyDistinctCounts(Collection<? extends Expression> expressions) {
    double product = 1;
    for (Expression expression : expressions) {
      product *= getDomain(expression).distinctCount();
    }
    return product;
  }

  /**
   * Returns one count for all tables. The bound that footers give for text or UUID tenants grows
   * with a table's size, so with a count for each, a tenant would have equally many rows in all of
   * them.
   */
  private static double estimateTenantCount(LogicalPlan plan, CatalogMetadata catalog) {
    double count = MAX_TENANT_COUNT;
    if (plan instanceof Scan scan
        && catalog.findTable(scan.tableName()) instanceof TableMetadata table
        && table.getTenantColumnIndex() >= 0
        && table.getRowCount() > 0) {
      count =
          Math.clamp(
              (double) table.getStatistics(table.getTenantColumnIndex()).distinctCount(), 1, count);
    }
    for (LogicalPlan input : plan.getInputs()) {
      count = Math.min(count, estimateTenantCount(input, catalog));
    }
    return count;
  }

  private TableMetadata getTable(Scan scan) {
    return Objects.requireNonNull(catalog.findTable(scan.tableName()));
  }

  private static Estimate createEstimate(double rowCount) {
    return new Estimate(Math.max(1, rowCount), Math.max(1, rowCount));
  }
}
