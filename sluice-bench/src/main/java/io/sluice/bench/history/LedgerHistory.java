package io.sluice.bench.history;

import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The states that the changing table {@code ledger} has had, as the results of its probes. A probe
 * sums two equal columns for each batch of rows, so its result shows which version of each file was
 * read. One thread records, and others read only after it has ended.
 */
public final class LedgerHistory {
  public static final int TENANT_COUNT = 8;

  /** The index of the probe that reads all tenants. The others read the tenant of their index. */
  private static final int ALL_TENANTS = TENANT_COUNT;

  private final long freshnessNanos;
  private final List<State> states = new ArrayList<>();
  private final List<Reference> probes = new ArrayList<>();

  /** The rows of one tenant and batch in one file. */
  public record Total(int tenantId, int batchId, long rowCount, long amount) {}

  /** The result of each probe after a change that took effect between two times. */
  private record State(List<QueryResult> results, long startNanos, long endNanos) {}

  public LedgerHistory(Duration freshnessBound) {
    this.freshnessNanos = freshnessBound.toNanos();
  }

  /** Records that the table has had {@code totals} from some time after {@code startNanos}. */
  public void recordState(List<Total> totals, long startNanos, long endNanos) throws SQLException {
    List<QueryResult> results = new ArrayList<>();
    for (int probe = 0; probe <= ALL_TENANTS; probe++) {
      results.add(computeResult(totals, probe));
      if (states.isEmpty()) {
        String sql =
            "SELECT batch_id, count(*), sum(debit), sum(credit) FROM ledger %s GROUP BY 1 ORDER BY 1"
                .formatted(probe == ALL_TENANTS ? "" : "WHERE tenant_id = " + probe);
        probes.add(new Reference("ledger#" + probe, sql, true, results.getLast()));
      }
    }
    states.add(new State(results, startNanos, endNanos));
  }

  /** Returns the probes, with their results in the first state. */
  public List<Reference> getProbes() {
    return probes;
  }

  int getChangeCount() {
    return states.size() - 1;
  }

  /** Returns why {@code result} belongs to no permitted state, or null. */
  @Nullable String checkResult(HistoryEntry entry, QueryResult result) {
    long stalenessNanos = measureStalenessNanos(entry, result);
    if (stalenessNanos < 0) {
      return "wrong result: it matches no state of the table";
    }
    return stalenessNanos > freshnessNanos
        ? "stale result: millis=%d, limit_millis=%d"
            .formatted(stalenessNanos / 1_000_000, freshnessNanos / 1_000_000)
        : null;
  }

  /** Returns how long before the request the last state with {@code result} ended, or -1. */
  long measureStalenessNanos(HistoryEntry entry, QueryResult result) {
    int probe = probes.indexOf(entry.reference());
    for (int index = states.size() - 1; index >= 0; index--) {
      QueryResult expected = states.get(index).results().get(probe);
      if (states.get(index).startNanos() <= entry.endNanos()
          && expected.rowCount() == result.rowCount()
          && expected.orderedDigest() == result.orderedDigest()) {
        return index + 1 == states.size()
            ? 0
            : Math.max(0, entry.startNanos() - states.get(index + 1).endNanos());
      }
    }
    return -1;
  }

  private static QueryResult computeResult(List<Total> totals, int probe) throws SQLException {
    Map<Integer, List<Total>> totalsByBatch =
        totals.stream()
            .filter(total -> probe == ALL_TENANTS || total.tenantId() == probe)
            .collect(Collectors.groupingBy(Total::batchId, TreeMap::new, Collectors.toList()));
    ResultBuilder builder = new ResultBuilder(0);
    totalsByBatch.forEach((batchId, parts) -> {
      long amount = parts.stream().mapToLong(Total::amount).sum();
      LongStream.of(batchId, parts.stream().mapToLong(Total::rowCount).sum(), amount, amount)
          .forEach(value -> builder.appendText(Long.toString(value)));
      builder.finishRow();
    });
    return builder.buildResult(4, null, false);
  }
}
