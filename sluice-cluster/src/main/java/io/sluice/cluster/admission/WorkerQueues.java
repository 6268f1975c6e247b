package io.sluice.cluster.admission;

import io.sluice.cluster.protocol.NodeDescription;
import java.util.Arrays;

/** The queues of one worker, by level. Not thread-safe. */
final class WorkerQueues {
  private final LevelQueue[] levels = new LevelQueue[AttemptDemand.LEVEL_COUNT];

  /** That of the worker's latest process. */
  NodeDescription description;

  WorkerQueues(NodeDescription description) {
    this.description = description;
    Arrays.setAll(levels, level -> new LevelQueue(this, level));
  }

  LevelQueue getLevel(int level) {
    return levels[level];
  }

  boolean isUnused() {
    return Arrays.stream(levels).allMatch(LevelQueue::isUnused);
  }
}
