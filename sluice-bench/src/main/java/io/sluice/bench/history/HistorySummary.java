package io.sluice.bench.history;

import io.sluice.bench.result.QueryResult;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Prints the outcomes of a history, and how close its requests came to each limit. */
public record HistorySummary(HistoryChecker checker) {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long WINDOW_TARGET_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Prints the summary. Light latencies count from {@code startNanos}, the end of the warm-up. */
  public void printSummary(long startNanos) {
    List<HistoryEntry> entries = checker.history().entries();
    entries.stream()
        .collect(Collectors.groupingBy(this::describeOutcome, TreeMap::new, Collectors.toList()))
        .forEach((outcome, group) ->
            IO.println(
                "%s: %d, longest %.1f s"
                    .formatted(
                        outcome,
                        group.size(),
                        findMaximum(group, HistoryEntry::getElapsedNanos) / 1e9)));
    printLightLatencies(startNanos);
    if (checker.ledger() instanceof LedgerHistory ledger) {
      IO.println(
          "ledger: %d changes; the oldest that an answer lacked was %.2f s old"
              .formatted(
                  ledger.getChangeCount(),
                  findMaximum(
                          entries,
                          entry ->
                              entry.requestClass() == RequestClass.LEDGER
                                      && entry.result() instanceof QueryResult result
                                  ? ledger.measureStalenessNanos(entry, result)
                                  : 0)
                      / 1e9));
    }
    IO.println(
        "longest time without progress: %.1f s; on a failed worker: %.1f s; after a cancellation: %.2f s"
            .formatted(
                findMaximum(entries, checker::measureStallNanos) / 1e9,
                findMaximum(entries, checker::measureFailoverNanos) / 1e9,
                findMaximum(entries, checker::measureCancelNanos) / 1e9));
    IO.println(
        "most attempts of a query: %d; complete results that were resumed after rows had arrived: %d"
            .formatted(
                findMaximum(entries, checker::countAttempts),
                entries.stream().filter(this::isResumed).count()));
  }

  private String describeOutcome(HistoryEntry entry) {
    if (entry.error() instanceof SQLException error) {
      return "%s sqlstate=%s%s"
          .formatted(
              entry.requestClass(),
              error.getSQLState(),
              checker.hasCoordinatorFault(entry) ? " during a fault of its coordinator" : "");
    }
    return entry.requestClass() + " complete";
  }

  private boolean isResumed(HistoryEntry entry) {
    return entry.result() != null
        && !entry.rowNanos().isEmpty()
        && checker.history().getSamples(entry).stream()
            .anyMatch(sample ->
                sample.timeNanos() > entry.rowNanos().getFirst()
                    && sample.attemptCount() < checker.countAttempts(entry));
  }

  private void printLightLatencies(long startNanos) {
    List<HistoryEntry> light =
        checker.history().entries().stream()
            .filter(entry -> entry.requestClass() == RequestClass.LIGHT)
            .filter(entry -> entry.startNanos() >= startNanos)
            .toList();
    if (light.isEmpty()) {
      return;
    }
    long elapsedNanos = findMaximum(light, entry -> entry.endNanos() - startNanos);
    IO.println(
        "light: %.0f queries/s, p50 %.1f ms, p99 %.1f ms"
            .formatted(
                light.size() * 1e9 / elapsedNanos,
                findPercentile(light, 50) / 1e6,
                findPercentile(light, 99) / 1e6));
    Map<Long, List<HistoryEntry>> windows =
        light.stream()
            .collect(
                Collectors.groupingBy(entry -> (entry.startNanos() - startNanos) / WINDOW_NANOS));
    long[] windowNanos =
        windows.values().stream()
            .mapToLong(window -> findPercentile(window, 99))
            .sorted()
            .toArray();
    IO.println(
        "light p99 of 5 s windows: median %.0f ms, worst %.0f ms; over 1 s in %d of %d"
            .formatted(
                windowNanos[windowNanos.length / 2] / 1e6,
                windowNanos[windowNanos.length - 1] / 1e6,
                Arrays.stream(windowNanos).filter(nanos -> nanos > WINDOW_TARGET_NANOS).count(),
                windowNanos.length));
  }

  private static long findPercentile(List<HistoryEntry> entries, int percent) {
    long[] nanos = entries.stream().mapToLong(HistoryEntry::getElapsedNanos).sorted().toArray();
    return nanos[(int) ((long) nanos.length * percent / 100)];
  }

  private static long findMaximum(
      List<HistoryEntry> entries, ToLongFunction<HistoryEntry> measure) {
    return entries.stream().mapToLong(measure).max().orElse(0);
  }
}
