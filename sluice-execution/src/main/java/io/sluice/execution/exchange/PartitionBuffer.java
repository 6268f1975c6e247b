package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.execution.spill.RowGrouper;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of all consumer partitions in their order of arrival. Once it is
 * <em>sealed</em>, it sorts them by partition and sends them in steps, after which it is empty
 * again. A row thus costs the same for any number of partitions. One thread uses it at a time.
 */
final class PartitionBuffer {
  /** A row's partition and its position in the sorted order. */
  private static final int SORT_BYTES_PER_ROW = 2 * Integer.BYTES;

  /** A frame has about this much at most, even if its codes have to be decoded. */
  private static final int MAX_FRAME_BYTES = 2 << 20;

  /** A step sends to further targets until it has sent this many rows. */
  private static final int MIN_STEP_ROW_COUNT = 4 * Batch.MAX_ROW_COUNT;

  private final ExchangeDefinition definition;
  private final ExchangeTargets targets;
  private final MemoryAccount memory;
  private final int partitionCount;
  private final RowGrouper grouper;
  private RowBuffer rows;

  /** The rows of one frame, in the order of their sections. */
  private @Nullable RowBuffer frameRows;

  private int[] sortedRows = {};

  /** Whether every row has come in a batch with {@link Batch#hasUniqueKeys}. */
  private boolean hasUniqueKeys = true;

  // The progress of a sealed buffer.
  private int sentTargetCount;
  private int nextQueueIndex;
  private int sentQueueRowCount;

  PartitionBuffer(ExchangeDefinition definition, ExchangeTargets targets, MemoryAccount memory) {
    this.definition = definition;
    this.targets = targets;
    this.memory = memory;
    this.partitionCount = targets.getPartitionCount();
    this.grouper = new RowGrouper(partitionCount);
    this.rows = new RowBuffer(definition.types());
  }

  long getUsedBytes() {
    return rows.getUsedBytes()
        + (partitionCount > 1 ? (long) SORT_BYTES_PER_ROW * rows.getRowCount() : 0);
  }

  /**
   * Returns whether the rows have {@code bufferBytes}, or a batch for each partition. Only the
   * bytes limit the rows for several nodes, since each frame costs a message.
   */
  boolean isFull(int bufferBytes) {
    return getUsedBytes() >= bufferBytes
        || (targets.getTargetCount() == 1
            && rows.getRowCount() >= (long) Batch.MAX_ROW_COUNT * partitionCount);
  }

