package io.sluice.sql;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.ParsingMemory;
import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExplainOptions;
import io.sluice.sql.ast.ParsedQuery;
import io.sluice.sql.binder.BoundStatement;
import io.sluice.sql.binder.ExecutionInputs;
import io.sluice.sql.binder.ParameterSource;
import io.sluice.sql.binder.SignalStatement;
import io.sluice.sql.binder.ViewBinder;
import io.sluice.sql.binder.ViewChange;
import io.sluice.sql.budget.PlanSize;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.cache.DerivedColumnQuota;
import io.sluice.sql.cache.ShapeCache;
import io.sluice.sql.cache.StatementShape;
import io.sluice.sql.catalog.CatalogRows;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.sql.catalog.CatalogTypes;
import io.sluice.sql.catalog.TenantRestriction;
import io.sluice.sql.catalog.View;
import io.sluice.sql.catalog.VirtualRowWriter;
import io.sluice.sql.catalog.VirtualTables;
import io.sluice.sql.catalog.VisibleCatalog;
import io.sluice.sql.logical.BoundQuery;
import io.sluice.sql.optimizer.SubquerySkipping;
import io.sluice.sql.parser.SqlParsing;
import io.sluice.sql.session.SessionContext;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the text of a query or EXPLAIN into a plan and its parameter values. Thread-safe. Every
 * failure is a {@link QueryException}, whose position counts the characters of the text.
 *
 * @param <P> the caller's form of a plan
 */
public final class StatementPlanner<P> {
  private static final int ENTRY_BASE_BYTES = 4096;
  private static final int BYTES_PER_EXPRESSION = 256;

  private static final int MAX_INLINE_TEXT_LENGTH = 32 << 10;
  private static final long MAX_INLINE_PLAN_BYTES = 2 << 20;

  /** Literals can expand. Those that may need more are parsed within a planning budget. */
  private static final long MAX_INLINE_LITERAL_BYTES = 4 << 20;

  /** The literals of a shorter text stay below {@link #MAX_INLINE_LITERAL_BYTES}. */
  private static final int MAX_UNCHECKED_TEXT_LENGTH = 2 << 10;

  /** Descriptions get one part in this many of the cache's capacity. */
  private static final int DESCRIPTION_CAPACITY_DIVISOR = 8;

  private record CachedPlan<P>(
      P plan,
      long planBytes,
      @Nullable ExplainOptions explain,
      @Nullable SignalStatement signal,
      List<ParameterSource> parameterSources,
      int skippableSubqueryCount) {}

  private final Function<OptimizedQuery, P> planCompiler;
  private final CatalogSettings catalogSettings;
  private final ShapeCache<CachedPlan<P>> plans;
  private final ShapeCache<StatementTypes> descriptions;
  private final long cacheCapacityBytes;
  private final DerivedColumnQuota derivedColumns;

  /**
   * Creates a planner.
   *
   * @param cacheCapacityBytes the limit on the estimated memory of cached plans and descriptions
   * @param planCompiler derives what the caller keeps for each cached plan
   */
  public StatementPlanner(
      CatalogSettings catalogSettings,
      long cacheCapacityBytes,
      Function<OptimizedQuery, P> planCompiler) {
    this(catalogSettings, cacheCapacityBytes, planCompiler, new DerivedColumnQuota());
  }

  private StatementPlanner(
      CatalogSettings catalogSettings,
      long cacheCapacityBytes,
      Function<OptimizedQuery, P> planCompiler,
      DerivedColumnQuota derivedColumns) {
    this.cacheCapacityBytes = cacheCapacityBytes;
    this.derivedColumns = derivedColumns;
    long descriptionBytes = cacheCapacityBytes / DESCRIPTION_CAPACITY_DIVISOR;
    this.planCompiler = planCompiler;
    this.catalogSettings = catalogSettings;
    this.plans = new ShapeCache<>(cacheCapacityBytes - descriptionBytes);
    this.descriptions = new ShapeCache<>(descriptionBytes);
  }

  public ViewChange describeChange(Map<String, View> views) {
    return new ViewChange(
        catalogSettings,
        new CatalogSettings(catalogSettings.sharedTables(), views, catalogSettings.schemas()));
  }

  /**
   * Returns the planner after {@code change}. A planner's views never change, so no cached plan or
   * description outlives its definitions.
   */
  public StatementPlanner<P> applyChange(ViewChange change) {
    return new StatementPlanner<>(change.next(), cacheCapacityBytes, planCompiler, derivedColumns);
  }

