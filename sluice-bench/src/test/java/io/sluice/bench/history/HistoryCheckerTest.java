package io.sluice.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import io.sluice.cluster.config.NodeRole;
import io.sluice.server.launcher.NodeDefinition;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long REQUEST_ID = 1;

  private final List<FaultEvent> faults = new ArrayList<>();
  private final List<QuerySample> samples = new ArrayList<>();
  private final Map<Long, Long> cancelNanos = new HashMap<>();
  private Set<RequestClass> reliableClasses = Set.of();
  private LedgerHistory ledger;

  /** The CPU time of another request with the same statement, which exists if this is positive. */
  private double otherCpuMillis;

  @Test
  void catchesDroppedDuplicatedAndReorderedBatches() throws SQLException {
    assertThat(checkResult(1, 0, 1, 2)).isEmpty();
    assertThat(checkResult(1, 0, 2)).startsWith("wrong result");
    assertThat(checkResult(1, 0, 1, 1, 2)).startsWith("wrong result");
    assertThat(checkResult(1, 0, 1, 1)).startsWith("wrong result");
    assertThat(checkResult(1, 1, 0, 2)).startsWith("wrong order");
  }

  @Test
  void acceptsOnlyRetryableErrorsDuringFaults() throws SQLException {
    assertThat(checkError(1, "08006")).startsWith("error without a fault");
    addFault(Fault.KILL, NodeRole.WORKER, 1);
    assertThat(checkError(29, "08006")).isEmpty();
    assertThat(checkError(31, "08006")).startsWith("hang");
    assertThat(checkError(1, "XX000")).startsWith("error that is not retryable");
    assertThat(checkError(1, "XX001")).startsWith("corrupt result");
    assertThat(checkError(1, "57014")).startsWith("error that is not retryable");
  }

  @Test
  void acceptsAChangedFileErrorOnlyIfFilesChangeAndTheClassMayFail() throws SQLException {
    assertThat(checkError(1, "58P01")).startsWith("error without a fault");
    ledger = new LedgerHistory(Duration.ofSeconds(7));
    assertThat(checkError(1, "58P01")).isEmpty();
    reliableClasses = Set.of(RequestClass.HEAVY);
    assertThat(checkError(1, "58P01")).startsWith("error of a reliable class");
  }

  @Test
  void acceptsALongRequestOnlyWhileItProgresses() throws SQLException {
    addSample(20, 1, 100, "other");
    addSample(40, 2, 200, "other");
    addSample(60, 2, 200, "other");
    assertThat(checkResult(69, 0, 1, 2)).isEmpty();
    assertThat(checkResult(71, 0, 1, 2)).startsWith("hang");
  }

  @Test
  void catchesARequestThatUsesFarMoreCpuTimeThanOthers() throws SQLException {
    for (int seconds = 10; seconds <= 100; seconds += 10) {
      addSample(seconds, 1, 1000 * seconds, "other");
    }
    otherCpuMillis = 5000;
    assertThat(checkResult(101, 0, 1, 2)).isEmpty();
    otherCpuMillis = 1000;
    assertThat(checkResult(101, 0, 1, 2)).startsWith("hang");
  }

  @Test
  void catchesAnAttemptThatStaysOnAFailedWorker() throws SQLException {
    addFault(Fault.PAUSE, NodeRole.WORKER, 45);
    addSample(20, 1, 100, "failed");
    assertThat(checkResult(45, 0, 1, 2)).isEmpty();
    addSample(31, 1, 200, "failed");
    assertThat(checkResult(45, 0, 1, 2)).startsWith("no failover");
  }

  @Test
  void boundsAttemptsApartFromPlannedRestarts() throws SQLException {
    addSample(1, 14, 100, "other");
    assertThat(checkResult(2, 0, 1, 2)).startsWith("unbounded attempts");
    addFault(Fault.RESTART, NodeRole.WORKER, 1);
    assertThat(checkResult(2, 0, 1, 2)).isEmpty();
  }

  @Test
  void catchesALateCancellationUnlessACoordinatorFailed() throws SQLException {
    cancelNanos.put(REQUEST_ID, SECOND_NANOS);
    addFault(Fault.CUT, NodeRole.WORKER, 5);
    assertThat(checkError(2, "57014")).isEmpty();
    assertThat(checkError(4, "57014")).startsWith("late cancellation");
    addFault(Fault.CUT, NodeRole.COORDINATOR, 5);
    assertThat(checkError(4, "57014")).isEmpty();
  }

  private void addFault(Fault kind, NodeRole role, int endSeconds) {
    var node =
        new NodeDefinition("failed", role, "host", 0, 0, 0, "", List.of(), List.of(), List.of());
    long endNanos = endSeconds * SECOND_NANOS;
    faults.add(new FaultEvent(kind, List.of(node), 0, endNanos, endNanos));
  }

  private void addSample(int seconds, int attemptCount, double cpuMillis, String workerId) {
    samples.add(
        new QuerySample(
            seconds * SECOND_NANOS, "query", attemptCount, cpuMillis, List.of(workerId)));
  }

  private String checkResult(int seconds, int... batchNumbers) throws SQLException {
    return checkEntry(seconds, createResult(batchNumbers), null);
  }

  private String checkError(int seconds, String sqlState) throws SQLException {
    return checkEntry(seconds, null, new SQLException("failure", sqlState));
  }

  private String checkEntry(int seconds, QueryResult result, SQLException error)
      throws SQLException {
    var reference = new Reference("query", "", true, createResult(0, 1, 2));
    var entry =
        new HistoryEntry(
            REQUEST_ID,
            RequestClass.HEAVY,
            reference,
            "host",
            0,
            seconds * SECOND_NANOS,
            List.of(),
            result,
            error);
    var other =
        new HistoryEntry(
            REQUEST_ID + 1,
            RequestClass.HEAVY,
            reference,
            "host",
            0,
            1,
            List.of(),
            reference.result(),
            null);
    var otherSample = new QuerySample(0, "other", 1, otherCpuMillis, List.of());
    var history =
        new History(
            0,
            otherCpuMillis > 0 ? List.of(entry, other) : List.of(entry),
            Map.of(REQUEST_ID, samples, other.requestId(), List.of(otherSample)),
            cancelNanos);
    return String.join(
        "\n", new HistoryChecker(history, faults, reliableClasses, ledger).listViolations());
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
