package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import io.sluice.storage.source.FileSchema;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.RoutingObjectStore;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whichever types the files give a column, each value is read exactly or its scan fails. */
@Tag("slow")
class MixedTypesTest extends CatalogFixture {
  /** A type, an expression for ordinary values from the integer {@code n}, and extreme values. */
  private static final String TYPES =
      """
      BOOLEAN; n > 50; true
      TINYINT; -n; -128
      UTINYINT; n; 255
      SMALLINT; -n; -32768
      USMALLINT; n; 65535
      INTEGER; -n; 2147483647
      UINTEGER; n; 4294967295
      BIGINT; -n; 9007199254740993
      UBIGINT; n; 18446744073709551615
      FLOAT; n; 0.1
      DOUBLE; n; 123456789.25
      DECIMAL(9, 2); n / 4; 9999999.99
      DECIMAL(18, 0); n; 999999999999999999
      DECIMAL(38, 0); n; repeat('9', 38)
      DECIMAL(38, 18); n / 4; 0.123456789012345678
      DECIMAL(38, 30); n; '0.' || repeat('3', 30)
      DATE; DATE '2024-01-01' + n; '294000-12-31'
      TIME; TIME '01:02:03' + to_seconds(n); '23:59:59.999999'
      TIMESTAMP_MS; epoch_ms(n); 'infinity'
      TIMESTAMP_NS; epoch_ms(n); '2262-01-01'
      TIMESTAMP; epoch_ms(n); '290000-01-01'
      TIMESTAMPTZ; epoch_ms(n); '-infinity'
      INTERVAL; to_seconds(n); '5 months 3 days'
      UUID; md5(n::VARCHAR); repeat('f', 32)
      VARCHAR; n; 'not_json'
      JSON; n; 'true'
      BLOB; n::VARCHAR; unhex(repeat('ff', 16))
      """;

  private static final List<String> SHAPES =
      List.of("v", "[v]", "{'x': v}", "{'x': [v]}", "[{'x': v}]", "MAP {'x': v}", "MAP {v: 'x'}");

  private final Random random = new Random(1);
  private final Set<Reading> checkedReadings = new HashSet<>();
  private int convertedCount;
  private int linkCount;

  /** A file with one column for each of {@link #SHAPES}, and their rows if it is read alone. */
  private record Sample(
      Path path, FileSchema schema, List<Column> columns, List<List<String>> expectedRows) {}

  /** The result of a scan depends only on the file and the column's type in the table. */
  private record Reading(Path path, Column column) {}

  @Test
  void readsEveryPairAndTripleOfTypesExactlyOrFails() throws Exception {
    List<Sample> samples = new ArrayList<>();
    for (String line : TYPES.lines().toList()) {
      String[] parts = line.split("; ", -1);
      samples.add(writeSample(samples.size(), parts[0], parts[1]));
      samples.add(writeSample(samples.size(), parts[0], parts[2]));
    }
    Map<FileSchema, List<Sample>> samplesBySchema =
        samples.stream()
            .collect(
                Collectors.groupingBy(Sample::schema, LinkedHashMap::new, Collectors.toList()));
    // A triple with a repeated schema is a pair.
    for (List<Sample> first : samplesBySchema.values()) {
      for (List<Sample> second : samplesBySchema.values()) {
        for (List<Sample> third : samplesBySchema.values()) {
          checkTriple(List.of(first, second, third));
        }
      }
    }
    assertThat(convertedCount).isGreaterThan(1000);
  }

  /** Scans each file for which the schemas of {@code groups} give a new {@link Reading}. */
  private void checkTriple(List<List<Sample>> groups) throws Exception {
    SchemaMerger merger = new SchemaMerger("t");
    groups.forEach(group -> merger.addSchema(group.getFirst().schema(), 1));
    List<Column> columns = merger.buildColumns("tenant_id");
    for (int index = 0; index < groups.size(); index++) {
      for (Sample sample : groups.get(index)) {
        int[] newIndexes =
            IntStream.range(0, SHAPES.size())
                .filter(
                    shape -> checkedReadings.add(new Reading(sample.path(), columns.get(shape))))
                .toArray();
        if (newIndexes.length > 0) {
          List<Sample> table = new ArrayList<>(groups.stream().map(List::getFirst).toList());
          table.set(index, sample);
          checkFile(table, index, newIndexes);
        }
      }
    }
  }

