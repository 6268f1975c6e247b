package io.sluice.storage.scan;

import java.util.List;
import java.util.function.Consumer;

/** A blocking step of a scan, which runs on the I/O executor. */
@FunctionalInterface
interface ColdTask {
  void run(Output output);

  /** Frees what a task holds when its scan ends before it runs. This may block. */
  default void discard() {}

  /** Where a task delivers its results. Thread-safe. */
  interface Output {
    void addRun(RowRun run);

    /** Schedules {@code tasks}, in their order, ahead of those that have not started. */
    void addTasks(List<ColdTask> tasks);

    /**
     * Keeps the scan from finishing until the returned action has been run. The action then
     * schedules {@code task} if its argument is true.
     */
    Consumer<Boolean> holdTask(ColdTask task);
  }
}
