package io.sluice.server.launcher;

import io.sluice.cluster.config.NodeRole;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.DurableFiles;
import io.sluice.server.node.SluiceNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a local cluster to another build, in two halves that each own every unit. Nodes of
 * different protocol versions refuse each other, so the halves may serve as two clusters in between
 * (journal/upgrades.md).
 *
 * @param upgradeDefinition returns a node's definition for the other build
 */
public record ClusterUpgrade(
    LocalCluster cluster, RollingRestart restart, UnaryOperator<NodeDefinition> upgradeDefinition) {
  private record Half(List<NodeDefinition> workers, List<NodeDefinition> coordinators) {
    List<NodeDefinition> listNodes() {
      return Stream.concat(workers.stream(), coordinators.stream()).toList();
    }
  }

  /** In ascending order. A {@code PARTIAL} half has a ready coordinator and a ready worker. */
  private enum Readiness {
    NONE,
    PARTIAL,
    COMPLETE
  }

  public void upgradeCluster() throws IOException, InterruptedException {
    try (var _ = cluster.lockMaintenance()) {
      upgradeNodes();
    }
  }

  private void upgradeNodes() throws IOException, InterruptedException {
    List<NodeDefinition> nodes =
        cluster.listDefinitions().stream()
            .map(upgradeDefinition)
            .sorted(Comparator.comparing(NodeDefinition::findFailureDomain))
            .toList();
    List<NodeDefinition> workers = nodes.stream().filter(node -> node.role().isWorker()).toList();
    List<NodeDefinition> others = nodes.stream().filter(node -> !node.role().isWorker()).toList();
    int workerIndex = Math.ceilDiv(workers.size(), 2);
    int otherIndex = Math.ceilDiv(others.size(), 2);
    Half first = new Half(workers.subList(0, workerIndex), others.subList(0, otherIndex));
    Half second =
        new Half(
            workers.subList(workerIndex, workers.size()),
            others.subList(otherIndex, others.size()));
    List<NodeDefinition> coordinators =
        nodes.stream().filter(node -> node.role().isCoordinator()).toList();

    cluster.checkJvmOptions(nodes);
    if (Files.exists(cluster.getUpgradeMarker())) {
      // The sessions of a draining coordinator still need the workers of its version.
      cluster.stopForReplacement(
          coordinators.stream()
              .filter(node -> cluster.getProcess(node).isBeingReplaced())
              .toList());
      // A half that does not serve may be unable to become ready, and the other must not stop
      // first.
      boolean isSwapped = getReadiness(first).compareTo(getReadiness(second)) > 0;
      Half earlier = isSwapped ? second : first;
      // The other half may have another version, and then no workers for these coordinators.
      cluster.checkRolesStartable(earlier.listNodes());
      Half later = isSwapped ? first : second;
      if (!hasLastCoordinator(earlier, later)) {
        cluster.stopForReplacement(earlier.coordinators);
      }
      restartHalves(earlier, later);
    } else {
      if (workers.size() < 2 || coordinators.size() < 2) {
        throw new ConfigurationException(
            "no node is restarted: each half needs a worker and a coordinator, but worker_count=%d and coordinator_count=%d; run `cluster stop`, and then this release's `cluster start`"
                .formatted(workers.size(), coordinators.size()));
      }
      restart.waitUntilReady(nodes);
      // Upgraded workers are useless until a coordinator follows them.
      cluster.checkRolesStartable(nodes);
      // After a failure, the halves would replace the failure domains of an unchanged cluster.
      try {
        divideUnits(coordinators, first.workers);
        // A node may have failed during the division, and its half could then not serve alone.
        restart.waitUntilReady(nodes);
      } catch (ConfigurationException | IOException failure) {
        cluster.deleteUpgradeFiles();
        throw failure;
      }
      List<Long> initialPids = listPids();
      try {
        Files.createFile(cluster.getUpgradeMarker());
        restartHalves(first, second);
      } catch (ConfigurationException | IOException failure) {
        if (listPids().equals(initialPids)) {
          cluster.deleteUpgradeFiles();
        }
        throw failure;
      }
    }
    restart.waitUntilRestarted(nodes);
    cluster.deleteUpgradeFiles();
    restart.printProgress("all nodes run this build and are ready");
  }

  /** Returns the process id of each node that runs. */
  private List<Long> listPids() {
    return cluster.listNodes().stream()
        .flatMap(node -> node.findProcess().stream())
        .map(ProcessHandle::pid)
        .toList();
  }

  private void restartHalves(Half first, Half second) throws IOException, InterruptedException {
    restart.restartGroup("first half", first.workers);
    if (hasLastCoordinator(first, second)) {
      // These serve nobody. Upgraded, they serve on the first half's workers during the next step.
      restart.restartGroup("second half", second.coordinators);
      restart.waitUntilReady(new Half(first.workers, second.coordinators).listNodes());
    }
    restart.restartGroup("first half", first.coordinators);
    restart.waitUntilReady(first.listNodes());
    // The queries of draining coordinators still need workers of their own version.
    restart.restartGroup("second half", second.coordinators);
    restart.restartGroup("second half", second.workers);
  }

  /** Returns whether a coordinator of {@code half} is ready, and those of {@code other} are not. */
  private static boolean hasLastCoordinator(Half half, Half other) {
    return !other.coordinators.isEmpty()
        && other.coordinators.stream().noneMatch(ClusterUpgrade::isReady)
        && half.coordinators.stream().anyMatch(ClusterUpgrade::isReady);
  }

  private static boolean isReady(NodeDefinition node) {
    return NodeHealth.fetchHealth(node).filter(NodeHealth::isReady).isPresent();
  }

  private static Readiness getReadiness(Half half) {
    List<NodeRole> readyRoles =
        half.listNodes().stream()
            .filter(ClusterUpgrade::isReady)
            .map(NodeDefinition::role)
            .toList();
    if (readyRoles.size() == half.listNodes().size()) {
      return Readiness.COMPLETE;
    }
    return readyRoles.stream().anyMatch(NodeRole::isCoordinator)
            && readyRoles.stream().anyMatch(NodeRole::isWorker)
        ? Readiness.PARTIAL
        : Readiness.NONE;
  }

  private void divideUnits(List<NodeDefinition> coordinators, List<NodeDefinition> firstWorkers)
      throws IOException, InterruptedException {
    restart.printProgress("giving each unit an owner in each half");
    String nodeIds =
        firstWorkers.stream().map(node -> node.nodeId() + "\n").collect(Collectors.joining());
    for (NodeDefinition coordinator : coordinators) {
      Path file = cluster.getProcess(coordinator).resolveFile(SluiceNode.UPGRADE_HALF_FILE_NAME);
      DurableFiles.writeFile(file, nodeIds, DurableFiles.PUBLIC_PERMISSIONS);
    }
    restart.waitForNodes(coordinators, ClusterUpgrade::describeDivision);
  }

  private static @Nullable String describeDivision(NodeDefinition coordinator) {
    int percent = NodeHealth.fetchHealth(coordinator).map(NodeHealth::getHalvedPercent).orElse(0);
    return percent == 100
        ? null
        : "%s has halved_percent=%d".formatted(coordinator.nodeId(), percent);
  }
}
