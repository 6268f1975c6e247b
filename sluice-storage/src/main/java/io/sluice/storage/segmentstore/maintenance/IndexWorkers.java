package io.sluice.storage.segmentstore.maintenance;

import io.sluice.storage.segmentstore.format.PartitionId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The workers that a scheduler may use at one moment. No method blocks. */
public interface IndexWorkers {
  /** Instances for one process are equal. */
  interface Worker {
    /**
     * Returns how many tasks it runs at once, apart from {@linkplain IndexTask#isSmall small} ones.
     */
    int getSlotCount();

    /** The future completes in any case, with a failed result if the worker is lost. */
    CompletableFuture<TaskResult> startTask(IndexTask task);
  }

  /** Returns at least one worker. */
  List<Worker> listWorkers();

  /** Returns the worker that caches {@code partition}. */
  Worker findOwner(PartitionId partition);
}
