package io.sluice.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class HistoryEntryTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void acceptsCorrectResultsAndExplicitErrors() throws SQLException {
    assertThat(checkEntry(createResult(0, 1, 2), null, 1)).isNull();
    assertThat(checkEntry(null, new SQLException("worker lost", "40001"), 29)).isNull();
  }

  @Test
  void catchesDroppedDuplicatedAndReorderedBatches() throws SQLException {
    assertThat(checkEntry(createResult(0, 2), null, 1)).startsWith("wrong result");
    assertThat(checkEntry(createResult(0, 1, 1, 2), null, 1)).startsWith("wrong result");
    assertThat(checkEntry(createResult(0, 1, 1), null, 1)).startsWith("wrong result");
    assertThat(checkEntry(createResult(1, 0, 2), null, 1)).isEqualTo("wrong order");
  }

  @Test
  void catchesHangsAndBadEndMarkers() throws SQLException {
    assertThat(checkEntry(null, new SQLException("timeout", "08006"), 31)).startsWith("hang");
    assertThat(checkEntry(null, new SQLException("no end marker", "XX001"), 1))
        .startsWith("internal error");
  }

  private static String checkEntry(QueryResult result, SQLException error, int seconds)
      throws SQLException {
    var reference = new HistoryEntry.Reference("query", "", false, true, createResult(0, 1, 2), 0);
    return new HistoryEntry(reference, 0, seconds * SECOND_NANOS, result, error).findViolation();
  }

  private static QueryResult createResult(int... batchNumbers) throws SQLException {
    ResultBuilder builder = new ResultBuilder(0);
    for (int batchNumber : batchNumbers) {
      for (int row = 0; row < 100; row++) {
        builder.appendText(batchNumber + "-" + row);
        builder.finishRow();
      }
    }
    return builder.buildResult(1, null, false);
  }
}
