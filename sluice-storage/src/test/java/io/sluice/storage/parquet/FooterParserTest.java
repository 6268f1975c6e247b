package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.LittleEndian;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.RefreshSchedule;
import io.sluice.storage.catalog.RefreshingCatalog;
import io.sluice.storage.source.StatisticsContradiction;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads files whose footers are changed to those of other writers. */
class FooterParserTest extends CatalogFixture {
  /** No refresh waits for the verification of a file of this size. */
  private static final int UNAWAITED_ROW_COUNT = 2_200_000;

  @Test
  void ignoresMinimumAboveMaximum() throws Exception {
    writeFile(
        "FROM range(10) t(id)",
        footer -> {
          Statistics statistics = getStatistics(footer);
          byte[] min = statistics.getMin_value();
          statistics.setMin_value(statistics.getMax_value()).setMax_value(min);
        });
    assertThat(refreshAndScan(openCatalog(), "id", "id=5")).containsExactly("5");
  }

  @Test
  void ignoresNullCountThatContradictsBounds() throws Exception {
    writeFile("FROM range(10) t(id)", footer -> getStatistics(footer).setNull_count(10));
    assertThat(refreshAndScan(openCatalog(), "id", "id=5")).containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'b'", "NULL"})
  void readsTenantThatStatisticsDeclareConstant(String otherTenant) throws Exception {
    writeFile(
        "SELECT if(id = 1, 'a', %s) AS tenant_id, id FROM range(%d) t(id)"
            .formatted(otherTenant, UNAWAITED_ROW_COUNT),
        footer -> getStatistics(footer).setMax_value(new byte[] {'a'}).setNull_count(0));
    RefreshingCatalog catalog = openCatalog();
    reportContradiction(catalog, "id", "tenant_id=a");
    assertThat(refreshAndScan(catalog, "id", "tenant_id=a")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "'id % 3 AS tenant_id, id', tenant_id=2, 3334",
    "'DATE ''2024-03-01'' + (id % 3)::INTEGER AS day, 1 AS tenant_id, id', day=2024-03-03, 3334"
  })
  void verifiesTenantAndTimeBoundsBeforeFirstSnapshot(
      String columns, String condition, int rowCount) throws Exception {
    writeFile(
        "SELECT %s FROM range(10002) t(id)".formatted(columns), FooterParserTest::lowerMaximum);
    assertThat(refreshAndScan(openCatalog(), "id", condition)).hasSize(rowCount);
  }

  @Test
  void verifiesBoundsOfLargeFileInBackground() throws Exception {
    writeFile(
        "SELECT (id = 7)::INTEGER AS tenant_id, id FROM range(%d) t(id)"
            .formatted(UNAWAITED_ROW_COUNT),
        FooterParserTest::lowerMaximum);
    try (RefreshingCatalog catalog = openCatalog()) {
      assertThat(catalog.getSnapshot().findTable("t").getStatistics(0).max().toLong()).isZero();
      catalog.startRefreshing(
          new RefreshSchedule(Duration.ofHours(1), Duration.ofHours(1)), (_, _) -> () -> {});
      long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      while (!catalog.getSnapshot().findTable("t").getStatistics(0).max().isNull()
          && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(20);
        catalog.refreshSnapshot();
      }
      assertThat(refreshAndScan(catalog, "id", "tenant_id=1")).containsExactly("7");
    }
  }

  private static void lowerMaximum(FileMetaData footer) {
    getStatistics(footer).setMax_value(getStatistics(footer).getMin_value());
  }

  /** A modulus of 10 gives dictionary pages, and the others plain pages. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "BIGINT|10|true",
        "BIGINT|1000|true",
        "INTEGER|1000|false",
        "TEXT|10|false",
        "TEXT|1000|true",
        "DECIMAL(30, 0)|1000|false",
        "UBIGINT|1000|true"
      })
  void ignoresBoundsOfWriterAfterContradiction(String type, int modulus, boolean lowersMaximum)
      throws Exception {
    writeFile(
        "SELECT (id %% %d)::%s AS item FROM range(1000) t(id)".formatted(modulus, type),
        footer -> {
          Statistics statistics = getStatistics(footer);
          byte[] bound = lowersMaximum ? statistics.getMin_value() : statistics.getMax_value();
          statistics.setMin_value(bound).setMax_value(bound);
        });
    Files.copy(directory.resolve("t/a.parquet"), directory.resolve("t/b.parquet"));
    RefreshingCatalog catalog = openCatalog();
    reportContradiction(catalog, "item");
    assertThat(refreshAndScan(catalog, "item=5")).hasSize(2000 / modulus);
    assertThat(refreshAndScan(catalog, "item")).hasSize(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void ignoresNullCountsOfWriterAfterContradiction(int nullCount) throws Exception {
    writeFile(
        "SELECT unnest(['a', NULL]) AS item",
        footer -> {
          getStatistics(footer).clear();
          getStatistics(footer).setNull_count(nullCount);
        });
    RefreshingCatalog catalog = openCatalog();
    reportContradiction(catalog, "item");
    assertThat(refreshAndScan(catalog, "item", "item=a")).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 300_000})
  void findsWrongBoundThatExcludesFileFromFirstScan(int rowCount) throws Exception {
    writeFile(
        "SELECT id AS item, id %% 3 AS tenant_id FROM range(%d) t(id)".formatted(rowCount),
        footer -> getStatistics(footer).setMax_value(getStatistics(footer).getMin_value()));
    RefreshingCatalog catalog = openCatalog();
    reportContradiction(catalog, "item=5", "tenant_id=2");
    assertThat(refreshAndScan(catalog, "item", "item=5", "tenant_id=2")).containsExactly("5");
  }

  @Test
  void reportsContradictionToEachCatalogOfOnlyThatTable() throws Exception {
    writeFile(
        "SELECT unnest([1, NULL]) AS item, 7 AS id",
        footer -> getStatistics(footer).setNull_count(0));
    files.writeFile("other/a.parquet", "SELECT 1 AS id");
    reportContradiction(openCatalog(), "item");
    RefreshingCatalog secondCatalog = openCatalog();
    reportContradiction(secondCatalog, "id");
    assertThat(refreshAndScan(secondCatalog, "id")).containsExactly("7", "7");
    assertThat(secondCatalog.getSnapshot().findTable("other").getStatistics(0).max().toLong())
        .isEqualTo(1);
  }

  @Test
  void verifiesColumnsOfNullsAfterContradiction() throws Exception {
    writeFile(
        "SELECT unnest([true, NULL]) AS item, NULL::BOOLEAN AS absent, unnest([1, NULL]) AS id",
        footer -> {
          getStatistics(footer).clear();
          getStatistics(footer).setNull_count(2);
          footer
              .getRow_groups()
              .getFirst()
              .getColumns()
              .getLast()
              .getMeta_data()
              .getStatistics()
              .setNull_count(0);
        });
    files.writeFile("t/b.parquet", "SELECT DATE '2024-03-01' AS item, item AS absent, 3 AS id");
    RefreshingCatalog catalog = openCatalog();
    reportContradiction(catalog, "id");
    assertThat(refreshAndScan(catalog, "absent")).containsExactly("", "", "2024-03-01");
    assertFailure(() -> refreshAndScan(catalog, "item"), SqlState.DATATYPE_MISMATCH, "a.parquet");
  }

  @Test
  void acceptsUnusedDictionaryEntriesOutsideBounds() throws Exception {
    writeFile(
        "SELECT 'm'::ENUM('a', 'm', 'z') AS item FROM range(100)",
        footer ->
            getStatistics(footer).setMin_value(new byte[] {'m'}).setMax_value(new byte[] {'m'}));
    assertThat(refreshAndScan(openCatalog(), "item")).hasSize(100).containsOnly("m");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          parquet-cpp-arrow version 10.0.1       | TEXT           | false | false
          parquet-cpp-arrow version 6.0.2        | TEXT           | false | false
          parquet-cpp-arrow version 10.0.1       | BIGINT         | true  | false
          parquet-cpp-arrow version 11.0.0       | TEXT           | true  | true
          parquet-cpp-arrow version 25.0.0       | DECIMAL(30, 0) | true  | true
          parquet-cpp version 1.5.1-SNAPSHOT     | DECIMAL(30, 0) | false | false
          parquet-mr version 1.8.2 (build 1)     | UBIGINT        | false | false
          parquet-mr version 1.13.1 (build 1)    | UBIGINT        | true  | true
          Polars                                 | DECIMAL(30, 0) | false | false
          Polars                                 | UINTEGER       | false | false
          Polars                                 | BLOB           | false | false
          Polars                                 | TEXT           | false | false
          Polars                                 | BIGINT         | true  | false
          DuckDB                                 | BIGINT         | true  | false
          DuckDB version v9.0.0 (build 1)        | BIGINT         | false | false
          parquet-cpp-arrow version 110.0.0      | BIGINT         | false | false
          unknown-writer version 1.0             | BIGINT         | false | false
          DuckDB version v1.5.1 (build 1)        | TEXT           | true  | true
          fastparquet-python version 2025.12.0   | BIGINT         | true  | true
                                                 | DECIMAL(30, 0) | false | false
          """)
  void usesOnlyReliableStatisticsOfWriter(
      @Nullable String createdBy, String type, boolean hasBounds, boolean hasNullCount)
      throws Exception {
    ColumnChunk chunk =
        parseFirstChunk(
            writeFile(
                "SELECT unnest(['1', '2', NULL])::%s AS item".formatted(type),
                footer -> footer.setCreated_by(createdBy)));
    assertThat(List.of(chunk.min().isNull(), chunk.max().isNull())).containsOnly(!hasBounds);
    assertThat(chunk.nullCount()).isEqualTo(hasNullCount ? 1 : -1);
  }

  @Test
  void ignoresArrowsNullCountOfMember() throws Exception {
    FileMetaData footer =
        writeFile(
            "SELECT unnest([{'member': 'a'}, NULL]) AS item",
            edited ->
                getStatistics(edited.setCreated_by("parquet-cpp-arrow version 25.0.0"))
                    .setNull_count(0));
    assertThat(parseFirstChunk(footer).nullCount()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ignoresStatisticsThatAnotherWriterMayHaveComputed(boolean isAppended) throws Exception {
    FileMetaData footer = writeFile("SELECT unnest([1, NULL]) AS item", _ -> {});
    if (isAppended) {
      footer
          .getRow_groups()
          .getFirst()
          .getColumns()
          .getFirst()
          .getMeta_data()
          .setKey_value_metadata(List.of());
    } else {
      footer.addToKey_value_metadata(new KeyValue("original.created.by").setValue("Polars"));
    }
    ColumnChunk chunk = parseFirstChunk(footer);
    assertThat(List.of(chunk.min().isNull(), chunk.max().isNull())).containsOnly(true);
    assertThat(chunk.nullCount()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Polars", "DuckDB"})
  void ignoresUnreliableNullCountWithoutBounds(String createdBy) throws Exception {
    writeFile(
        "SELECT unnest(['a', NULL]) AS item",
        footer -> {
          getStatistics(footer.setCreated_by(createdBy)).clear();
          getStatistics(footer).setNull_count(2);
        });
    assertThat(refreshAndScan(openCatalog(), "item", "item=a")).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({"1.3.2, 00, false", "1.3.2, 00.5, true", "1.4.1, 00, true"})
  void ignoresBoundsThatDuckDbMayHaveScaledFromSeconds(
      String version, String seconds, boolean hasBounds) throws Exception {
    ColumnChunk chunk =
        parseFirstChunk(
            writeFile(
                "SELECT TIMESTAMP '2024-03-01 12:00:%s' AS time".formatted(seconds),
                footer -> footer.setCreated_by("DuckDB version v" + version)));
    assertThat(chunk.min().isNull()).isEqualTo(!hasBounds);
  }

  @Test
  void ignoresNullCountThatContradictsUnusedBounds() throws Exception {
    writeFile("SELECT 1.5::DOUBLE AS item", footer -> getStatistics(footer).setNull_count(1));
    assertThat(refreshAndScan(openCatalog(), "item", "item=1.5")).containsExactly("1.5");
  }

  @Test
  void keepsTypeBesideNullsWithUnreliableCount() throws Exception {
    writeFile("SELECT NULL::TIMESTAMP AS item", footer -> footer.setCreated_by("Polars"));
    files.writeFile("t/b.parquet", "SELECT DATE '2024-03-01' AS item");
    assertThat(refreshAndScan(openCatalog(), "item")).containsExactly("", "2024-03-01");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BIGINT", "DECIMAL(30, 0)"})
  void keepsExactTypeWithoutBoundsBesideDoubles(String type) throws Exception {
    writeFile(
        "SELECT unnest([2, 9007199254740993])::%s AS item".formatted(type),
        footer -> getStatistics(footer).clear());
    files.writeFile("t/b.parquet", "SELECT 1::DOUBLE AS item");
    assertThat(refreshAndScan(openCatalog(), "item")).containsExactly("1", "2", "9007199254740993");
  }

  @Test
  void keepsExactElementsWithoutBoundsBesideDoubles() throws Exception {
    writeFile(
        "SELECT [9007199254740993] AS items FROM range(2)",
        footer -> getStatistics(footer).clear());
    files.writeFile("t/b.parquet", "SELECT [1::DOUBLE] AS items");
    assertThat(refreshAndScan(openCatalog(), "items")).containsOnly("{1}", "{9007199254740993}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[1]", "[[1]]", "MAP {'key': 1}"})
  void refusesStructsOfNullsWithoutStatisticsAsOtherElements(String otherValue) throws Exception {
    writeFile("SELECT [{'name': NULL::TEXT}] AS items", footer -> getStatistics(footer).clear());
    files.writeFile("t/b.parquet", "SELECT %s AS items FROM range(2)".formatted(otherValue));
    assertFailure(
        () -> refreshAndScan(openCatalog(), "items"), SqlState.DATATYPE_MISMATCH, "a.parquet");
  }

  @Test
  void readsLeastIntegerAsNegativeInfinity() throws Exception {
    writeFile(
        "SELECT (%d)::BIGINT AS time, (%d)::INTEGER AS day, time AS millis"
            .formatted(Long.MIN_VALUE, Integer.MIN_VALUE),
        footer -> {
          footer.getSchema().get(1).setConverted_type(ConvertedType.TIMESTAMP_MICROS);
          footer.getSchema().get(2).setConverted_type(ConvertedType.DATE);
          footer.getSchema().get(3).setConverted_type(ConvertedType.TIMESTAMP_MILLIS);
        });
    for (String name : List.of("time", "day", "millis")) {
      assertThat(refreshAndScan(openCatalog(), name, name + "=-infinity"))
          .containsExactly("-infinity");
    }
  }

  @Test
  void readsLegacyTimestampAsInstant() throws Exception {
    writeFile(
        "SELECT TIMESTAMP '2024-03-01 12:00' AS time",
        footer -> footer.getSchema().get(1).unsetLogicalType());
    assertThat(refreshAndScan(openCatalog(), "time")).containsExactly("2024-03-01 12:00:00+00");
  }

  @Test
  void failsOnlyForWideDecimalsThatDoNotFit() throws Exception {
    writeFile(
        "SELECT 1.25::DECIMAL(38, 2) AS small, repeat('a', 32)::BLOB AS large",
        footer ->
            footer
                .getSchema()
                .subList(1, 3)
                .forEach(element ->
                    element
                        .setConverted_type(ConvertedType.DECIMAL)
                        .setPrecision(76)
                        .setScale(2)
                        .unsetLogicalType()));
    assertThat(refreshAndScan(openCatalog(), "small")).containsExactly("1.25");
    assertFailure(
        () -> refreshAndScan(openCatalog(), "large"),
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "a.parquet");
  }

  @Test
  void readsZstdFrameWithLargeWindow() throws Exception {
    files.writeFile(
        "t/a.parquet",
        "SELECT repeat('x', 10000) || i AS text FROM range(1000) t(i)",
        "COMPRESSION zstd",
        "COMPRESSION_LEVEL 20");
    assertThat(refreshAndScan(openCatalog(), "text"))
        .hasSize(1000)
        .contains("x".repeat(10000) + 999);
  }

  @Test
  void readsVariantColumn() throws Exception {
    files.writeFile("t/a.parquet", "SELECT {'kind': 'click'}::VARIANT AS payload");
    files.writeFile("t/b.parquet", "SELECT 7::VARIANT AS payload");
    assertThat(refreshAndScan(openCatalog(), "payload"))
        .containsExactlyInAnyOrder("{\"kind\": \"click\"}", "7");
  }

  @Test
  void readsUnannotatedVariantOfSpark() throws Exception {
    files.writeFile(
        "t/a.parquet",
        "SELECT {'value': '\\x0C\\x07'::BLOB, 'metadata': '\\x01\\x00\\x00'::BLOB} AS payload",
        "KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '{\"fields\":[{\"name\":\"payload\",\"type\":\"variant\"}]}'}");
    assertThat(refreshAndScan(openCatalog(), "payload")).containsExactly("7");
  }

  @Test
  void refusesOnlyColumnsWithRepeatedName() throws Exception {
    writeFile(
        "SELECT 1 AS id, NULL::INTEGER AS amount, 20 AS other, {'a': 1, 'b': 2} AS pair",
        footer -> {
          footer.getSchema().get(3).setName("amount");
          footer.getSchema().get(6).setName("a");
        });
    assertThat(refreshAndScan(openCatalog(), "id")).containsExactly("1");
    for (String item : List.of("amount", "amount=20", "pair")) {
      assertFailure(
          () -> refreshAndScan(openCatalog(), "id", item),
          SqlState.FEATURE_NOT_SUPPORTED,
          "more than one column with the name");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DATE '1582-10-14'                   | 'org.apache.spark.legacyDateTime': ''  | true
          DATE '1582-10-15'                   | 'org.apache.spark.legacyDateTime': ''  | false
          DATE '0001-01-01'                   | 'org.apache.spark.version': '2.4.8'    | true
          DATE '0001-01-01'                   | 'org.apache.spark.version': '3.0.1'    | false
          DATE '0001-01-01'                   | 'writer.date.proleptic': 'false'       | true
          TIMESTAMPTZ '1899-01-01 00:00:00+00' | 'org.apache.spark.legacyDateTime': ''  | true
          TIMESTAMPTZ '1899-01-01 00:00:00+00' | 'org.apache.spark.legacyDateTime': '', 'org.apache.spark.timeZone': 'UTC' | false
          TIMESTAMP '0001-01-01 00:00:00'      | 'org.apache.spark.legacyDateTime': ''  | false
          """)
  void refusesOnlyValuesThatLegacyCalendarShifts(String literal, String entries, boolean isRefused)
      throws Exception {
    files.writeFile(
        "t/a.parquet", "SELECT %s AS time".formatted(literal), "KV_METADATA {" + entries + "}");
    String text = literal.split("'")[1];
    if (isRefused) {
      assertFailure(
          () -> refreshAndScan(openCatalog(), "time", "time=0001-01-03"),
          SqlState.FEATURE_NOT_SUPPORTED,
          "legacy calendar");
    } else {
      assertThat(refreshAndScan(openCatalog(), "time")).containsExactly(text);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DATE '294001-01-01'", "DATE '4715-01-01 (BC)'", "TIMESTAMP '294001-01-01'"})
  void refusesFiniteTimeOutOfRange(String literal) throws Exception {
    files.writeFile("t/a.parquet", "SELECT 1 AS id, %s AS time".formatted(literal));

    assertThat(refreshAndScan(openCatalog(), "id")).containsExactly("1");
    assertFailure(
        () -> refreshAndScan(openCatalog(), "time"),
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "a.parquet");
  }

  @Test
  void readsInfiniteTimestampsInMilliseconds() throws Exception {
    files.writeFile(
        "t/a.parquet", "SELECT unnest(['infinity', '-infinity']::TIMESTAMP_MS[]) AS time");
    assertThat(refreshAndScan(openCatalog(), "time")).containsExactly("-infinity", "infinity");
  }

  @Test
  void failsOnlyTheFileWhoseDamagedFooterLengthExceedsThePool() throws Exception {
    files.writeFile("t/day=1/a.parquet", "SELECT 1 AS id");
    Path path =
        files.writeFile(
            "t/day=2/a.parquet", "FROM range(600000) t(id)", "COMPRESSION uncompressed");
    byte[] content = Files.readAllBytes(path);
    content[content.length - 6] ^= 0x40;
    Files.write(path, content);
    worker = new TestWorker(directory.toString(), 32 << 20);
    assertThat(refreshAndScan(openCatalog(), "id", "day=1")).containsExactly("1");
    assertFailure(() -> refreshAndScan(openCatalog(), "id"), SqlState.DATA_CORRUPTED, "day=2");
  }

  /** Expects a scan of {@code items} to fail, and handles its error as a coordinator does. */
  private void reportContradiction(RefreshingCatalog catalog, String... items) {
    assertThatThrownBy(() -> refreshAndScan(catalog, items))
        .isInstanceOfSatisfying(
            QueryException.class,
            error -> {
              assertThat(error.getSqlState()).isEqualTo(SqlState.INDEX_CORRUPTED);
              catalog.distrustWriter(StatisticsContradiction.parseError(error));
            });
  }

  private static Statistics getStatistics(FileMetaData footer) {
    return footer.getRow_groups().getFirst().getColumns().getFirst().getMeta_data().getStatistics();
  }

  private static ColumnChunk parseFirstChunk(FileMetaData footer) throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Util.writeFileMetaData(footer, output);
    return FooterParser.parseFooter(output.toByteArray(), Long.MAX_VALUE)
        .rowGroups()
        .getFirst()
        .chunks()[0];
  }

  private FileMetaData writeFile(String query, Consumer<FileMetaData> editor) throws Exception {
    Path path = files.writeFile("t/a.parquet", query);
    byte[] content = Files.readAllBytes(path);
    int trailerStart = content.length - 2 * Integer.BYTES;
    int footerStart = trailerStart - LittleEndian.readInt(content, trailerStart);
    FileMetaData footer =
        Util.readFileMetaData(new ByteArrayInputStream(content, footerStart, content.length));
    editor.accept(footer);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(content, 0, footerStart);
    Util.writeFileMetaData(footer, output);
    ByteBuffer.wrap(content)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(trailerStart, output.size() - footerStart);
    output.write(content, trailerStart, content.length - trailerStart);
    Files.write(path, output.toByteArray());
    return footer;
  }
}
