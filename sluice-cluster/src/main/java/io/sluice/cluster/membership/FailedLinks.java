package io.sluice.cluster.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  private record Link(long reporter, long peer) {}

  private final Map<Link, Long> reportNanos = new LinkedHashMap<>();

  void addLink(Member reporter, Member peer, long nowNanos) {
    reportNanos.put(new Link(getIncarnation(reporter), getIncarnation(peer)), nowNanos);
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
    List<Link> links = new ArrayList<>(reportNanos.keySet());
    while (true) {
      links.removeIf(
          link -> !selected.containsKey(link.reporter) || !selected.containsKey(link.peer));
      if (links.isEmpty()) {
        return List.copyOf(selected.values());
      }
      Map<Long, Integer> linkCounts = new LinkedHashMap<>();
      for (Link link : links) {
        // The peer is inserted first, so that it loses a tie against the reporter.
        linkCounts.merge(link.peer, 1, Integer::sum);
        linkCounts.merge(link.reporter, 1, Integer::sum);
      }
      selected.remove(
          Collections.max(linkCounts.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
  }

  private static long getIncarnation(Member member) {
    return member.getDescription().incarnation();
  }
}
