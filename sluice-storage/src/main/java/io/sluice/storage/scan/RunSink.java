package io.sluice.storage.scan;

/** The scan that consumes the runs of a {@link RunSource}. Thread-safe. */
public interface RunSink {
  /** Returns the monitor that guards the scan, its source, and the release of its runs. */
  Object getLock();

  /** Takes over {@code run}, or releases it if the scan has ended. */
  void addRun(RowRun run);

  /** Returns whether reads must pause, because more than {@code maxRunCount} runs are ready. */
  boolean isFull(int maxRunCount);

  int getCursorCount();

  /** Wakes the cursors that can advance. The caller must not hold the lock. */
  void wakeCursors();
}