  /**
   * Returns the statement if its plan is cached and it is small enough for a network thread,
   * otherwise null.
   */
  public @Nullable PlannedStatement<P> findCachedStatement(PlanRequest<?> request) {
    if (request.sql().length() > MAX_INLINE_TEXT_LENGTH
        || (request.sql().length() > MAX_UNCHECKED_TEXT_LENGTH
            && ParsingMemory.estimateBytes(DataType.JSONB, request.sql())
                > MAX_INLINE_LITERAL_BYTES)) {
      return null;
    }
    try {
      StatementShape shape = StatementShape.scanShape(request.sql());
      CachedPlan<P> plan = plans.findValue(createPlanKey(shape, request), shape.literals());
      return plan == null || plan.planBytes() > MAX_INLINE_PLAN_BYTES
          ? null
          : instantiatePlan(plan, shape, request);
    } catch (QueryException e) {
      throw SqlParsing.convertErrorPosition(e, request.sql());
    }
  }

  /** Returns the statement, parsing and optimizing it unless its plan is cached. */
  public PlannedStatement<P> planStatement(PlanRequest<?> request) {
    return runCompiler(
        request.sql(),
        shape -> {
          ShapeCache.Key key = createPlanKey(shape, request);
          return instantiatePlan(
              plans.loadValue(key, shape.literals(), () -> compilePlan(shape, request)),
              shape,
              request);
        });
  }

  /**
   * Returns what {@link #describeStatement} has cached if {@code sql} is short enough for a network
   * thread, otherwise null.
   */
  public @Nullable StatementTypes findCachedDescription(
      String sql, List<DataType> declaredTypes, SessionContext session, CatalogMetadata snapshot) {
    if (sql.length() > MAX_INLINE_TEXT_LENGTH) {
      return null;
    }
    try {
      StatementShape shape = StatementShape.scanShape(sql);
      return descriptions.findValue(
          createKey(shape, declaredTypes, session, snapshot, null), shape.literals());
    } catch (QueryException e) {
      throw SqlParsing.convertErrorPosition(e, sql);
    }
  }

  /**
   * Resolves the types of a statement without optimizing it.
   *
   * @param declaredTypes the types of the first placeholders, UNKNOWN for those to infer
   */
  public StatementTypes describeStatement(
      String sql, List<DataType> declaredTypes, SessionContext session, CatalogMetadata snapshot) {
    return runCompiler(
        sql,
        shape ->
            descriptions.loadValue(
                createKey(shape, declaredTypes, session, snapshot, null),
                shape.literals(),
                () ->
                    compileDescription(
                        sql, shape, declaredTypes, createCatalog(session, snapshot))));
  }

  /**
   * Writes the rows of a virtual table that describes the schema or the session. Tables of the
   * cluster's state have no rows here; see {@link VirtualTables}.
   */
  public void writeCatalogRows(
      String qualifiedName, PlanRequest<?> request, VirtualRowWriter writer) {
    CatalogRows rows =
        new CatalogRows(
            createCatalog(request.session(), request.snapshot()),
            request.session(),
            Instant.EPOCH.plus(request.nowMicros(), ChronoUnit.MICROS));
    rows.writeRows(qualifiedName, row -> PlanningBudget.chargeMemory(writer.appendRow(row)));
  }

