package io.sluice.storage.scan;

import io.sluice.runtime.memory.MemoryGrant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A blocking step of a scan, which runs on the I/O executor. */
@FunctionalInterface
interface ColdTask {
  void run(Output output);

  /**
   * Returns whether the task reads only the disk tier, so that it need not queue behind decoding.
   */
  default boolean isDiskRead() {
    return false;
  }

  /** Returns how many such tasks may wait for a condition in place of one that runs. */
  default int getPipelineDepth() {
    return 1;
  }

  /** Frees what a task holds when its scan ends before it runs. This may block. */
  default void discard() {}

  /** Returns whether the queued task holds buffers that it can do without until it runs. */
  default boolean hasBuffers() {
    return false;
  }

  /** Frees those buffers. This may block. */
  default void releaseBuffers() {}

  /**
   * Where one run of a task delivers its results. The tasks that it adds start after it has ended.
   */
  interface Output {
    void addRun(RowRun run);

    /** Schedules {@code tasks}, in their order, ahead of those that have not started. */
    void addTasks(List<ColdTask> tasks);

    /** Schedules {@code task} once {@code condition} has completed or failed. */
    void addTaskAfter(CompletableFuture<?> condition, ColdTask task);

    /**
     * Returns a grant of {@code bytes}, which the caller must close. Returns null if they do not
     * fit yet: the running task must then return, and is run again once this call succeeds.
     */
    @Nullable MemoryGrant takeGrant(long bytes);
  }
}
