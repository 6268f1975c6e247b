package io.sluice.storage.cache.load;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Value;
import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.resource.CacheItem;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.ReadBuffer;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.ColumnHead;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RowMask;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segment.SourceRows;
import io.sluice.storage.source.Int64Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One scan's access to a segment in the disk tier. It pins the columns that are in memory and the
 * dictionaries of the others, whose rows it reads past the cache. One thread at a time reads; calls
 * block.
 *
 * <p>Memory that the cache refuses is taken from the caller's grant. If that fails too, a call
 * throws SQLSTATE 53200.
 */
public final class StoredSegment extends CacheItem {
  /** Which columns enter the cache. */
  public enum Admission {
    BY_VALUE,
    /** No column, but dictionaries by their value. */
    DICTIONARIES,
    INTO_FREE_MEMORY,
    NONE
  }

  private final FileGroup group;
  private final BucketDirectory.Entry entry;
  private final Segment.Identity identity;
  private final Admission admission;
  private final DiskTier diskTier;
  private final EvictionQueue queue;
  private final List<CachedColumn> columns;

  /** By scan position, the columns of which all rows are in memory. */
  private final @Nullable EncodedColumn[] residentColumns;

  /** By scan position, the records of the other columns. */
  private final @Nullable ColumnRecord[] records;

  private final List<SharedDictionary> dictionaries = new ArrayList<>(0);
  private @Nullable Segment segment;
  private @Nullable RowMask mask;
  private long storedBytes;

  private StoredSegment(
      FileGroup group,
      BucketDirectory.Entry entry,
      List<CachedColumn> columns,
      Admission admission) {
    this.admission = admission;
    this.group = group;
    this.entry = entry;
    this.identity = Segment.createIdentity(group, entry.key());
    this.diskTier = requireNonNull(group.findDiskTier());
    this.queue = group.getResources().queue();
    this.columns = columns;
    this.residentColumns = new EncodedColumn[columns.size()];
    this.records = new ColumnRecord[columns.size()];
  }

  /** Reads those directories of {@code buckets} that are stored. */
  public static void restoreDirectories(FileGroup group, BitSet buckets, MemoryGrant grant) {
    try (LoadBudget budget = new LoadBudget(group.getResources().queue(), grant);
        GroupWriter writer = new GroupWriter(group, budget)) {
      writer.restoreDirectories(buckets);
    }
  }

  /**
   * Returns the segment with one reference, or null if a column is neither in memory nor on disk.
   */
  public static @Nullable StoredSegment openSegment(
      SegmentLoader loader,
      GroupView view,
      BucketDirectory.Entry entry,
      List<CachedColumn> columns,
      Admission admission,
      MemoryGrant grant) {
    StoredSegment stored = new StoredSegment(view.getGroup(), entry, columns, admission);
    try {
      if (!stored.tryLocateColumns()) {
        return null;
      }
      stored.admitColumns(loader);
      if (!stored.tryReadMask(view, grant)) {
        return null;
      }
      stored.addPin();
      return stored;
    } finally {
      stored.releaseReference();
    }
  }

  /** Releases a pin. The last one releases all that the segment holds. Thread-safe. */
  public void releaseReference() {
    releasePin();
    long evictedBytes = tryEvict();
    if (evictedBytes > 0) {
      queue.release(evictedBytes);
    }
  }

  public Segment.Identity getIdentity() {
    return identity;
  }

  /** Returns the scan position of the time column, or -1. */
  public int getTimePosition() {
    int position = columns.size() - 1;
    while (position >= 0 && !columns.get(position).isTimeColumn()) {
      position--;
    }
    return position;
  }

  public @Nullable RowMask findMask() {
    return mask;
  }

  /** Returns the size of the columns of which all rows are in memory. */
  public long countResidentBytes() {
    long byteCount = 0;
    for (EncodedColumn column : residentColumns) {
      byteCount += column == null ? 0 : column.getRetainedBytes();
    }
    return byteCount;
  }

