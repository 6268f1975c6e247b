package io.sluice.cluster.membership;

import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.config.ProcessUsage;
import io.sluice.cluster.protocol.JoinMessage;
import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.cluster.protocol.NodeUsage;
import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.ServiceTimes;
import io.sluice.cluster.protocol.StatusMessage;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.simulation.Simulation;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.PreloadState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Creates members and views without a coordinator. */
public final class TestMembers {
  private static final Transport TRANSPORT =
      new Simulation(0).startNode(new NodeAddress("coordinator", 1), 1).getTransport();

  private TestMembers() {}

  public static List<Member> createWorkers(int workerCount, int threadCount) {
    List<Member> workers = new ArrayList<>();
    for (int index = 0; index < workerCount; index++) {
      NodeDescription node =
          new NodeDescription(
              "worker-" + index,
              "domain-" + index,
              index,
              NodeRole.WORKER,
              threadCount,
              1L << 30,
              "");
      Member worker =
          new Member(
              TRANSPORT,
              new NodeAddress(node.nodeId(), 1),
              new JoinMessage(node, TRANSPORT.getLocalAddress()),
              index);
      worker.state = Member.State.ACTIVE;
      workers.add(worker);
    }
    return workers;
  }

  public static void setUptime(Member worker, long uptimeMillis) {
    recordStatus(worker, uptimeMillis, OwnedRows.Units.createEmpty());
  }

  public static void setHeldBuckets(Member worker, BitSet buckets) {
    recordStatus(worker, Long.MAX_VALUE / 2, new OwnedRows.Units(buckets));
  }

  /** Reports that {@code worker} holds no unit, and is loading its own. */
  public static void startLoading(Member worker) {
    setLoadingBuckets(worker, new BitSet());
  }

  /** Reports a worker that holds {@code buckets}, and is in its first loads. */
  static void setLoadingBuckets(Member worker, BitSet buckets) {
    recordStatus(
        worker, Long.MAX_VALUE / 2, new OwnedRows.Units(buckets), PreloadState.LOADING_FIRST);
  }

  private static void recordStatus(Member worker, long uptimeMillis, OwnedRows.Units heldUnits) {
    recordStatus(worker, uptimeMillis, heldUnits, PreloadState.STORED);
  }

  private static void recordStatus(
      Member worker, long uptimeMillis, OwnedRows.Units heldUnits, PreloadState state) {
    NodeUsage usage =
        new NodeUsage(
            0, 0, 0, 0, 1, 0, 0, new ProcessUsage(uptimeMillis, 0, 0, 0, 0), ServiceTimes.NONE);
    worker.recordStatus(
        new StatusMessage(
            worker.getSessionId(),
            false,
            false,
            false,
            false,
            state,
            heldUnits,
            0,
            null,
            usage,
            List.of()),
        0);
  }

  public static ClusterView createView(List<Member> workers) {
    return createView(workers, PlacementMap.EMPTY);
  }

  public static ClusterView createView(List<Member> workers, PlacementMap map) {
    return ClusterView.createView(workers, new FailedLinks(), map, map);
  }
}
