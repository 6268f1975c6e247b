package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The worker processes that were lost while one query ran on them. The query may be the cause, so
 * after two it gets no further attempt. The workers of one failure domain count as one while
 * another domain has workers. Confined to the query's mailbox.
 */
final class WorkerLosses {
  /** A loss that is reported sooner after the start message happened before that arrived. */
  private static final long MIN_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MAX_STALLED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_LOSS_COUNT = 2;

  private final List<NodeDescription> lostProcesses = new ArrayList<>();

  /** The failure domains that have lost a worker of one of the attempts. */
  private final Set<String> affectedDomains = new HashSet<>(0);

  /** The latest domain in which that has happened twice. */
  private @Nullable String failingDomain;

  /**
   * Records that {@code worker} has left. The query is no suspect unless it was running there.
   *
   * @param runNanos the time since the attempt's start message
   * @param stalledNanos the time for which the worker has answered probes while the attempt was
   *     parked
   */
  void recordLoss(Member worker, long runNanos, long stalledNanos) {
    String domain = worker.getDescription().failureDomain();
    if (!worker.isDraining() && !affectedDomains.add(domain)) {
      failingDomain = domain;
    }
    if (!worker.isDraining()
        && runNanos >= MIN_RUN_NANOS
        && stalledNanos < MAX_STALLED_NANOS
        && !lostProcesses.contains(worker.getDescription())) {
      lostProcesses.add(worker.getDescription());
    }
  }

  /** Returns the rest of a domain whose workers fail in turn. Each would cost an attempt. */
  Set<Member> findFailingDomainWorkers(ClusterView view) {
    return failingDomain == null
        ? Set.of()
        : view.listJoinedWorkers().stream()
            .filter(worker -> worker.getDescription().failureDomain().equals(failingDomain))
            .collect(Collectors.toSet());
  }

  /** Returns whether the query may start an attempt. A process that is in {@code view} is alive. */
  boolean allowsAttempt(ClusterView view) {
    if (lostProcesses.size() >= MAX_LOSS_COUNT) {
      view.members().forEach(member -> lostProcesses.remove(member.getDescription()));
    }
    return lostProcesses.size() < MAX_LOSS_COUNT || isLossOfOneDomain(view);
  }

  private boolean isLossOfOneDomain(ClusterView view) {
    String domain = lostProcesses.getFirst().failureDomain();
    return lostProcesses.stream().allMatch(process -> process.failureDomain().equals(domain))
        && view.listJoinedWorkers().stream()
            .anyMatch(worker -> !worker.getDescription().failureDomain().equals(domain));
  }

  QueryException createError() {
    return new QueryException(
        SqlState.CONNECTION_FAILURE,
        "the query is not retried, because several workers failed while it ran on them: node_ids="
            + lostProcesses.stream().map(NodeDescription::nodeId).toList());
  }
}