  private ShapeCache.Variant<CachedPlan<P>> compilePlan(
      StatementShape shape, PlanRequest<?> request) {
    ParsedQuery parsed = SqlParsing.parseQuery(request.sql());
    BoundStatement bound =
        BoundStatement.bindQuery(
            parsed.query(),
            shape.literals(),
            request.placeholderTypes(),
            createCatalog(request.session(), request.snapshot()));
    if (bound.placeholderTypes().size() > request.placeholderValues().size()) {
      throw new QueryException(
          SqlState.UNDEFINED_PARAMETER,
          "there is no parameter $" + bound.placeholderTypes().size());
    }
    if (parsed.explain() != null
        && bound.parameterSources().stream()
            .anyMatch(ParameterSource.SettingChange.class::isInstance)) {
      // Evaluating the parameters would change the setting, which may be the tenant.
      throw QueryException.createUnsupported("EXPLAIN of set_config");
    }
    List<Value> sampleParameters =
        createInputs(shape, request).evaluateParameters(bound.parameterSources());
    OptimizedQuery optimized =
        QueryOptimizer.planQuery(
            request.requiredSubqueries() == null
                ? bound.query()
                : SubquerySkipping.skipSubqueries(bound.query(), request.requiredSubqueries()),
            request.snapshot(),
            sampleParameters,
            new PlannerSettings(
                PlannerSettings.allowsRewrites(request.session()),
                (table, column) ->
                    derivedColumns.tryAdmitColumn(table, column, request.nowMicros())));
    long planBytes = PlanSize.chargePlans(optimized);
    CachedPlan<P> plan =
        new CachedPlan<>(
            planCompiler.apply(optimized),
            planBytes,
            parsed.explain(),
            parsed.explain() == null ? bound.signal() : null,
            bound.parameterSources(),
            SubquerySkipping.countSubqueries(bound.query()));
    return new ShapeCache.Variant<>(
        plan,
        bound.pinnedLiterals().get(),
        planBytes
            + estimateBytes(
                request.sql(),
                bound.parameterSources().size() + bound.pinnedLiterals().get().size()));
  }

  private static ShapeCache.Variant<StatementTypes> compileDescription(
      String sql, StatementShape shape, List<DataType> declaredTypes, VisibleCatalog catalog) {
    ParsedQuery parsed = SqlParsing.parseQuery(sql);
    BoundStatement bound =
        BoundStatement.bindQuery(parsed.query(), shape.literals(), declaredTypes, catalog);
    BoundQuery query = bound.query();
    List<Column> columns =
        PlannedStatement.listResultColumns(
            CatalogTypes.describeOutputs(query), parsed.explain(), bound.signal() != null);
    return new ShapeCache.Variant<>(
        new StatementTypes(bound.placeholderTypes(), columns),
        bound.pinnedLiterals().get(),
        estimateBytes(
            sql,
            columns.size()
                + bound.placeholderTypes().size()
                + bound.pinnedLiterals().get().size()));
  }

  private VisibleCatalog createCatalog(SessionContext session, CatalogMetadata snapshot) {
    return new VisibleCatalog(
        snapshot,
        TenantRestriction.findRestriction(session),
        catalogSettings,
        catalogSettings.resolveSearchPath(session),
        ViewBinder::describeView);
  }

  private PlannedStatement<P> instantiatePlan(
      CachedPlan<P> plan, StatementShape shape, PlanRequest<?> request) {
    List<Value> parameters =
        createInputs(shape, request).evaluateParameters(plan.parameterSources());
    return new PlannedStatement<>(
        plan.plan(),
        plan.planBytes(),
        parameters,
        plan.explain(),
        plan.signal() == null ? null : plan.signal().evaluateSignal(parameters),
        plan.skippableSubqueryCount());
  }

  private static ExecutionInputs createInputs(StatementShape shape, PlanRequest<?> request) {
    return new ExecutionInputs(
        shape.literals(), request.placeholderValues(), request.session(), request.nowMicros());
  }

  private ShapeCache.Key createPlanKey(StatementShape shape, PlanRequest<?> request) {
    return createKey(
        shape,
        request.placeholderTypes(),
        request.session(),
        request.snapshot(),
        request.requiredSubqueries());
  }

  private ShapeCache.Key createKey(
      StatementShape shape,
      List<DataType> placeholderTypes,
      SessionContext session,
      CatalogMetadata snapshot,
      @Nullable Set<Integer> requiredSubqueries) {
    return new ShapeCache.Key(
        shape.key(),
        List.copyOf(placeholderTypes),
        snapshot.getSchemaVersion(),
        TenantRestriction.findRestriction(session),
        catalogSettings.resolveSearchPath(session),
        PlannerSettings.allowsRewrites(session),
        requiredSubqueries);
  }

  private static int estimateBytes(String sql, int expressionCount) {
    return ENTRY_BASE_BYTES
        + Character.BYTES * sql.length()
        + BYTES_PER_EXPRESSION * expressionCount;
  }

  /** Long chains of joins or WITH queries can be deeper than the syntax's nesting limit. */
  private static <T> T runCompiler(String sql, Function<StatementShape, T> compiler) {
    try {
      return compiler.apply(StatementShape.scanShape(sql));
    } catch (RuntimeException e) {
      throw SqlParsing.convertErrorPosition(QueryException.wrapFailure(e), sql);
    } catch (StackOverflowError e) {
      throw new QueryException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded", e);
    }
  }
}
