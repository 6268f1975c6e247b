package io.sluice.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.result.EndMarker;
import io.sluice.bench.result.ResultBuilder;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class OracleTest {
  private static final String TIED_ROWS =
      "SELECT k, v FROM (VALUES (1, 'b'), (1, 'a'), (2, 'c'), (2, 'd')) t(k, v)";

  @Test
  void usesPostgresDivisionAndNullOrder() throws SQLException {
    assertThat(findDifference("SELECT 7 / 2, 7.0 / 2", true, "3,3.5000000000000000")).isNull();
    assertThat(
            findDifference(
                "SELECT k FROM (VALUES (1), (NULL)) t(k) ORDER BY k DESC", true, "NULL", "1"))
        .isNull();
  }

  @Test
  void toleratesRoundingErrorsInDoublesOnly() throws SQLException {
    assertThat(findDifference("SELECT 1::DOUBLE", true, "1.0000000001")).isNull();
    assertThat(findDifference("SELECT 1::DOUBLE", true, "1.00000001")).isNotNull();
    assertThat(findDifference("SELECT 1.00", true, "1")).isNull();
    assertThat(findDifference("SELECT 1.00", true, "1.0000000001")).isNotNull();
    assertThat(findDifference("SELECT '1.00'", true, "1")).isNotNull();
  }

  @Test
  void requiresTieBreakersOnlyWithEndMarker() throws SQLException {
    String sql = TIED_ROWS + " ORDER BY k LIMIT 3";
    assertThat(findDifference(sql, true, "1,a", "1,b", "2,c")).isNull();
    assertThat(findDifference(sql, true, "1,b", "1,a", "2,c")).isNotNull();
    assertThat(findDifference(sql, false, "1,b", "1,a", "2,d")).isNull();
    assertThat(findDifference(sql, false, "1,a", "1,a", "2,c")).isNotNull();
    assertThat(findDifference(sql, false, "1,a", "2,c", "1,b")).isNotNull();
  }

  @Test
  void comparesUnorderedRowsAsMultisets() throws SQLException {
    assertThat(findDifference(TIED_ROWS, true, "2,d", "1,a", "2,c", "1,b")).isNull();
    assertThat(findDifference(TIED_ROWS + " LIMIT 9", true, "2,d", "1,a", "2,c", "1,a"))
        .isNotNull();
    assertThat(findDifference(TIED_ROWS, true, "1,a")).contains("row_count=4");
  }

  private static @Nullable String findDifference(String sql, boolean hasEndMarker, String... rows)
      throws SQLException {
    var builder = new ResultBuilder(Integer.MAX_VALUE);
    for (String row : rows) {
      for (String value : row.split(",")) {
        builder.appendText(value.equals("NULL") ? null : value);
      }
      builder.finishRow();
    }
    int columnCount = rows[0].split(",").length;
    var marker =
        new EndMarker(rows.length, builder.buildResult(columnCount, null, false).checksum());
    try (DuckDb database = DuckDb.openInMemory(new DuckDb.Limits(1, "256MB", "256MB"))) {
      return new Oracle(database)
          .computeExpected(sql, Integer.MAX_VALUE)
          .findDifference(builder.buildResult(columnCount, hasEndMarker ? marker : null, false));
    }
  }
}
