package io.sluice.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.ScanPredicate;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.sql.catalog.VirtualRowWriter;
import io.sluice.sql.catalog.VirtualTables;
import io.sluice.sql.session.BackendSignal;
import io.sluice.sql.session.SessionContext;
import io.sluice.sql.stage.Topology;
import io.sluice.storage.catalog.MemoryCatalog;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementPlannerTest {
  private record Session(
      String user,
      @Nullable String tenant,
      boolean tenantBound,
      ZoneId timeZone,
      int processId,
      Map<String, String> settings)
      implements SessionContext {
    Session(@Nullable String tenant, boolean tenantBound) {
      this("ada", tenant, tenantBound, ZoneOffset.UTC, 42, Map.of("timezone", "UTC"));
    }
  }

  static final SessionContext UNRESTRICTED = new Session(null, false);

  private final MemoryCatalog catalog = new MemoryCatalog("tenant_id");
  private final StatementPlanner<OptimizedQuery> planner =
      new StatementPlanner<>(
          new CatalogSettings(Set.of("countries"), Map.of()), 1 << 20, Function.identity());

  StatementPlannerTest() {
    putTable(
        "events",
        new Column("tenant_id", DataType.BIGINT),
        new Column("event_time", DataType.TIMESTAMP),
        new Column("amount", DataType.createDecimal(10, 2)),
        new Column("name", DataType.TEXT));
    putTable("countries", new Column("name", DataType.TEXT));
    putTable("secrets", new Column("name", DataType.TEXT));
  }

  @Test
  void reusesPlanWithNewLiterals() {
    String sql = "SELECT name FROM events WHERE tenant_id = %d AND name = '%s' ORDER BY 1 LIMIT %d";
    assertThat(planner.findCachedStatement(createRequest(sql.formatted(5, "a", 10), UNRESTRICTED)))
        .isNull();
    OptimizedQuery plan = planStatement(sql.formatted(5, "a", 10), UNRESTRICTED).plan();
    PlannedStatement<OptimizedQuery> hit =
        planner.findCachedStatement(createRequest(sql.formatted(6, "b", 20), UNRESTRICTED));
    assertThat(hit.plan()).isSameAs(plan);
    assertThat(hit.parameters())
        .contains(Value.fromLong(6), Value.fromText("b"), Value.fromLong(20));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT name, amount, event_time FROM events ORDER BY %d",
        "SELECT round(amount, %d) FROM events",
        "SELECT amount::numeric(12, %d) FROM events",
        "SELECT event_time + INTERVAL '%d' DAY FROM events",
        "SELECT amount = '1.%d' FROM events"
      })
  void keepsOnePlanForEachPinnedValue(String sql) {
    OptimizedQuery first = planStatement(sql.formatted(2), UNRESTRICTED).plan();
    assertThat(planStatement(sql.formatted(3), UNRESTRICTED).plan()).isNotSameAs(first);
    assertThat(planStatement(sql.formatted(2), UNRESTRICTED).plan()).isSameAs(first);
  }

  @Test
  void bindsLongListWithNullAsOneArray() {
    String list =
        IntStream.range(0, 10_000).mapToObj(Integer::toString).collect(Collectors.joining(", "));
    List<Value> parameters =
        planStatement(
                "SELECT tenant_id IN (NULL, %s, NULL), 'last' FROM events".formatted(list),
                UNRESTRICTED)
            .parameters();
    assertThat(parameters).hasSize(2).contains(Value.fromText("last"));
    assertThat(ArrayCodec.decodeArray(DataType.BIGINT, (Value.Bytes) parameters.getFirst()))
        .hasSize(10_001)
        .endsWith(Value.fromLong(9_999), Values.NULL);
  }

  @Test
  void countsExactlyWithinOneTenant() {
    String sql = "SELECT approx_count_distinct(name) FROM events WHERE tenant_id %s 5";
    assertThat(
            planStatement(sql.formatted("="), UNRESTRICTED)
                .plan()
                .selectPlan(Topology.SINGLE_INSTANCE)
                .toString())
        .doesNotContain("name=approx_count_distinct, arguments");
    assertThat(
            planStatement(sql.formatted(">"), UNRESTRICTED)
                .plan()
                .selectPlan(Topology.SINGLE_INSTANCE)
                .toString())
        .contains("name=approx_count_distinct, arguments");
  }

  @Test
  void plansAgainAfterSchemaChange() {
    planStatement("SELECT * FROM countries", UNRESTRICTED);
    putTable("countries", new Column("name", DataType.TEXT), new Column("code", DataType.TEXT));
    assertThat(
            planStatement("SELECT * FROM countries", UNRESTRICTED)
                .plan()
                .selectPlan(Topology.SINGLE_INSTANCE)
                .columns())
        .hasSize(2);
  }

  @Test
  void evaluatesSessionValuesForEachExecution() {
    assertThat(
            planStatement(
                    "SELECT now(), current_user, pg_backend_pid(), current_setting('TimeZone')",
                    UNRESTRICTED)
                .parameters())
        .contains(
            Value.fromLong(1234), Value.fromText("ada"), Value.fromLong(42), Value.fromText("UTC"));
  }

  @Test
  void restrictsEveryScanToTenant() {
    String sql =
        "WITH e AS (SELECT * FROM events) SELECT (SELECT count(*) FROM public.events) FROM e a FULL JOIN e b USING (name) WHERE EXISTS (TABLE events)";
    OptimizedQuery unrestricted = planStatement(sql, UNRESTRICTED).plan();
    PlannedStatement<OptimizedQuery> first = planStatement(sql, new Session("7", true));
    PlannedStatement<OptimizedQuery> second = planStatement(sql, new Session("8", true));
    assertThat(second.plan()).isSameAs(first.plan()).isNotSameAs(unrestricted);
    assertThat(second.parameters()).containsExactly(Value.fromLong(8));
    assertThat(second.plan().selectPlan(Topology.createParallel(4, 4)).listScans())
        .hasSize(4)
        .allSatisfy(scan ->
            assertThat(scan.predicates())
                .anyMatch(predicate ->
                    scan.columns().get(predicate.columnIndex()).name().equals("tenant_id")
                        && predicate.comparison() == ScanPredicate.Comparison.EQUAL));
  }

  @Test
  void hidesUnsharedTablesFromBoundUsers() {
    Session bound = new Session("7", true);
    assertThatThrownBy(() -> planStatement("TABLE secrets", new Session("7", false)))
        .hasMessageContaining("--shared-tables");
    planStatement("TABLE countries", bound);
    assertThatThrownBy(() -> planStatement("TABLE secrets", bound))
        .hasMessage("relation \"secrets\" does not exist");
    assertThatThrownBy(() -> planStatement("SELECT 'secrets'::regclass", bound))
        .hasMessage("relation \"secrets\" does not exist");
    List<Integer> rowCounts = new ArrayList<>();
    VirtualRowWriter writer =
        VirtualTables.createWriter(
            "pg_catalog.pg_tables", batch -> rowCounts.add(batch.getRowCount()));
    planner.writeCatalogRows("pg_catalog.pg_tables", createRequest("", bound), writer);
    writer.flushRows();
    assertThat(rowCounts).containsExactly(2);
  }

  @Test
  void infersPlaceholderTypesFromTheOtherOperandsOfASetOperation() {
    StatementTypes types =
        planner.describeStatement(
            "SELECT $1, 1, $3 UNION ALL (SELECT date '2024-01-01', $2, $4 FROM events LIMIT 1)",
            List.of(),
            UNRESTRICTED,
            catalog.getSnapshot());
    assertThat(types.placeholderTypes())
        .containsExactly(DataType.DATE, DataType.INTEGER, DataType.TEXT, DataType.TEXT);
  }

  @Test
  void infersNumericForAPlaceholderThatIsRoundedToDigits() {
    assertThat(
            planner
                .describeStatement(
                    "SELECT round($1, 2)", List.of(), UNRESTRICTED, catalog.getSnapshot())
                .placeholderTypes())
        .containsExactly(DataType.NUMERIC);
  }

  @Test
  void infersPlaceholderTypes() {
    StatementTypes types =
        planner.describeStatement(
            "SELECT $6 AS label, $5 FROM events WHERE tenant_id = ANY ($1) AND event_time > $2 AND name LIKE $3 LIMIT $4",
            List.of(
                DataType.UNKNOWN,
                DataType.UNKNOWN,
                DataType.UNKNOWN,
                DataType.UNKNOWN,
                DataType.DATE),
            UNRESTRICTED,
            catalog.getSnapshot());
    assertThat(types.placeholderTypes())
        .containsExactly(
            DataType.createArray(DataType.BIGINT),
            DataType.TIMESTAMP,
            DataType.TEXT,
            DataType.BIGINT,
            DataType.DATE,
            DataType.TEXT);
    assertThat(types.columns())
        .containsExactly(new Column("label", DataType.TEXT), new Column("?column?", DataType.DATE));
  }

  @Test
  void reportsPositionsInEachStatementsOwnText() {
    assertThat(catchFailure("SELECT '😀', missing FROM events").getPosition()).isEqualTo(13);
    assertThat(catchFailure("SELECT name, count(*) FROM events").getPosition()).isEqualTo(8);
    planStatement("SELECT 1, DATE '2026-01-01'", UNRESTRICTED);
    assertThat(catchFailure("SELECT 1000, DATE 'tomorrow?'").getPosition()).isEqualTo(19);
  }

  @Test
  void scansOnceForEqualReferences() {
    String sql =
        "WITH t AS (SELECT name, sum(amount) AS total FROM events GROUP BY 1) SELECT * FROM t a, t b WHERE ";
    assertThat(
            planStatement(sql + "a.total < b.total", UNRESTRICTED)
                .plan()
                .selectPlan(Topology.createParallel(4, 4))
                .listScans())
        .hasSize(1);
    assertThat(
            planStatement(sql + "a.name = 'x'", UNRESTRICTED)
                .plan()
                .selectPlan(Topology.createParallel(4, 4))
                .listScans())
        .hasSize(2);
  }

  @Test
  void extractsBackendSignals() {
    assertThat(planStatement("SELECT pg_cancel_backend(pg_backend_pid())", UNRESTRICTED).signal())
        .isEqualTo(new BackendSignal(Value.fromLong(42), false, false));
    assertThat(
            planStatement(
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='7'",
                    UNRESTRICTED)
                .signal())
        .isEqualTo(new BackendSignal(Value.fromLong(7), true, true));
    assertThat(
            planStatement("SELECT pg_terminate_backend(pid) FROM pg_stat_activity", UNRESTRICTED)
                .signal())
        .isEqualTo(new BackendSignal(null, true, false));
  }

  @Test
  void refusesExponentialExpansion() {
    StringBuilder with = new StringBuilder("WITH t0 AS (SELECT 1)");
    for (int level = 1; level <= 40; level++) {
      with.append(", t%d AS (SELECT 1 FROM t%2$d a, t%2$d b)".formatted(level, level - 1));
    }
    assertThat(catchFailure(with + " TABLE t40").getSqlState())
        .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    assertThat(
            catchFailure(
                    "SELECT " + "(".repeat(40) + "true" + " BETWEEN false AND true)".repeat(40))
                .getSqlState())
        .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
  }

  private void putTable(String name, Column... columns) {
    catalog.putTable(name, List.of(columns), List.of(), 1);
  }

  private PlannedStatement<OptimizedQuery> planStatement(String sql, SessionContext session) {
    return planner.planStatement(createRequest(sql, session));
  }

  private QueryException catchFailure(String sql) {
    return catchThrowableOfType(QueryException.class, () -> planStatement(sql, UNRESTRICTED));
  }

  private PlanRequest<?> createRequest(String sql, SessionContext session) {
    return new PlanRequest<>(sql, List.of(), List.of(), session, catalog.getSnapshot(), 1234);
  }
}
