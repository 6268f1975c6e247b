package io.sluice.bench.history;

import static java.util.Objects.requireNonNull;

import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.launcher.NodeDefinition;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks each request of a history against docs/guarantees.md.
 *
 * @param faults null if they came from elsewhere, in which case any retryable error is allowed
 * @param reliableClasses the requests that must not fail at all
 * @param ledger null unless files changed during the run
 */
public record HistoryChecker(
    History history,
    @Nullable List<FaultEvent> faults,
    Set<RequestClass> reliableClasses,
    @Nullable LedgerHistory ledger) {
  private static final long FAILURE_DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long CANCEL_DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Links and leases time out within this time after a fault has ended. */
  private static final long AFTER_EFFECT_NANOS = TimeUnit.SECONDS.toNanos(12);

  /** 8 failed attempts, 3 hedges, and a retry each after damaged data and a lack of memory. */
  private static final int MAX_UNPLANNED_ATTEMPT_COUNT = 13;

  private static final int MAX_CPU_RATIO = 10;

  /** Returns a line for each violated guarantee of each request. */
  public List<String> listViolations() {
    List<String> violations = new ArrayList<>();
    for (HistoryEntry entry : history.entries()) {
      for (String violation : findViolations(entry)) {
        violations.add(violation + ": " + entry.formatLine(history.originNanos()));
      }
    }
    return violations;
  }

  /**
   * Returns the longest time in which neither rows arrived nor the query's CPU time grew within its
   * budget.
   */
  long measureStallNanos(HistoryEntry entry) {
    List<QuerySample> samples = history.getSamples(entry);
    if (samples.isEmpty() && entry.rowNanos().isEmpty()) {
      return entry.getElapsedNanos();
    }
    List<Long> progressNanos = new ArrayList<>(entry.rowNanos());
    double cpuMillis = 0;
    double budgetMillis = computeCpuBudgetMillis(entry);
    for (QuerySample sample : samples) {
      if (sample.cpuMillis() > cpuMillis
          && sample.cpuMillis() <= budgetMillis
          && sample.timeNanos() < entry.endNanos()) {
        cpuMillis = sample.cpuMillis();
        progressNanos.add(sample.timeNanos());
      }
    }
    progressNanos.add(entry.endNanos());
    progressNanos.sort(null);
    long stallNanos = 0;
    long previousNanos = entry.startNanos();
    for (long nanos : progressNanos) {
      stallNanos = Math.max(stallNanos, nanos - previousNanos);
      previousNanos = nanos;
    }
    return stallNanos;
  }

  /**
   * Returns the CPU time beyond which a query counts as spinning: for each attempt, 30 s and a
   * multiple of the median of its statement's other results. Without those there is no bound.
   */
  private double computeCpuBudgetMillis(HistoryEntry entry) {
    if (entry.getElapsedNanos() <= FAILURE_DEADLINE_NANOS) {
      return Double.POSITIVE_INFINITY;
    }
    double[] otherMillis =
        history.entries().stream()
            .filter(other -> other.requestId() != entry.requestId() && other.result() != null)
            .filter(other -> other.reference().name().equals(entry.reference().name()))
            .mapToDouble(other ->
                history.getSamples(other).stream()
                    .mapToDouble(QuerySample::cpuMillis)
                    .max()
                    .orElse(0))
            .sorted()
            .toArray();
    return otherMillis.length == 0
        ? Double.POSITIVE_INFINITY
        : Math.max(1, countAttempts(entry))
            * (FAILURE_DEADLINE_NANOS / 1e6 + MAX_CPU_RATIO * otherMillis[otherMillis.length / 2]);
  }

  /**
   * Returns the longest time from the start of a worker's outage to a sample in which the query
   * still ran there. The CPU time on other workers would hide that it waits.
   */
  long measureFailoverNanos(HistoryEntry entry) {
    long failoverNanos = 0;
    for (QuerySample sample : history.getSamples(entry)) {
      for (FaultEvent fault : faults == null ? List.<FaultEvent>of() : faults) {
        if (fault.kind().silencesNode()
            && sample.timeNanos() < fault.repairNanos()
            && sample.workerIds().contains(fault.nodes().getFirst().nodeId())) {
          failoverNanos = Math.max(failoverNanos, sample.timeNanos() - fault.startNanos());
        }
      }
    }
    return failoverNanos;
  }

  /** Returns the time from a cancellation to the request's end, unless a fault could delay it. */
  long measureCancelNanos(HistoryEntry entry) {
    Long sentNanos = history.cancelNanos().get(entry.requestId());
    if (sentNanos == null
        || hasFault(sentNanos, entry.endNanos(), HistoryChecker::hitsCoordinator)) {
      return 0;
    }
    return Math.max(0, entry.endNanos() - sentNanos);
  }

  int countAttempts(HistoryEntry entry) {
    return history.getSamples(entry).stream().mapToInt(QuerySample::attemptCount).max().orElse(0);
  }

  /** Returns whether the client's coordinator is known to have had a fault. */
  boolean hasCoordinatorFault(HistoryEntry entry) {
    return countFaults(entry, fault -> fault.nodes().getFirst().host().equals(entry.host())) > 0;
  }

  private List<String> findViolations(HistoryEntry entry) {
    List<String> violations = new ArrayList<>(0);
    String outcome =
        entry.result() instanceof QueryResult result
            ? checkResult(result, entry)
            : entry.error() instanceof SQLException error ? checkError(error, entry) : "no outcome";
    if (outcome != null) {
      violations.add(outcome);
    }
    checkDeadline("hang", measureStallNanos(entry), FAILURE_DEADLINE_NANOS, violations);
    checkDeadline("no failover", measureFailoverNanos(entry), FAILURE_DEADLINE_NANOS, violations);
    checkDeadline(
        "late cancellation", measureCancelNanos(entry), CANCEL_DEADLINE_NANOS, violations);
    int attemptCount = countAttempts(entry);
    if (attemptCount > MAX_UNPLANNED_ATTEMPT_COUNT
        && attemptCount
            > MAX_UNPLANNED_ATTEMPT_COUNT
                + countFaults(entry, fault -> fault.kind() == Fault.RESTART)) {
      violations.add("unbounded attempts: attempt_count=" + attemptCount);
    }
    return violations;
  }

  private @Nullable String checkResult(QueryResult result, HistoryEntry entry) {
    if (entry.requestClass() == RequestClass.LEDGER) {
      return requireNonNull(ledger).checkResult(entry, result);
    }
    Reference reference = entry.reference();
    QueryResult expected = reference.result();
    if (result.rowCount() != expected.rowCount() || result.checksum() != expected.checksum()) {
      return "wrong result: expected row_count=%d checksum=%016x"
          .formatted(expected.rowCount(), expected.checksum());
    }
    return reference.ordered() && result.orderedDigest() != expected.orderedDigest()
        ? "wrong order"
        : null;
  }

  private @Nullable String checkError(SQLException error, HistoryEntry entry) {
    String state = String.valueOf(error.getSQLState());
    if (state.equals(SqlState.QUERY_CANCELED.getCode())
        && history.cancelNanos().containsKey(entry.requestId())) {
      return null;
    } else if (state.equals(ResultBuilder.DATA_CORRUPTED)) {
      // Clients report a sequence gap, and a missing or wrong end marker, with this code too.
      return "corrupt result";
    } else if (Stream.<Throwable>iterate(error, cause -> cause != null, Throwable::getCause)
        .anyMatch(SocketTimeoutException.class::isInstance)) {
      return "hang until the client's timeout";
    } else if (!isRetryable(state)) {
      return "error that is not retryable";
    } else if (ledger != null && state.equals(SqlState.UNDEFINED_FILE.getCode())) {
      boolean isLight =
          entry.requestClass() == RequestClass.LIGHT || entry.requestClass() == RequestClass.LEDGER;
      if (isLight) {
        return "light query failed because of a file change";
      }
    } else if (faults != null && state.equals(SqlState.SNAPSHOT_TOO_OLD.getCode())) {
      return "expired snapshot of a readable table";
    } else if (!hasFault(entry.startNanos(), entry.endNanos(), _ -> true)) {
      return "error without a fault";
    }
    return reliableClasses.contains(entry.requestClass()) ? "error of a reliable class" : null;
  }

  /** Drivers report a lost or refused connection with various codes of class 08. */
  private static boolean isRetryable(String code) {
    return (code.startsWith("08") && !code.equals(SqlState.PROTOCOL_VIOLATION.getCode()))
        || Arrays.stream(SqlState.values())
            .anyMatch(state -> state.isRetryable() && state.getCode().equals(code));
  }

  private static boolean hitsCoordinator(FaultEvent fault) {
    return fault.nodes().stream().map(NodeDefinition::role).allMatch(role -> role.isCoordinator());
  }

  private boolean hasFault(long fromNanos, long toNanos, Predicate<FaultEvent> filter) {
    return faults == null || countFaults(fromNanos, toNanos, filter) > 0;
  }

  private long countFaults(HistoryEntry entry, Predicate<FaultEvent> filter) {
    return countFaults(entry.startNanos(), entry.endNanos(), filter);
  }

  private long countFaults(long fromNanos, long toNanos, Predicate<FaultEvent> filter) {
    return Stream.ofNullable(faults)
        .flatMap(List::stream)
        .filter(fault -> fault.overlapsInterval(fromNanos - AFTER_EFFECT_NANOS, toNanos))
        .filter(filter)
        .count();
  }

  private static void checkDeadline(
      String name, long nanos, long deadlineNanos, List<String> violations) {
    if (nanos > deadlineNanos) {
      violations.add(
          "%s: millis=%d, limit_millis=%d"
              .formatted(name, nanos / 1_000_000, deadlineNanos / 1_000_000));
    }
  }
}