  /** Returns the mean size of a row in the columns that have to be read. */
  public double estimateRowBytes() {
    return (double) storedBytes / entry.rowCount();
  }

  /**
   * Returns {@code rows} without the blocks at their ends in which the time column at {@code
   * position} is outside {@code range}.
   */
  public Interval narrowRows(int position, Int64Range range, Interval rows, MemoryGrant grant) {
    if (!columns.get(position).isTimeColumn()) {
      return rows;
    } else if (residentColumns[position] instanceof EncodedColumn column) {
      return column.findRows(range, rows);
    }
    ColumnHead head = readHead(requireNonNull(records[position]), new Interval(0, 0), grant);
    return head == null || !head.wrapNoRows().isSorted()
        ? rows
        : head.narrowRows(rows, range.low(), range.high());
  }

  /**
   * Returns columns in which {@code rows} may be read while {@code buffer} has a reference, or null
   * if a record is lost.
   *
   * @param searchedRange set if the time column is only searched for this range
   */
  public synchronized EncodedColumn @Nullable [] readRows(
      Interval rows, @Nullable Int64Range searchedRange, ReadBuffer buffer) {
    EncodedColumn[] encoded = new EncodedColumn[columns.size()];
    for (int position = 0; position < encoded.length; position++) {
      EncodedColumn column = residentColumns[position];
      Int64Range range = columns.get(position).isTimeColumn() ? searchedRange : null;
      if (records[position] instanceof ColumnRecord record
          && readHead(record, rows, buffer.getGrant()) instanceof ColumnHead head) {
        column =
            record.readRows(
                range == null ? rows : findSearchedRows(head.wrapNoRows(), range, rows), buffer);
      }
      if (column == null) {
        return null;
      }
      encoded[position] = column;
    }
    return encoded;
  }

  /**
   * Returns columns with their bounds and dictionaries, or null if a record is lost. Reads no row.
   */
  public EncodedColumn @Nullable [] readHeads(MemoryGrant grant) {
    EncodedColumn[] encoded = new EncodedColumn[columns.size()];
    for (int position = 0; position < encoded.length; position++) {
      EncodedColumn column = residentColumns[position];
      if (records[position] instanceof ColumnRecord record
          && readHead(record, new Interval(0, 0), grant) instanceof ColumnHead head) {
        column = head.wrapNoRows();
      }
      if (column == null) {
        return null;
      }
      encoded[position] = column;
    }
    return encoded;
  }

  @Override
  public long detachItem() {
    if (segment != null) {
      segment.releasePin();
    }
    long evictedBytes = 0;
    for (SharedDictionary dictionary : dictionaries) {
      evictedBytes += dictionary.releaseAndEvict();
    }
    return evictedBytes;
  }

  private @Nullable ColumnHead readHead(ColumnRecord record, Interval nextRows, MemoryGrant grant) {
    if (record.findHead() != null) {
      return record.findHead();
    }
    try (LoadBudget budget = new LoadBudget(queue, grant)) {
      ColumnHead head = record.readHead(nextRows, this::holdDictionary, budget);
      budget.reserveForItem(record.countHeadBytes(), this);
      return head;
    }
  }

  private void holdDictionary(SharedDictionary dictionary) {
    if (admission == Admission.BY_VALUE || admission == Admission.DICTIONARIES) {
      dictionary.recordMiss();
    }
    dictionaries.add(dictionary);
  }

  private boolean tryLocateColumns() {
    Segment cached = group.tryPinSegment(entry.key(), List.of());
    segment = cached;
    for (int position = 0; position < records.length; position++) {
      CachedColumn column = columns.get(position);
      if (cached != null && cached.hasColumn(column)) {
        residentColumns[position] = cached.getColumn(column);
      } else if (ColumnStore.findConstant(column, entry.key()) instanceof Value tenant) {
        residentColumns[position] =
            SegmentBuilder.buildTenantColumn(
                column.getDictionarySet().getType(), tenant, entry.rowCount());
      } else {
        ColumnRecord record = new ColumnRecord(diskTier, group, entry, column);
        int recordBytes = record.countStoredBytes();
        if (recordBytes == 0) {
          return false;
        }
        records[position] = record;
        storedBytes += recordBytes;
      }
    }
    return true;
  }

