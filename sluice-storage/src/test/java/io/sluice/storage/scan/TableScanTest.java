package io.sluice.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segment.ColumnBuffer;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.source.ColumnConstraint;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableScanTest {
  private static final long LARGE_POOL_BYTES = 1 << 30;
  private static final long SMALL_POOL_BYTES = 8 << 20;

  @TempDir static Path directory;
  private static final Map<String, List<List<Value>>> EXPECTED_ROWS = new HashMap<>();
  private static CatalogSnapshot snapshot;

  @BeforeAll
  static void writeTables() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.executeStatement(
          """
          CREATE TABLE source AS
          SELECT CASE WHEN i % 97 > 0 THEN floor(pow(200, hash(i) % 1000 / 1000))::INTEGER END AS tenant_id,
                 CASE WHEN i % 5000 > 0 THEN TIMESTAMP '2026-01-01' + to_milliseconds(hash(i + 1) % 600000000) END AS event_time,
                 i AS event_id, (hash(i % 700) >> 1)::BIGINT AS user_id,
                 CASE WHEN i % 3 > 0 THEN 'name-' || hash(i + 2) % 12 END AS name,
                 'page-' || hash(i + 3) % 900 AS page, CASE WHEN i % 4 > 0 THEN (i % 300)::INTEGER END AS duration,
                 hash(i + 4) % 1000 / 10 AS score
          FROM range(36000) t(i)\
          """);
      String small = "ROW_GROUP_SIZE 2048";
      String others = "* EXCLUDE (tenant_id)";
      files.writeFile("sorted/a.parquet", "FROM source ORDER BY tenant_id, event_time", small);
      files.writeFile("arrival/a.parquet", "FROM source ORDER BY event_time", small);
      for (int part = 0; part < 12; part++) {
        files.writeFile(
            "strings/%d.parquet".formatted(part),
            "SELECT 'tenant-' || tenant_id AS tenant_id, %s FROM source WHERE event_id %% 12 = %d"
                .formatted(others, part));
      }
      files.writeFile(
          "uuids/a.parquet",
          "SELECT md5(tenant_id::VARCHAR)::UUID AS tenant_id, "
              + others
              + " FROM source ORDER BY 1",
          small);
      files.writeFile(
          "hive",
          "SELECT tenant_id % 9 AS tenant_id, " + others + " FROM source",
          "PARTITION_BY (tenant_id)");
      files.writeFile(
          "shared/a.parquet", "SELECT tenant_id AS owner_id, " + others + " FROM source", small);
      snapshot =
          new TestWorker(directory.toString(), LARGE_POOL_BYTES)
              .getStorage()
              .openCatalog("tenant_id")
              .getSnapshot();
      for (TableSnapshot table : snapshot.listTables()) {
        String relation = "'%s/%s/**/*.parquet'".formatted(directory, table.getName());
        EXPECTED_ROWS.put(table.getName(), files.readRows(relation, table.getColumns()));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sorted", "arrival", "strings", "uuids", "hive", "shared"})
  void returnsExactlyTheMatchingRowsWhetherCachedOrStreamed(String tableName) {
    TableSnapshot table = snapshot.findTable(tableName);
    List<Column> columns = table.getColumns();
    List<List<Value>> allRows = EXPECTED_ROWS.get(tableName);
    List<TestWorker> workers =
        List.of(createWorker(LARGE_POOL_BYTES), createWorker(SMALL_POOL_BYTES));
    Random random = new Random(tableName.hashCode());
    for (int query = 0; query < 30; query++) {
      List<ColumnConstraint> constraints = new ArrayList<>();
      Stream<List<Value>> expected = allRows.stream();
      for (int index = 0; index < columns.size(); index++) {
        int column = index;
        boolean isTenant = column == table.getTenantColumnIndex();
        if (random.nextInt(isTenant ? 3 : 12) < 2) {
          Comparison comparison =
              isTenant && random.nextBoolean()
                  ? Comparison.IN
                  : Comparison.values()[random.nextInt(Comparison.values().length)];
          List<Value> operands =
              random
                  .ints(comparison == Comparison.IN ? 1 + random.nextInt(5) : 1, 0, allRows.size())
                  .mapToObj(row -> allRows.get(row).get(column))
                  .toList();
          DataType type = columns.get(column).type();
          constraints.add(new ColumnConstraint(columns.get(column), comparison, operands));
          expected =
              expected.filter(row -> matchesValue(type, row.get(column), comparison, operands));
        }
      }
      List<List<Split>> assignment = List.of(new ArrayList<>(), new ArrayList<>());
      table
          .selectSplits(constraints)
          .forEach(split -> assignment.get(random.nextInt(2)).add(split));
      List<List<Value>> actual = new ArrayList<>();
      for (int index = 0; index < workers.size(); index++) {
        actual.addAll(workers.get(index).readRows(assignment.get(index), columns, constraints));
        assertThat(workers.get(index).getPool().getQueryBytes()).isZero();
      }
      TestWorker.assertSameRows(actual, expected.toList());
    }
  }

  @Test
  void loadsColumnsOfSegmentSeparatelyInTheSameRowOrder() {
    TableSnapshot table = snapshot.findTable("strings");
    TestWorker worker = createWorker(LARGE_POOL_BYTES);
    for (Column column : table.getColumns()) {
      worker.readRows(table.selectSplits(List.of()), List.of(column), List.of());
    }
    TestWorker.assertSameRows(worker.readTable(table), EXPECTED_ROWS.get("strings"));
  }

  @Test
  void servesEveryTenantFromMemoryAfterRepeatedMisses() {
    TableSnapshot table = snapshot.findTable("sorted");
    TestWorker worker = createWorker(LARGE_POOL_BYTES);
    for (int tenant = 1; tenant <= 4; tenant++) {
      List<ColumnConstraint> constraints = selectTenant(table, tenant);
      worker.readRows(table.selectSplits(constraints), table.getColumns(), constraints);
    }
    worker.runOperations();
    for (int tenant = 1; tenant < 200; tenant++) {
      assertThat(isCached(worker, table, tenant)).as("tenant %d is cached", tenant).isTrue();
    }
  }

  @Test
  void presentsOneDictionaryForTenantAcrossManifestsAndTables() {
    Column key = new Column("user_id", DataType.BIGINT);
    List<Column> columns = List.of(new Column("tenant_id", DataType.INTEGER), key);
    IntFunction<List<Value>> createRow =
        user -> List.of(Value.fromLong(1), Value.fromLong(VectorHasher.hashLong(user)));
    List<List<Value>> userRows = IntStream.range(0, 400).mapToObj(createRow).toList();
    List<List<Value>> eventRows = new Random(1).ints(6000, 0, 300).mapToObj(createRow).toList();
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable("users", columns, userRows, 1000);
    catalog.putTable(
        "events", columns.reversed(), eventRows.stream().map(List::reversed).toList(), 1000);
    TestWorker worker = createWorker(LARGE_POOL_BYTES);
    for (String name : List.of("users", "events", "users")) {
      List<Split> splits = catalog.getSnapshot().findTable(name).selectSplits(List.of());
      List<List<Value>> rows = worker.readRows(splits, columns, List.of());
      TestWorker.assertSameRows(rows, name.equals("users") ? userRows : eventRows);
    }
    Set<Dictionary> dictionaries = new HashSet<>();
    for (TableSnapshot table : catalog.getSnapshot().listTables()) {
      TableScan scan = worker.createScan(table.selectSplits(List.of()), List.of(key), List.of());
      MorselCursor cursor = scan.openCursor(() -> {});
      while (scan.advanceCursor(cursor) == TableScan.Status.HAS_MORSEL) {
        dictionaries.add(readDictionary(cursor));
      }
    }
    assertThat(dictionaries).singleElement().returns(400, Dictionary::getEntryCount);
  }

  @Test
  void keepsReplacedDictionaryArraysReservedWhileTheyArePinned() {
    Column key = new Column("user_id", DataType.BIGINT);
    List<Column> columns = List.of(new Column("tenant_id", DataType.INTEGER), key);
    List<List<Value>> rows =
        IntStream.range(0, 16_000)
            .mapToObj(index ->
                List.of(Value.fromLong(1), Value.fromLong(VectorHasher.hashLong(index / 20))))
            .toList();
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable("few", columns, rows.subList(0, 4000), 1000);
    catalog.putTable("many", columns, rows, 1000);
    TestWorker worker = createWorker(LARGE_POOL_BYTES);
    List<Split> splits = catalog.getSnapshot().findTable("few").selectSplits(List.of());
    worker.readRows(splits, columns, List.of());
    TableScan scan = worker.createScan(splits, List.of(key), List.of());
    MorselCursor cursor = scan.openCursor(() -> {});
    assertThat(scan.advanceCursor(cursor)).isEqualTo(TableScan.Status.HAS_MORSEL);
    Dictionary dictionary = readDictionary(cursor);
    Runnable unpinAction = dictionary.tryPin();

    worker.readRows(
        catalog.getSnapshot().findTable("many").selectSplits(List.of()), columns, List.of());
    long reservedBytes = worker.getCache().getReservedBytes();
    unpinAction.run();

    assertThat(reservedBytes - worker.getCache().getReservedBytes())
        .isEqualTo(dictionary.getValues().getRetainedBytes());
    assertThat(dictionary.tryPin()).isNull();
  }

  private static Dictionary readDictionary(MorselCursor cursor) {
    RowSelection firstRow = new RowSelection();
    firstRow.resetToRange(0, 1);
    ColumnVector vector =
        cursor.getRun().getColumns()[0].readRows(firstRow, new ColumnBuffer(Layout.INT64));
    return ((DictionaryVector) vector).getDictionary();
  }

  @Test
  void keepsTenantCachedWhileQueriesEvictOtherSegments() {
    TableSnapshot table = snapshot.findTable("sorted");
    TestWorker worker = createWorker(64 << 20);
    List<ColumnConstraint> constraints = selectTenant(table, 1);
    worker.readRows(table.selectSplits(constraints), table.getColumns(), constraints);
    SegmentCache cache = worker.getStorage().getSegmentCache();
    BitSet columns = new BitSet();
    columns.set(0, table.getColumns().size());
    cache
        .getPreloader()
        .addTargets(table.selectSplits(constraints).getFirst().manifests(), columns);
    worker.runOperations();
    long filledBytes = cache.getReservedBytes();
    // Caches leave the pool's reserve free, which is a tenth of it.
    worker
        .getPool()
        .createQueryMemory()
        .createAccount()
        .reserve((64 << 20) / 10 * 9 - filledBytes / 2);
    assertThat(cache.getReservedBytes()).isLessThan(filledBytes);
    assertThat(isCached(worker, table, 1)).isTrue();
  }

  @Test
  void releasesAllMemoryWhenClosedDuringReads() {
    TableSnapshot table = snapshot.findTable("arrival");
    TestWorker worker = createWorker(SMALL_POOL_BYTES);
    TableScan scan =
        worker.createScan(table.selectSplits(List.of()), table.getColumns(), List.of());
    MorselCursor cursor = scan.openCursor(() -> {});
    assertThat(scan.advanceCursor(cursor)).isEqualTo(TableScan.Status.BLOCKED);
    assertThat(worker.runOperations()).as("operations while nothing is consumed").isLessThan(15);
    scan.closeCursor(cursor);
    worker.runOperations();
    assertThat(worker.getPool().getQueryBytes()).isZero();
    worker.getPool().createQueryMemory().createAccount().reserve(SMALL_POOL_BYTES);
    assertThat(worker.getStorage().getSegmentCache().getReservedBytes()).isZero();
  }

  private static TestWorker createWorker(long capacityBytes) {
    return new TestWorker(directory.toString(), capacityBytes);
  }

  private static List<ColumnConstraint> selectTenant(TableSnapshot table, int tenant) {
    Column column = table.getColumns().get(table.getTenantColumnIndex());
    return List.of(new ColumnConstraint(column, Comparison.EQUAL, List.of(Value.fromLong(tenant))));
  }

  private static boolean isCached(TestWorker worker, TableSnapshot table, int tenant) {
    List<ColumnConstraint> constraints = selectTenant(table, tenant);
    List<Split> splits = table.selectSplits(constraints);
    if (splits.isEmpty()) {
      return true;
    }
    TableScan scan = worker.createScan(splits, table.getColumns(), constraints);
    MorselCursor cursor = scan.openCursor(() -> {});
    TableScan.Status status = scan.advanceCursor(cursor);
    scan.closeCursor(cursor);
    return status != TableScan.Status.BLOCKED;
  }

  private static boolean matchesValue(
      DataType type, Value value, Comparison comparison, List<Value> operands) {
    if (comparison == Comparison.IS_NULL || comparison == Comparison.IS_NOT_NULL) {
      return value.isNull() == (comparison == Comparison.IS_NULL);
    }
    return operands.stream()
        .filter(operand -> !operand.isNull() && !value.isNull())
        .mapToInt(operand -> ValueOrder.compareValues(type, value, operand))
        .anyMatch(order ->
            switch (comparison) {
              case NOT_EQUAL -> order != 0;
              case LESS -> order < 0;
              case LESS_OR_EQUAL -> order <= 0;
              case GREATER -> order > 0;
              case GREATER_OR_EQUAL -> order >= 0;
              default -> order == 0;
            });
  }
}
