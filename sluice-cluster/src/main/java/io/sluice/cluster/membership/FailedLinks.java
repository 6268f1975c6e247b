package io.sluice.cluster.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The recent link failures between workers that both still reach the coordinator. Confined to the
 * membership's event loop.
 *
 * <p>A link joins two incarnations, not two sessions: a worker with a faulty network loses its
 * session often, and would otherwise return without its record.
 */
final class FailedLinks {
  /** After this time, attempts try the link again. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Bounds the cost of a selection when congestion fails many links. The oldest are dropped. */
  private static final int MAX_LINK_COUNT = 4096;

  private record Link(long reporter, long peer) {}

  private final SequencedMap<Link, Long> reportNanos = new LinkedHashMap<>();

  void addLink(Member reporter, Member peer, long nowNanos) {
    reportNanos.put(new Link(getIncarnation(reporter), getIncarnation(peer)), nowNanos);
    if (reportNanos.size() > MAX_LINK_COUNT) {
      reportNanos.pollFirstEntry();
    }
  }

  /** Removes expired links; returns whether there were any. */
  boolean removeStaleLinks(long nowNanos) {
    return reportNanos.values().removeIf(nanos -> nowNanos - nanos > RETENTION_NANOS);
  }

  /**
   * Returns a subset of {@code workers} without a failed link, by removing the worker with the most
   * failed links until none is left. The subset is empty only if {@code workers} is.
   */
  List<Member> selectConnectedWorkers(List<Member> workers) {
    if (reportNanos.isEmpty()) {
      return workers;
    }
    Map<Long, Member> selected = new LinkedHashMap<>();
    workers.forEach(worker -> selected.put(getIncarnation(worker), worker));
    Map<Long, List<Long>> neighbors = new LinkedHashMap<>();
    for (Link link : reportNanos.keySet()) {
      if (selected.containsKey(link.reporter) && selected.containsKey(link.peer)) {
        // The peer is inserted first, so that it loses a tie against the reporter.
        neighbors.computeIfAbsent(link.peer, _ -> new ArrayList<>()).add(link.reporter);
        neighbors.computeIfAbsent(link.reporter, _ -> new ArrayList<>()).add(link.peer);
      }
    }
    while (!neighbors.isEmpty()) {
      Map.Entry<Long, List<Long>> worst =
          Collections.max(
              neighbors.entrySet(), Comparator.comparingInt(entry -> entry.getValue().size()));
      Long excluded = worst.getKey();
      for (Long neighbor : worst.getValue()) {
        neighbors.computeIfPresent(
            neighbor, (_, others) -> others.remove(excluded) && others.isEmpty() ? null : others);
      }
      neighbors.remove(excluded);
      selected.remove(excluded);
    }
    return List.copyOf(selected.values());
  }

  private static long getIncarnation(Member member) {
    return member.getDescription().incarnation();
  }
}
