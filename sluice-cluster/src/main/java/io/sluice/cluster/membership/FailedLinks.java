package io.sluice.cluster.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The recent link failures between workers that both still reach the coordinator. Confined to the
 * membership's event loop.
 */
final class FailedLinks {
  /** After this time, attempts try the link again. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record Link(Member reporter, Member peer) {}

  private final Map<Link, Long> reportNanos = new LinkedHashMap<>();

  void addLink(Member reporter, Member peer, long nowNanos) {
    reportNanos.put(new Link(reporter, peer), nowNanos);
  }

  /** Removes expired links and those of members that have left; returns whether there were any. */
  boolean removeStaleLinks(long nowNanos) {
    return reportNanos
        .entrySet()
        .removeIf(entry ->
            nowNanos - entry.getValue() > RETENTION_NANOS
                || entry.getKey().reporter.state == Member.State.LEFT
                || entry.getKey().peer.state == Member.State.LEFT);
  }

  /**
   * Returns a subset of {@code workers} without a failed link, by removing the worker with the most
   * failed links until none is left. The subset is empty only if {@code workers} is.
   */
  List<Member> selectConnectedWorkers(List<Member> workers) {
    if (reportNanos.isEmpty()) {
      return workers;
    }
    Set<Member> selected = new LinkedHashSet<>(workers);
    List<Link> links = new ArrayList<>(reportNanos.keySet());
    while (true) {
      links.removeIf(link -> !selected.contains(link.reporter) || !selected.contains(link.peer));
      if (links.isEmpty()) {
        return List.copyOf(selected);
      }
      Map<Member, Integer> linkCounts = new LinkedHashMap<>();
      for (Link link : links) {
        // The peer is inserted first, so that it loses a tie against the reporter.
        linkCounts.merge(link.peer, 1, Integer::sum);
        linkCounts.merge(link.reporter, 1, Integer::sum);
      }
      selected.remove(
          Collections.max(linkCounts.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
  }
}