  /**
   * Returns whether {@code batch} may join the present rows. Large strings get a buffer of their
   * own, which spares them a copy.
   */
  boolean acceptsBatch(Batch batch) {
    long stringBytes = 0;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      stringBytes +=
          batch.getColumn(index) instanceof BytesVector strings ? strings.getDataLength() : 0;
    }
    return rows.getRowCount() == 0
        || (stringBytes < MAX_FRAME_BYTES
            && rows.acceptsBatch(batch)
            && (partitionCount > 1
                || rows.getRowCount() + batch.getRowCount() <= Batch.MAX_ROW_COUNT));
  }

  /**
   * Copies {@code batch}, and returns an array into which the caller writes the partition of each
   * of its rows, from index {@link #getRowCount} minus their count on.
   */
  int[] appendBatch(Batch batch, IntPredicate keepsCodes) {
    hasUniqueKeys &= batch.hasUniqueKeys();
    rows.appendBatch(batch, keepsCodes);
    return grouper.extendPartitionBuffer(partitionCount > 1 ? rows.getRowCount() : 0);
  }

  int getRowCount() {
    return rows.getRowCount();
  }

  /**
   * Returns the buffer to which the caller appends at most {@code rowCount} rows in some columns,
   * before it calls {@link #completeRows}. The NULLs of the other columns are reserved now.
   */
  RowBuffer prepareRows(int rowCount) {
    memory.reserve((long) Long.BYTES * rowCount * definition.types().size());
    return rows;
  }

  void completeRows(int rowCount, int partition) {
    hasUniqueKeys = false;
    rows.completeRows(rowCount);
    int endRow = rows.getRowCount();
    Arrays.fill(grouper.extendPartitionBuffer(endRow), endRow - rowCount, endRow, partition);
  }

  void updateReservation() {
    memory.resizeReservation(getRetainedBytes());
  }

  /**
   * Sends a bounded part of the rows, and returns whether none remains.
   *
   * @param flush applies to the last rows of each target
   */
  boolean sendRows(ExchangeTargets.Flush flush, int bufferBytes) {
    if (partitionCount == 1) {
      return sendAllRows(flush, bufferBytes);
    }
    if (sentTargetCount == 0 && nextQueueIndex == 0 && sentQueueRowCount == 0) {
      sortedRows = grouper.groupRows(rows.getRowCount());
    }
    int targetCount = targets.getTargetCount();
    int maxRowCount = computeMaxFrameRowCount();
    for (int rowCount = 0; rowCount < MIN_STEP_ROW_COUNT && sentTargetCount < targetCount; ) {
      // Remote targets go first, so that their transfer overlaps the work of the local consumers.
      int target = (targets.getOwnIndex() + 1 + sentTargetCount) % targetCount;
      List<Section> sections = takeSections(target, maxRowCount);
      boolean endsTarget = nextQueueIndex * targetCount + target >= partitionCount;
      sendSections(target, sections, endsTarget ? flush : ExchangeTargets.Flush.PARTIAL);
      rowCount += sections.stream().mapToInt(Section::rowCount).sum();
      sentTargetCount += endsTarget ? 1 : 0;
      nextQueueIndex = endsTarget ? 0 : nextQueueIndex;
    }
    if (sentTargetCount < targetCount) {
      updateReservation();
      return false;
    }
    clearRows(flush, bufferBytes);
    return true;
  }

  void close() {
    memory.releaseAll();
  }

  /** The rows of a single partition are at most a batch, and need no sort. */
  private boolean sendAllRows(ExchangeTargets.Flush flush, int bufferBytes) {
    Batch batch = viewRows(rows);
    List<Section> sections =
        batch.getRowCount() == 0 ? List.of() : List.of(new Section(0, 0, batch.getRowCount()));
    if (targets.hasStreams(0)) {
      targets.sendFrame(0, batch, sections, flush);
    }
    if (targets.hasInbox(0)) {
      targets.addBatches(
          sections,
          _ ->
              keepsArrays(flush, bufferBytes)
                  ? batch.copyBatch(targets.acquireColumns())
                  : takeRows(),
          flush);
    }
    clearRows(flush, bufferBytes);
    return true;
  }

  /** Gives up the rows with their arrays and their reservation. */
  private Batch takeRows() {
    Batch batch = viewRows(rows);
    rows = new RowBuffer(definition.types());
    memory.releaseAll();
    return batch;
  }

  /** Lists the next rows of {@code target}, by their positions in {@link #sortedRows}. */
  private List<Section> takeSections(int target, int maxRowCount) {
    List<Section> sections = new ArrayList<>();
    int rowCount = 0;
    for (int partition = nextQueueIndex * targets.getTargetCount() + target;
        partition < partitionCount; ) {
      int remainingCount = grouper.getCount(partition) - sentQueueRowCount;
      int count = Math.min(remainingCount, Math.min(Batch.MAX_ROW_COUNT, maxRowCount - rowCount));
      if (remainingCount == 0) {
        partition += targets.getTargetCount();
        nextQueueIndex++;
        sentQueueRowCount = 0;
      } else if (count == 0) {
        break;
      } else {
        sections.add(
            new Section(nextQueueIndex, grouper.getOffset(partition) + sentQueueRowCount, count));
        sentQueueRowCount += count;
        rowCount += count;
      }
    }
    return sections;
  }

  private void sendSections(int target, List<Section> sections, ExchangeTargets.Flush flush) {
    Batch source = viewRows(rows);
    if (targets.hasInbox(target)) {
      targets.addBatches(sections, section -> copySection(source, section), flush);
    } else if (sections.isEmpty() || (sections.size() == 1 && isWhole(sections.getFirst()))) {
      targets.sendFrame(target, source, sections, flush);
    } else {
      RowBuffer gathered =
          Objects.requireNonNullElseGet(frameRows, () -> new RowBuffer(definition.types()));
      frameRows = gathered;
      gathered.gatherSections(source, sortedRows, sections);
      targets.sendFrame(target, viewRows(gathered), sections, flush);
    }
  }

  private Batch copySection(Batch source, Section section) {
    return isWhole(section) && rows.getUsedBytes() >= MAX_FRAME_BYTES
        ? takeRows()
        : source.copyRows(
            sortedRows, section.startRow(), section.rowCount(), targets.acquireColumns());
  }

  private boolean isWhole(Section section) {
    return section.rowCount() == rows.getRowCount();
  }

  private int computeMaxFrameRowCount() {
    long rowBytes = 1 + rows.getUsedBytes() / Math.max(1, rows.getRowCount());
    Batch batch = rows.viewBatch();
    for (int index = 0; index < batch.getColumnCount(); index++) {
      rowBytes +=
          batch.getColumn(index) instanceof DictionaryVector codes
              ? codes.getDictionary().getMaxStringBytes()
              : 0;
    }
    return (int) Math.max(1, MAX_FRAME_BYTES / rowBytes);
  }

  private Batch viewRows(RowBuffer buffer) {
    Batch batch = buffer.viewBatch();
    batch.setUniqueKeys(hasUniqueKeys);
    return batch;
  }

  /** Capacity far beyond the buffer size remains after large batches, and is given up. */
  private boolean keepsArrays(ExchangeTargets.Flush flush, int bufferBytes) {
    return flush == ExchangeTargets.Flush.PARTIAL && getRetainedBytes() <= 4L * bufferBytes;
  }

  private void clearRows(ExchangeTargets.Flush flush, int bufferBytes) {
    if (keepsArrays(flush, bufferBytes)) {
      rows.clear();
      updateReservation();
    } else {
      var _ = takeRows();
      frameRows = null;
      sortedRows = new int[0];
      grouper.releaseBuffers();
    }
    hasUniqueKeys = true;
    sentTargetCount = 0;
  }

  private long getRetainedBytes() {
    return rows.viewBatch().getRetainedBytes()
        + (frameRows == null ? 0 : frameRows.viewBatch().getRetainedBytes())
        + grouper.getRetainedBytes();
  }
}
