package io.sluice.storage.scan;

import io.sluice.storage.source.OwnedRows;

/** A worker's access to the rows of all tables. Thread-safe. */
public interface TableReader {
  /** Creates the source of one scan. This does not block. */
  RunSource openSource(ScanRequest request, ReadHints hints, RunSink sink);

  /**
   * Returns whether a scan can find the rows of a segment that is not in memory without decoding.
   */
  boolean canLocateRuns();

  /** Returns the bytes that have been read from the tables' files. */
  long getFileReadBytes();

  /** Returns the bytes of segments that have been read from the disk or a store. */
  long getStoredReadBytes();

  /** Sets the rows to load ahead of their queries. It may take long. */
  void setOwnership(OwnedRows rows);

  /** It may take long. */
  CacheStatus sampleStatus();
}
