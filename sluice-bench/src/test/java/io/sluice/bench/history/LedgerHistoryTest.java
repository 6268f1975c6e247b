package io.sluice.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LedgerHistoryTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @ParameterizedTest
  @CsvSource({"5, 5, 16,", "5, 5, 18, stale", "6, 6, 10,", "6, 6, 8, wrong", "5, 6, 11, wrong"})
  void acceptsOnlyStatesWithinFreshnessBound(
      String debit, String credit, int requestSecond, String expectedViolation)
      throws SQLException {
    LedgerHistory history = new LedgerHistory(Duration.ofSeconds(7));
    history.recordState(List.of(new LedgerHistory.Total(0, 3, 1, 5)), 0, 0);
    history.recordState(
        List.of(new LedgerHistory.Total(0, 3, 1, 6)), 10 * SECOND_NANOS, 10 * SECOND_NANOS);
    ResultBuilder builder = new ResultBuilder(0);
    List.of("3", "1", debit, credit).forEach(builder::appendText);
    builder.finishRow();
    QueryResult result = builder.buildResult(4, null, false);
    long startNanos = requestSecond * SECOND_NANOS;
    var entry =
        new HistoryEntry(
            1,
            RequestClass.LEDGER,
            history.getProbes().getFirst(),
            "",
            startNanos,
            startNanos + SECOND_NANOS,
            List.of(),
            result,
            null);
    String violation = history.checkResult(entry, result);
    assertThat(violation == null ? null : violation.substring(0, violation.indexOf(' ')))
        .isEqualTo(expectedViolation);
  }
}
