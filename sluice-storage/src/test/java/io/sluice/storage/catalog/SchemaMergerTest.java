package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaMergerTest extends CatalogFixture {
  @Test
  void mergesAddedAndWidenedColumns() throws Exception {
    files.writeFile(
        "t/a.parquet", "SELECT 1::INTEGER AS \"Id\", 2.5::DECIMAL(4, 1) AS amount, 3 AS ratio");
    files.writeFile(
        "t/b.parquet",
        "SELECT 'x' AS note, 5000000000 AS \"Id\", 0.125::DECIMAL(30, 3) AS amount, 0.5::DOUBLE AS ratio");
    CatalogSnapshot snapshot = openCatalog().getSnapshot();
    assertThat(snapshot.findTable("t").getColumns())
        .containsExactly(
            new Column("Id", DataType.BIGINT),
            new Column("amount", DataType.createDecimal(30, 3)),
            new Column("ratio", DataType.DOUBLE),
            new Column("note", DataType.TEXT));
    assertThat(scanTable(snapshot, "Id", "amount", "ratio", "note"))
        .containsExactly("1|2.500|3|", "5000000000|0.125|0.5|x");
  }

  @Test
  void failsOnlyScansOfValuesWhoseTypeDoesNotFit() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 9 AS id, 'x' AS code");
    files.writeFile("t/b.parquet", "FROM (VALUES (1, 10), (2, 20)) t(id, code)");
    CatalogSnapshot snapshot = openCatalog().getSnapshot();
    assertThat(scanTable(snapshot, "id")).containsExactly("1", "2", "9");
    assertThat(scanTable(snapshot, "code", "id=2")).containsExactly("20");
    assertFailure(() -> scanTable(snapshot, "code"), SqlState.DATATYPE_MISMATCH, "a.parquet");
    assertFailure(
        () -> scanTable(snapshot, "id", "code=10"), SqlState.DATATYPE_MISMATCH, "a.parquet");
  }

  @Test
  void ignoresTypeOfColumnWithOnlyNulls() throws Exception {
    files.writeFile("t/a.parquet", "SELECT i AS id, NULL::DOUBLE AS note FROM range(2) t(i)");
    files.writeFile("t/b.parquet", "SELECT 2 AS id, 'x' AS note");
    assertThat(refreshAndScan(openCatalog(), "id", "note")).containsExactly("0|", "1|", "2|x");
  }

  @Test
  void ignoresCaseUnlessOneFileHasBothSpellings() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS amount, {'city': 'a'} AS address");
    Path second =
        files.writeFile(
            "t/b.parquet", "SELECT 2 AS \"AMOUNT\", {'City': 'b'} AS address, 3 AS amoun_");
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "amount", "address"))
        .containsExactly("1|{\"city\":\"a\"}", "2|{\"city\":\"b\"}");
    Files.writeString(
        second,
        Files.readString(second, StandardCharsets.ISO_8859_1).replace("amoun_", "amount"),
        StandardCharsets.ISO_8859_1);
    assertThat(refreshAndScan(catalog, "amount", "AMOUNT")).containsExactly("1|", "3|2");
  }

  @Test
  void neverRoundsIntegersToDouble() throws Exception {
    files.writeFile("t/a.parquet", "SELECT i AS id, 0.5::DOUBLE AS amount FROM range(3) t(i)");
    files.writeFile("t/b.parquet", "SELECT 7 AS id, 9007199254740993 AS amount");
    CatalogSnapshot snapshot = openCatalog().getSnapshot();
    assertThat(scanTable(snapshot, "amount", "id=1")).containsExactly("0.5");
    assertFailure(
        () -> scanTable(snapshot, "amount", "id=7"), SqlState.DATATYPE_MISMATCH, "b.parquet");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "%s",
        "[%s]",
        "[[%s]]",
        "{'x': %s}",
        "{'x': [%s]}",
        "[{'x': 0.5::DOUBLE, 'y': {'z': %s}}]",
        "MAP {'key': %s}",
        "MAP {%s: 'value'}"
      })
  void keepsExactValuesReadableBesideOneDouble(String template) throws Exception {
    // The bounds of the decimals fit a double, unlike the value between them.
    for (String values :
        List.of("[0, 1, 9007199254740993]", "[0, 0.123456789012345678, 1]::DECIMAL(38, 18)[]")) {
      String query =
          "SELECT %d AS id, " + template.formatted("n") + " AS item FROM unnest(%s) t(n)";
      files.writeFile("t/a.parquet", query.formatted(1, values));
      List<String> expected = refreshAndScan(openCatalog(), "item");
      Path doubles = files.writeFile("t/b.parquet", query.formatted(2, "[1::DOUBLE]"));
      assertThat(refreshAndScan(openCatalog(), "item", "id=1")).hasSize(3).isEqualTo(expected);
      Files.delete(doubles);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,false", "3,true"})
  void widensOnlyMembersWhoseValuesFitDouble(int doubleRowCount, boolean isDouble)
      throws Exception {
    String query =
        "SELECT {'%s': n, 'ids': [n], 'weights': MAP {'key': n}, %s} AS item FROM (SELECT %s AS n FROM range(%d))";
    files.writeFile(
        "t/a.parquet",
        query.formatted("id", "'ratio': 0.25::DECIMAL(38, 18)", "9007199254740993", 2));
    files.writeFile(
        "t/b.parquet",
        query.formatted("ID", "'ratio': 0.5::DOUBLE, 'note': 'x'", "1::DOUBLE", doubleRowCount));
    NestedType expected = NestedType.createScalar(isDouble ? DataType.DOUBLE : DataType.BIGINT);
    assertThat(
            openCatalog()
                .getSnapshot()
                .findTable("t")
                .getColumns()
                .getFirst()
                .nestedType()
                .fields())
        .isEqualTo(
            Map.of(
                isDouble ? "ID" : "id",
                expected,
                "ids",
                NestedType.createList(expected),
                "weights",
                NestedType.createMap(DataType.TEXT, expected),
                "ratio",
                NestedType.createScalar(DataType.DOUBLE),
                "note",
                NestedType.createScalar(DataType.TEXT)));
  }

  @ParameterizedTest
  @CsvSource({"0, true", "69999, true", "-1, false"})
  void findsLongDecimalOfSmallTableInFirstRefresh(int rowIndex, boolean isExact) throws Exception {
    files.writeFile("t/a.parquet", buildDecimalQuery(70_000, rowIndex));
    files.writeFile("t/b.parquet", "SELECT 1::DOUBLE AS item");
    assertThat(hasExactType(openCatalog())).isEqualTo(isExact);
  }

  @Test
  @Timeout(120)
  void findsLongDecimalBeyondAwaitedRowsInBackground() throws Exception {
    int rowCount = LongDecimalFinder.AWAITED_ROW_COUNT + 500_000;
    files.writeFile("t/a.parquet", buildDecimalQuery(rowCount, rowCount - 1));
    files.writeFile("t/b.parquet", "SELECT 1::DOUBLE AS item");
    files.writeFile("t/c.parquet", buildDecimalQuery(4, -1));
    RefreshingCatalog catalog = openCatalog();
    while (!hasExactType(catalog)) {
      Thread.sleep(20);
    }

    Files.delete(directory.resolve("t/a.parquet"));
    assertThat(hasExactType(catalog)).isFalse();
  }

  private static String buildDecimalQuery(int rowCount, int longValueIndex) {
    return "SELECT if(i = %d, 0.123456789012345678, i %% 2)::DECIMAL(38, 18) AS item FROM range(%d) r(i)"
        .formatted(longValueIndex, rowCount);
  }

  private static boolean hasExactType(RefreshingCatalog catalog) {
    catalog.refreshSnapshot();
    return !catalog.getSnapshot().findTable("t").getColumns().getFirst().type().isFloatingPoint();
  }

  @Test
  void readsFloatingPointTenantsOnlyIfTheyAreExactIntegers() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1200000000000000001 AS tenant_id, 'a' AS owner");
    files.writeFile("t/b.parquet", "SELECT 7::DOUBLE AS tenant_id, 'b' AS owner FROM range(2)");
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "tenant_id"))
        .containsExactly("1200000000000000001", "7", "7");
    files.writeFile("t/c.parquet", "SELECT 1200000000000000002::DOUBLE AS tenant_id, 'c' AS owner");
    assertFailure(
        () -> refreshAndScan(catalog, "owner", "tenant_id=1200000000000000000"),
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "c.parquet");
  }

  @Test
  void givesEqualStructsOfDifferentFilesEqualText() throws Exception {
    files.writeFile("t/a.parquet", "SELECT [{'x': 1, 'y': MAP {1: 'v'}}] AS points");
    files.writeFile(
        "t/b.parquet", "SELECT [{'y': MAP {1.0: 'v'}, 'x': 1.0, 'z': NULL::DATE}] AS points");
    assertThat(refreshAndScan(openCatalog(), "points"))
        .hasSize(2)
        .containsOnly("{\"{\\\"x\\\":1.0,\\\"y\\\":{\\\"1.0\\\":\\\"v\\\"},\\\"z\\\":null}\"}");
  }

  @Test
  void keepsStructMembersWhoseTypesConflict() throws Exception {
    files.writeFile("t/a.parquet", "SELECT {'x': 1} AS point");
    files.writeFile("t/b.parquet", "SELECT {'x': ['a']} AS point");
    assertThat(refreshAndScan(openCatalog(), "point"))
        .containsExactly("{\"x\":1}", "{\"x\":[\"a\"]}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "{'x': 9};{'x': NULL::VARCHAR}",
        "{'x': DATE '2024-01-01'};{'x': NULL::INTEGER}",
        "{'x': {'y': 1}};{'x': NULL::INTEGER}",
        "{'x': [1]};{'x': NULL::VARCHAR}",
        "{'x': 9};{'x': NULL::VARCHAR[]}",
        "{'x': 9};{'x': NULL::STRUCT(unit VARCHAR)}",
        "[1];[]::VARCHAR[]",
        "{'x': NULL::DATE};{'x': NULL::DATE}"
      })
  void keepsTypeOfPartThatAnotherFileDeclaresWithoutValues(String first, String second)
      throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id, %s AS point".formatted(first));
    RefreshingCatalog catalog = openCatalog();
    List<Column> columns = catalog.getSnapshot().findTable("t").getColumns();
    assertThat(columns.getLast().nestedType() + " " + columns.getLast().type())
        .doesNotContain("text");
    files.writeFile("t/b.parquet", "SELECT 2 AS id, %s AS point FROM range(2)".formatted(second));
    assertThat(refreshAndScan(catalog, "point", "id=2"))
        .hasSize(2)
        .containsAnyOf("{\"x\":null}", "{}");
    assertThat(catalog.getSnapshot().findTable("t").getColumns()).isEqualTo(columns);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '|',
      value = {
        "[1];[]::STRUCT(a INTEGER)[];{1};{}",
        "[1];[]::VARCHAR[][];{1};{}",
        "[1];MAP {}::MAP(VARCHAR, VARCHAR);{1};{}",
        "MAP {1: 2};MAP {}::MAP(VARCHAR, VARCHAR);{\"1\":2};{}",
        "MAP {1: 2};[]::VARCHAR[];{\"1\":2};{}",
        "{'x': [1]};{'x': []::DATE[][]};{\"x\":[1]};{\"x\":[]}"
      })
  void fitsEmptyCollectionToAnyOther(
      String filled, String empty, String expectedFilled, String expectedEmpty) throws Exception {
    files.writeFile("t/a.parquet", "SELECT %s AS items".formatted(filled));
    files.writeFile(
        "t/b.parquet", "SELECT if(i < 2, %s, NULL) AS items FROM range(3) t(i)".formatted(empty));
    assertThat(refreshAndScan(openCatalog(), "items"))
        .containsExactlyInAnyOrder(expectedFilled, expectedEmpty, expectedEmpty, "");
  }

  @Test
  void keepsHexadecimalFormOfBinaryMemberWhoseTypesConflict() throws Exception {
    files.writeFile("t/a.parquet", "SELECT {'x': 1} AS point");
    files.writeFile("t/b.parquet", "SELECT {'x': unhex('ff00')} AS point");
    assertThat(refreshAndScan(openCatalog(), "point"))
        .containsExactly("{\"x\":\"\\\\xff00\"}", "{\"x\":1}");
  }

  @Test
  void readsMapWithNestedKeysAsListOfEntries() throws Exception {
    files.writeFile("t/a.parquet", "SELECT {'counts': MAP {{'a': 1}: 2}} AS point");
    assertThat(refreshAndScan(openCatalog(), "point"))
        .containsExactly("{\"counts\":[{\"key\":{\"a\":1},\"value\":2}]}");
  }

  @Test
  void readsFloatingPointTenantsBesideUnsignedOnes() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 18446744073709551615::UBIGINT AS tenant_id");
    files.writeFile("t/b.parquet", "SELECT 7::DOUBLE AS tenant_id");
    RefreshingCatalog catalog = openCatalog();
    assertThat(refreshAndScan(catalog, "tenant_id")).containsExactly("18446744073709551615", "7");
    assertThat(refreshAndScan(catalog, "tenant_id", "tenant_id=7")).containsExactly("7");
  }

  @Test
  void widensInfiniteDates() throws Exception {
    files.writeFile("t/a.parquet", "SELECT unnest(['infinity', '-infinity']::DATE[]) AS day");
    files.writeFile("t/b.parquet", "SELECT TIMESTAMP '2024-01-01' AS day");
    assertThat(refreshAndScan(openCatalog(), "day"))
        .containsExactly("-infinity", "2024-01-01 00:00:00", "infinity");
  }

  @Test
  void derivesTypedColumnsFromPartitionDirectories() throws Exception {
    files.writeFile("t/day=2026-01-02/region=a%2Fb+c/shard=7/0.parquet", "SELECT 1 AS id");
    files.writeFile(
        "t/day=__HIVE_DEFAULT_PARTITION__/region=7/SHARD=-1/0.parquet", "SELECT 2 AS id");
    CatalogSnapshot snapshot = openCatalog().getSnapshot();
    assertThat(snapshot.findTable("t").getColumns().stream().map(Column::type))
        .containsExactly(DataType.INTEGER, DataType.DATE, DataType.TEXT, DataType.BIGINT);
    assertThat(scanTable(snapshot, "id", "day", "region", "shard"))
        .containsExactly("1|2026-01-02|a/b+c|7", "2||7|-1");
  }

  @ParameterizedTest
  @CsvSource({"7,007", "0,-0", "7,+7", "%FE,%FF"})
  void keepsTenantDirectoriesApart(String first, String second) throws Exception {
    files.writeFile("t/tenant_id=" + first + "/a.parquet", "SELECT 1 AS id");
    files.writeFile("t/tenant_id=" + second + "/a.parquet", "SELECT 2 AS id");
    assertThat(refreshAndScan(openCatalog(), "id", "tenant_id=" + second)).containsExactly("2");
  }

  @Test
  void rejectsPartitionValueThatStoredColumnWouldChange() throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id, 7 AS tenant_id");
    files.writeFile("t/tenant_id=007/b.parquet", "SELECT 2 AS id");
    assertFailure(
        () -> refreshAndScan(openCatalog(), "id", "tenant_id=7"),
        SqlState.DATATYPE_MISMATCH,
        "partition value");
  }
}
