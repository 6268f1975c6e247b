package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.TableSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reads files from the data directory of Apache's parquet-testing repository, which
 * PARQUET_SAMPLES_DIRECTORY names.
 */
@EnabledIfEnvironmentVariable(named = "PARQUET_SAMPLES_DIRECTORY", matches = ".+")
class ParquetSamplesTest {
  /** The documented rows of the files that DuckDB misreads or refuses. */
  private static final Map<String, String> DOCUMENTED_ROWS =
      Map.of(
          "int96_from_spark",
          """
          (FROM (VALUES ('2024-01-01 20:34:56.123456'), ('2024-01-01 01:00:00'), ('9999-12-31 03:00:00'),
                        ('2024-12-30 23:00:00'), (NULL), ('290000-12-30 23:00:00')) t(a))\
          """,
          "nested_structs.rust.ul_observation_date",
"""
(SELECT {'min': '52951-07-27T10:00:00+00:00', 'max': '52951-07-27T10:00:00+00:00', 'mean': epoch, 'count': 495,
         'sum': epoch, 'variance': epoch} AS ul_observation_date FROM (VALUES ('1970-01-01T00:00:00+00:00')) t(epoch))\
""",
          "map_no_value",
          "(SELECT range(i, i + 3) AS my_map_no_v, my_map_no_v AS my_list, map(my_list, [NULL, NULL, NULL]) AS my_map FROM range(1, 9, 3) t(i))");

  @TempDir Path directory;

  static List<Path> listSamples() throws IOException {
    try (Stream<Path> paths = Files.list(Path.of(System.getenv("PARQUET_SAMPLES_DIRECTORY")))) {
      return paths.filter(path -> path.toString().endsWith(".parquet")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void readsExpectedRows(Path sample) throws Exception {
    Files.copy(sample, Files.createDirectory(directory.resolve("t")).resolve("a.parquet"));
    TestWorker worker = new TestWorker(directory.toString(), 1 << 30);
    TableSnapshot table = worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("t");
    List<List<Value>> actualRows = worker.readTable(table);
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      for (int index = 0; index < table.getColumns().size(); index++) {
        int position = index;
        Column column = table.getColumns().get(index);
        DataType type = column.type();
        String relation = findExpectedRows(sample, column, position);
        List<Value> actual = actualRows.stream().map(row -> row.get(position)).toList();
        if (type.kind() == TypeKind.ARRAY || type.kind() == TypeKind.JSON) {
          assertThat(actual.stream().map(value -> formatJson(type, value)))
              .as(column.name())
              .isEqualTo(
                  readValues(files, "coalesce(to_json(v), 'null')", relation, DataType.TEXT)
                      .stream()
                      .map(text -> text.toText().replaceAll("\\.0\\b", ""))
                      .toList());
        } else {
          String expression =
              switch (type.kind()) {
                case BYTEA -> "'\\x' || hex(v)";
                case REAL, DOUBLE -> "replace(v::VARCHAR, '-nan', 'nan')";
                default -> "v";
              };
          assertThat(formatValues(type, actual))
              .as(column.name())
              .isEqualTo(formatValues(type, readValues(files, expression, relation, type)));
        }
      }
    }
  }

  /** Returns a relation whose column {@code v} has the expected values of {@code column}. */
  private static String findExpectedRows(Path sample, Column column, int position) {
    String name = sample.getFileName().toString().replace(".parquet", "");
    Path csv = sample.resolveSibling(name + "_expect.csv");
    return Files.exists(csv)
        ? "(SELECT #%d AS v FROM read_csv('%s', header = true, all_varchar = true))"
            .formatted(position + 1, csv)
        : "(SELECT \"%s\" AS v FROM %s)"
            .formatted(
                column.name(),
                DOCUMENTED_ROWS.getOrDefault(
                    name + "." + column.name(),
                    DOCUMENTED_ROWS.getOrDefault(name, "'" + sample + "'")));
  }

  private static List<Value> readValues(
      DuckDbFiles files, String expression, String relation, DataType type) throws SQLException {
    return files
        .readRows(
            "(SELECT %s AS v FROM %s)".formatted(expression, relation),
            List.of(new Column("v", type)))
        .stream()
        .map(List::getFirst)
        .toList();
  }

  /** Text forms make all NaNs equal. */
  private static List<String> formatValues(DataType type, List<Value> values) {
    return values.stream()
        .map(
            value -> value.isNull() ? null : TextFormatter.formatValue(type, value, ZoneOffset.UTC))
        .toList();
  }

  private static String formatJson(DataType type, Value value) {
    if (value.isNull()) {
      return "null";
    } else if (type.kind() == TypeKind.ARRAY) {
      return ArrayCodec.decodeArray(type.getElementType(), value).stream()
          .map(element -> formatJson(type.getElementType(), element))
          .collect(Collectors.joining(",", "[", "]"));
    }
    String text = TextFormatter.formatValue(type, value, ZoneOffset.UTC);
    return type.kind() == TypeKind.TEXT ? '"' + text + '"' : text;
  }
}
