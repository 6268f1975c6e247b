package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.PlacementMap;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The members at one moment. Immutable.
 *
 * @param members all nodes that have answered a probe
 * @param workers the workers for new attempts: the active ones or, if there is none, the suspected.
 *     Those that hold no unit yet are left out, unless they are the majority, and so are those of
 *     {@code ejections} and those that keep pausing
 * @param connectedWorkers the subset of {@code workers} for attempts that span several of them
 */
public record ClusterView(
    List<Member> members,
    WorkerRing workers,
    WorkerRing connectedWorkers,
    Ejections ejections,
    int coordinatorCount) {
  /** Returns whether {@link #workers} are active rather than suspected. */
  public boolean hasActiveWorker() {
    return workers.getWorkerCount() > 0 && workers.getWorker(0).state == Member.State.ACTIVE;
  }

  /** Returns the view without {@code excluded} among its workers, unless none would remain. */
  public ClusterView excludeWorkers(Set<Member> excluded) {
    if (excluded.isEmpty()) {
      return this;
    }
    WorkerRing ring =
        workers.withWorkers(
            connectedWorkers.listWorkers().stream()
                .filter(worker -> !excluded.contains(worker))
                .toList());
    return ring.getWorkerCount() == 0
        ? this
        : new ClusterView(members, ring, ring, ejections, coordinatorCount);
  }

  /** Returns the coordinators other than the local one. */
  public List<Member> listPeerCoordinators() {
    return members.stream()
        .filter(member -> member.getDescription().role().isCoordinator() && !member.isLocal())
        .toList();
  }

  /** Returns the workers that are not draining, including those that are suspected or loading. */
  public List<Member> listJoinedWorkers() {
    return members.stream()
        .filter(member -> member.getDescription().role().isWorker() && !member.isDraining)
        .toList();
  }

  /** Returns the joined workers that neither keep pausing nor are delayed, as far as any remain. */
  public List<Member> listResponsiveWorkers() {
    List<Member> steadyWorkers = preferSteadyWorkers(listJoinedWorkers());
    List<Member> promptWorkers =
        steadyWorkers.stream().filter(worker -> !worker.isDelayed).toList();
    return promptWorkers.isEmpty() ? steadyWorkers : promptWorkers;
  }

  /** Returns the workers that new attempts avoid for their slowness or their pauses. */
  public Stream<Member> streamAvoidedWorkers() {
    Stream<Member> intermittentWorkers =
        listJoinedWorkers().stream()
            .filter(worker ->
                worker.isIntermittent
                    && hasActiveWorker()
                    && !workers.listWorkers().contains(worker));
    return Stream.concat(ejections.workers().stream(), intermittentWorkers);
  }

  private static List<Member> preferSteadyWorkers(List<Member> workers) {
    List<Member> steadyWorkers = workers.stream().filter(worker -> !worker.isIntermittent).toList();
    return steadyWorkers.isEmpty() ? workers : steadyWorkers;
  }

  static ClusterView createView(
      Collection<Member> allMembers,
      FailedLinks failedLinks,
      PlacementMap map,
      PlacementMap nextMap) {
    List<Member> members =
        allMembers.stream().filter(member -> member.state != Member.State.JOINING).toList();
    List<Member> workers = preferSteadyWorkers(selectWorkers(members, Member.State.ACTIVE));
    if (workers.isEmpty()) {
      workers = selectWorkers(members, Member.State.SUSPECTED);
    }
    List<Member> loadedWorkers = workers.stream().filter(worker -> !worker.isLoading).toList();
    workers = 2 * loadedWorkers.size() >= workers.size() ? loadedWorkers : workers;
    Ejections ejections = Ejections.selectWorkers(new WorkerRing(workers, map, nextMap));
    workers = workers.stream().filter(worker -> !ejections.workers().contains(worker)).toList();
    WorkerRing ring =
        ejections.workers().isEmpty() ? ejections.ring() : ejections.ring().withWorkers(workers);
    List<Member> connected = failedLinks.selectConnectedWorkers(workers);
    return new ClusterView(
        members,
        ring,
        connected.size() == workers.size() ? ring : ring.withWorkers(connected),
        ejections,
        (int)
            members.stream()
                .filter(member -> member.getDescription().role().isCoordinator())
                .count());
  }

  private static List<Member> selectWorkers(List<Member> members, Member.State state) {
    return members.stream()
        .filter(member -> member.state == state && member.getDescription().role().isWorker())
        .filter(member -> !member.isDraining)
        .toList();
  }
}