  private void checkFile(List<Sample> table, int fileIndex, int[] columnIndexes) throws Exception {
    List<Path> partitions = new ArrayList<>();
    for (Sample sample : table) {
      partitions.add(
          Files.createDirectory(directory.resolve("t/tenant_id=" + (100_000 + linkCount++))));
      Files.copy(sample.path(), partitions.getLast().resolve("a.parquet"));
    }
    worker = new TestWorker(directory.toString(), 1 << 28);
    CatalogSnapshot snapshot = openCatalog().getSnapshot();
    Sample sample = table.get(fileIndex);
    String partition = partitions.get(fileIndex).getFileName().toString();
    for (int index : columnIndexes) {
      Column column = snapshot.findTable("t").getColumns().get(index);
      try {
        assertThat(scanTable(snapshot, "id", column.name(), partition))
            .as("%s as %s", sample.columns().get(index), column)
            .zipSatisfy(
                sample.expectedRows().get(index),
                (actual, expected) ->
                    assertSameValue(
                        sample.columns().getFirst().type(),
                        extractScalar(actual),
                        extractScalar(expected)));
        convertedCount += sample.columns().contains(column) ? 0 : 1;
      } catch (QueryException failure) {
        assertThat(sample.columns()).doesNotContain(column);
        assertThat(failure.getSqlState())
            .isIn(SqlState.DATATYPE_MISMATCH, SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
        assertThat(failure).hasMessageContainingAll(partition, '"' + column.name() + '"');
      }
    }
    for (Path path : partitions) {
      Files.delete(path.resolve("a.parquet"));
      Files.delete(path);
    }
  }

  private static void assertSameValue(DataType storedType, String actual, String expected) {
    if (actual.equals(expected)) {
      return;
    }
    if (storedType.equals(DataType.REAL)) {
      assertThat(Double.parseDouble(actual)).isEqualTo(Float.parseFloat(expected));
    } else if (storedType.isNumeric()) {
      assertThat(new BigDecimal(actual)).isEqualByComparingTo(expected);
    } else if (storedType.isDateOrTimestamp()) {
      assertThat(actual).matches(Pattern.quote(expected) + "([ T]00:00:00)?(\\+00(:00)?)?");
    } else {
      assertThat(actual)
          .isEqualTo("x" + HexFormat.of().formatHex(expected.getBytes(StandardCharsets.UTF_8)));
    }
  }

  /** Removes the row's id and the syntax of {@link #SHAPES}. */
  private static String extractScalar(String row) {
    return row.replaceAll("^\\d+\\||[\\[\\]{}\"\\\\]", "").replaceAll("^x:|:x$", "");
  }

  private Sample writeSample(int sampleIndex, String type, String expression) throws Exception {
    String selectList =
        IntStream.range(0, SHAPES.size())
            .mapToObj(index -> SHAPES.get(index) + " AS c" + index)
            .collect(Collectors.joining(", "));
    Path path =
        files.writeFile(
            "t/%d.parquet".formatted(sampleIndex),
            "SELECT %s, n AS id FROM (SELECT n, (%s)::%s AS v FROM unnest(%s) t(n))"
                .formatted(
                    selectList,
                    expression,
                    type,
                    random.ints(0, 100).distinct().limit(4).boxed().toList()));
    RoutingObjectStore store = new RoutingObjectStore(directory.toString(), null);
    FileSchema schema =
        FileSchema.summarizeFooter(
            new FooterCache(store, worker.getPool())
                .getFooter(store.listObjects(directory + "/t").getFirst()));
    CatalogSnapshot snapshot = openCatalog().getSnapshot();
    List<List<String>> rows =
        IntStream.range(0, SHAPES.size())
            .mapToObj(index -> scanTable(snapshot, "id", "c" + index))
            .toList();
    return new Sample(
        Files.move(path, directory.resolve(".sample" + sampleIndex)),
        schema,
        snapshot.findTable("t").getColumns(),
        rows);
  }
}
