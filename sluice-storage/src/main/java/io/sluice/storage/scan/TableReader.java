package io.sluice.storage.scan;

/** A worker's access to the rows of all tables. Thread-safe. */
public interface TableReader {
  /** Creates the source of one scan. This does not block. */
  RunSource openSource(ScanRequest request, ReadHints hints, RunSink sink);

  /**
   * Returns whether a scan can find the rows of a segment that is not in memory without decoding.
   */
  boolean canLocateRuns();

  /** Returns the bytes that have been read from files, disk and stores, as a sign of progress. */
  long countReadBytes();
}
