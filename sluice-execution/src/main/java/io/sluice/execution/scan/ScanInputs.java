package io.sluice.execution.scan;

import io.sluice.storage.catalog.Split;
import io.sluice.storage.scan.ScanCounters;
import io.sluice.storage.scan.TableReader;
import io.sluice.storage.segment.DictionaryVersions;
import io.sluice.storage.store.ReadProgress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The splits that one query attempt scans on this worker. Registered as a query service. */
public final class ScanInputs {
  /**
   * Each reader of one tenant's rows sees most of its groups, so a further one must be worth it.
   */
  private static final int TENANT_ROWS_PER_READER = 1 << 17;

  private static final int MAX_ESTIMATION_ERROR = 16;

  private final TableReader reader;
  private final List<List<Split>> splitsByScanId;
  private final int threadCount;
  private final long priorNanos;
  private final ReaderGate[] gates;
  private final DictionaryVersions dictionaryVersions = new DictionaryVersions();
  private final ScanCounters counters = new ScanCounters();
  private final ReadProgress readProgress = new ReadProgress();

  private final AtomicLong scannedRowCount = new AtomicLong();
  private final AtomicLong reusedRowCount = new AtomicLong();

  public ScanInputs(TableReader reader, List<List<Split>> splitsByScanId, int threadCount) {
    this(reader, splitsByScanId, threadCount, 0);
  }

  /** Creates the inputs of an attempt that follows {@code priorNanos} of earlier ones. */
  public ScanInputs(
      TableReader reader, List<List<Split>> splitsByScanId, int threadCount, long priorNanos) {
    this.priorNanos = priorNanos;
    this.threadCount = threadCount;

    this.reader = reader;
    this.splitsByScanId = splitsByScanId;
    this.gates = new ReaderGate[splitsByScanId.size()];
    Arrays.setAll(
        gates,
        scanId ->
            new ReaderGate(
                estimateReaderCount(scanId, TENANT_ROWS_PER_READER),
                hasSplits(scanId) ? getMaxReaderCount(scanId) : 0));
  }

  /** Returns the rows that scans have visited so far, after pruning and before filters. */
  public long getScannedRowCount() {
    return scannedRowCount.get();
  }

  public ScanCounters getCounters() {
    return counters;
  }

  /** Returns the progress that the reads of all scans share. */
  public ReadProgress getReadProgress() {
    return readProgress;
  }

  /** Returns the rows that were not scanned because their partial results were cached. */
  public long getReusedRowCount() {
    return reusedRowCount.get();
  }

  public void addReusedRows(long rowCount) {
    reusedRowCount.addAndGet(rowCount);
  }

  public boolean hasSplits(int scanId) {
    return !getSplits(scanId).isEmpty();
  }

  public TableReader getReader() {
    return reader;
  }

  public DictionaryVersions getDictionaryVersions() {
    return dictionaryVersions;
  }

  public List<Split> getSplits(int scanId) {
    return splitsByScanId.get(scanId);
  }

  long getPriorNanos() {
    return priorNanos;
  }

  ReaderGate getGate(int scanId) {
    return gates[scanId];
  }

  /** Returns how many instances the splits of a scan can occupy, which is at least one. */
  public int getMaxReaderCount(int scanId) {
    return estimateReaderCount(scanId, TENANT_ROWS_PER_READER / MAX_ESTIMATION_ERROR);
  }

  private int estimateReaderCount(int scanId, int rowsPerReader) {
    long rowCount = 0;
    for (Split split : getSplits(scanId)) {
      if (split.tenant() == null) {
        return threadCount;
      }
      rowCount += split.estimatedRowCount();
    }
    return Math.clamp(rowCount / rowsPerReader, 1, threadCount);
  }

  public void addScannedRows(long rowCount) {
    scannedRowCount.addAndGet(rowCount);
  }
}