  /**
   * Loads the columns that the cache takes. A column that it does not take now is read like the
   * others.
   */
  private void admitColumns(SegmentLoader loader) {
    long nanos = group.getResources().clock().getNanos();
    List<CachedColumn> admitted = listAdmittedColumns();
    if (!admitted.isEmpty()
        && loader.restoreSegments(
                SegmentLoad.forKeys(group, List.of(entry.key()), admitted, 0),
                admission == Admission.BY_VALUE ? LoadCause.DEMAND : LoadCause.SPECULATION)
            instanceof LoadOutcome.Loaded(var segments)) {
      segments.forEach(this::adoptSegment);
    }
    if (segment != null) {
      segment.recordUse(nanos, admission == Admission.BY_VALUE);
    } else if (admission == Admission.BY_VALUE) {
      group.recordUse(entry.key(), nanos);
    }
  }

  private List<CachedColumn> listAdmittedColumns() {
    if (admission == Admission.NONE
        || admission == Admission.DICTIONARIES
        || (admission == Admission.INTO_FREE_MEMORY && !queue.hasFreeBytes(storedBytes))) {
      return List.of();
    }
    double frequency = group.estimateFrequency(entry.key());
    List<CachedColumn> admitted = new ArrayList<>();
    for (int position = 0; position < records.length; position++) {
      ColumnRecord record = records[position];
      CachedColumn column = columns.get(position);
      if (record != null
          && (admission == Admission.INTO_FREE_MEMORY
              || queue.admitsValue(frequency * column.estimateWeight(record.countStoredBytes())))) {
        admitted.add(column);
      }
    }
    for (CachedColumn column : columns) {
      if ((segment != null || storedBytes == 0 || !admitted.isEmpty())
          && ColumnStore.findConstant(column, entry.key()) != null
          && !group.hasColumn(entry.key(), column)) {
        admitted.add(column);
      }
    }
    return admitted;
  }

  /** Takes over a pin of {@code loaded}, and uses its columns. */
  private void adoptSegment(Segment loaded) {
    if (segment != null) {
      segment.releasePin();
    }
    segment = loaded;
    for (int position = 0; position < records.length; position++) {
      ColumnRecord record = records[position];
      if (loaded.hasColumn(columns.get(position))) {
        residentColumns[position] = loaded.getColumn(columns.get(position));
        storedBytes -= record == null ? 0 : record.countStoredBytes();
        records[position] = null;
      }
    }
  }

  private boolean tryReadMask(GroupView view, MemoryGrant grant) {
    if (segment != null) {
      mask = segment.findMask(view);
    } else if (!view.getExcludedRows().isEmpty()) {
      try (LoadBudget budget = new LoadBudget(queue, grant)) {
        SourceRows rows =
            diskTier.readRecord(
                group.createRecordKey(entry.key(), null), budget, SegmentCodec::decodeRows);
        if (rows == null) {
          return false;
        }
        budget.reserveForItem(entry.rowCount() / Byte.SIZE, this);
        mask = RowMask.maskRows(rows, view.getExcludedRows());
      }
    }
    return true;
  }

  /**
   * Returns those of {@code rows} that a search for {@code range} may read. Bounds decide it in the
   * other blocks.
   */
  private static Interval findSearchedRows(EncodedColumn column, Int64Range range, Interval rows) {
    IntPredicate isInRange =
        row ->
            column.isSorted()
                && range.containsValue(column.getLowerBound(row, row))
                && range.containsValue(column.getUpperBound(row, row));
    return ColumnHead.trimBlocks(rows, isInRange);
  }
}
