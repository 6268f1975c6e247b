package io.sluice.bench.reuse;

import io.sluice.cluster.config.NodeRole;
import io.sluice.server.launcher.LocalCluster;
import io.sluice.server.launcher.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Kills and restarts the workers of a local cluster, one at a time. */
public final class WorkerFaults {
  private final LocalCluster cluster;
  private final List<NodeProcess> workers;
  private final RandomGenerator random;
  private @Nullable NodeProcess killedWorker;
  private int restartCount;
  private int failoverCount;

  public WorkerFaults(Path stateDirectory, RandomGenerator random) {
    this.cluster = new LocalCluster(stateDirectory);
    this.random = random;
    this.workers =
        cluster.listNodes().stream()
            .filter(node -> node.getDefinition().role() == NodeRole.WORKER)
            .toList();
    if (workers.isEmpty()) {
      throw new IllegalArgumentException("--state-directory=" + stateDirectory + " has no worker");
    }
  }

  /** Kills a worker. It restarts at once, or leaves the next queries to another worker. */
  void killWorker() throws IOException, InterruptedException {
    killedWorker = workers.get(random.nextInt(workers.size()));
    if (killedWorker.findProcess().orElse(null) instanceof ProcessHandle process) {
      process.destroyForcibly();
      process.onExit().join();
    }
    if (workers.size() == 1 || random.nextBoolean()) {
      restartKilledWorker();
    } else {
      failoverCount++;
    }
  }

  void restartKilledWorker() throws IOException, InterruptedException {
    if (killedWorker != null) {
      cluster.restartNode(killedWorker.getDefinition().nodeId());
      killedWorker = null;
      restartCount++;
    }
  }

  String describeCounts() {
    return "restart_count=%d failover_count=%d".formatted(restartCount, failoverCount);
  }
}
