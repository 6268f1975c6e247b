package io.sluice.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.columnar.text.TextParser;
import io.sluice.plan.ScanPredicate;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.RefreshingCatalog;
import io.sluice.storage.source.ColumnConstraint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A data directory with a node that reads its table {@code t}. */
public abstract class CatalogFixture {
  @TempDir protected Path directory;
  protected DuckDbFiles files;
  protected TestWorker worker;

  @BeforeEach
  void createWorker() throws SQLException {
    files = new DuckDbFiles(directory);
    worker = new TestWorker(directory.toString(), 1 << 28);
  }

  @AfterEach
  void closeDuckDb() throws SQLException {
    files.close();
  }

  protected RefreshingCatalog openCatalog() {
    return worker.getStorage().openCatalog("tenant_id");
  }

  protected List<String> refreshAndScan(RefreshingCatalog catalog, String... items) {
    catalog.refreshSnapshot();
    return scanTable(catalog.getSnapshot(), items);
  }

  /**
   * Returns rows of {@code t} as text, with {@code |} between the values.
   *
   * @param items each a column to return, or a condition {@code column=value}
   */
  protected List<String> scanTable(CatalogSnapshot snapshot, String... items) {
    List<Column> columns = new ArrayList<>();
    List<ColumnConstraint> constraints = new ArrayList<>();
    for (String item : items) {
      String[] parts = item.split("=", 2);
      Column column =
          snapshot.findTable("t").getColumns().stream()
              .filter(each -> each.name().equals(parts[0]))
              .findFirst()
              .orElseThrow();
      if (parts.length == 1) {
        columns.add(column);
      } else {
        constraints.add(
            new ColumnConstraint(
                column,
                ScanPredicate.Comparison.EQUAL,
                List.of(TextParser.parseValue(column.type(), parts[1], ZoneOffset.UTC))));
      }
    }
    int outputCount = columns.size();
    constraints.stream()
        .map(ColumnConstraint::getColumn)
        .filter(column -> !columns.contains(column))
        .forEach(columns::add);
    return worker
        .readRows(snapshot.selectSplits("t", columns, constraints), columns, constraints)
        .stream()
        .map(row ->
            IntStream.range(0, outputCount)
                .mapToObj(index -> formatValue(columns.get(index), row.get(index)))
                .collect(Collectors.joining("|")))
        .sorted()
        .toList();
  }

  protected Path writeText(String relativePath, String text) throws IOException {
    Path path = directory.resolve(relativePath);
    Files.createDirectories(path.getParent());
    return Files.writeString(path, text);
  }

  protected static void assertFailure(
      ThrowingCallable action, SqlState expectedState, String expectedText) {
    assertThatThrownBy(action)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getSqlState()).isEqualTo(expectedState));
  }

  private static String formatValue(Column column, Value value) {
    return value.isNull() ? "" : TextFormatter.formatValue(column.type(), value, ZoneOffset.UTC);
  }
}
