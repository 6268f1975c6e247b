package io.sluice.storage.cache.load;

import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.ReadBuffer;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.disk.RecordReader;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.ColumnHead;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The disk tier's record of one column of a segment: the generation and a checkpoint of its shared
 * dictionary, and then the encoded column. Calls block.
 */
public final class ColumnRecord {
  private static final int NO_GENERATION = -1;
  public static final int PREFIX_BYTES = Integer.BYTES + Long.BYTES;

  /** Reading fewer bytes costs less than the second read that would skip them. */
  private static final int MIN_SKIPPED_BYTES = 16 * 1024;

  /** A head of at most this size is covered by the reservation of the read buffer. */
  private static final int UNRESERVED_HEAD_BYTES = 4 * 1024;

  /** The start of the record of a column with a shared dictionary. */
  public record Prefix(int generation, long checkpoint) {
    /** Returns null if the column in {@code content} has no shared dictionary. */
    public static @Nullable Prefix decode(ByteBuffer content) {
      int generation = content.getInt(0);
      return generation == NO_GENERATION
          ? null
          : new Prefix(generation, content.getLong(Integer.BYTES));
    }

    public ByteBuffer encode(ByteBuffer output) {
      return output.putInt(generation).putLong(checkpoint);
    }
  }

  private final DiskTier diskTier;
  private final BucketDirectory.Entry entry;
  private final CachedColumn column;
  private final RecordKey key;

  /** Null if the column is not stored. */
  private final @Nullable RecordReader record;

  /** Null until it has been read. */
  private @Nullable ColumnHead head;

  private int bodyOffset;

  ColumnRecord(
      DiskTier diskTier, FileGroup group, BucketDirectory.Entry entry, CachedColumn column) {
    this.diskTier = diskTier;
    this.entry = entry;
    this.column = column;
    this.key = group.createRecordKey(entry.key(), column);
    this.record = diskTier.findRecord(key);
  }

  ColumnRecord(DiskTier diskTier, Segment segment, CachedColumn column) {
    this(
        diskTier,
        segment.getGroup(),
        new BucketDirectory.Entry(segment.getKey(), segment.getRowCount()),
        column);
  }

  /** Returns the size of the record, or 0 if none is stored. */
  int countStoredBytes() {
    return record == null ? 0 : record.getLength();
  }

  /**
   * Writes the column of the pinned segment unless it is stored, after the dictionary entries that
   * it uses.
   */
  void writeColumn(Segment segment, LoadBudget budget) {
    if (record != null) {
      return;
    }
    EncodedColumn encoded = segment.getColumn(column);
    DictionaryDomain domain = encoded.getDomain();
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      writeRecord(
          diskTier, key, encoded, domain == null ? null : segment.getDictionary(domain), scratch);
    }
  }

  /** Writes {@code encoded} after the entries of its pinned {@code dictionary}, unless sealed. */
  public static void writeRecord(
      DiskTier diskTier,
      RecordKey key,
      EncodedColumn encoded,
      @Nullable SharedDictionary dictionary,
      MemoryBudget scratch) {
    if (dictionary != null && dictionary.isSealed()) {
      return;
    }
    ByteBuffer content = SegmentCodec.allocateBuffer(encoded.getRetainedBytes(), scratch);
    int dictionaryId = DiskTier.NO_DICTIONARY;
    if (dictionary == null) {
      content.putInt(NO_GENERATION).putLong(0);
    } else {
      content
          .putInt(dictionary.getKey().generation())
          .putLong(dictionary.getChain().saveEntries(dictionary.getDomain(), diskTier, scratch));
      dictionaryId = dictionary.getChain().computeDictionaryId();
    }
    SegmentCodec.encodeColumn(encoded, content);
    diskTier.writeRecord(key, dictionaryId, content.flip());
  }

  /**
   * Returns the column with an array of its own, or null if no usable one is stored.
   *
   * @param dictionaryHolder takes over a pin of the column's dictionary
   */
  @Nullable EncodedColumn readColumn(
      Consumer<SharedDictionary> dictionaryHolder, LoadBudget budget) {
    Interval rows = new Interval(0, entry.rowCount());
    ColumnHead opened = readHead(rows, dictionaryHolder, budget);
    if (opened == null || record == null) {
      return null;
    }
    int length = opened.locateRows(rows).getLength();
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      byte[] body = scratch.allocateBytes(length + ColumnHead.PADDING_BYTES);
      return record.tryRead(bodyOffset, length, 0, body, 0) ? opened.wrapBody(body, 0, rows) : null;
    }
  }

  /** Reads {@code rows} after the head. Returns null if the record has been lost. */
  @Nullable EncodedColumn readRows(Interval rows, ReadBuffer buffer) {
    return record == null || head == null
        ? null
        : buffer.readColumn(record, bodyOffset, head, rows);
  }

  @Nullable ColumnHead findHead() {
    return head;
  }

  /** Returns the bytes that the holder of the head has to reserve. */
  long countHeadBytes() {
    return bodyOffset <= UNRESERVED_HEAD_BYTES ? 0 : bodyOffset;
  }

  /**
   * Returns the head, or null if no usable column is stored. The same read takes {@code nextRows}
   * if they are near.
   */
  @Nullable ColumnHead readHead(
      Interval nextRows, Consumer<SharedDictionary> dictionaryHolder, LoadBudget budget) {
    ByteBuffer prefix =
        ByteBuffer.allocate(PREFIX_BYTES + Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    int readAheadOffset =
        PREFIX_BYTES
            + SegmentCodec.countHeadBytes(entry.rowCount())
            + (estimateOffset(nextRows.start()) < MIN_SKIPPED_BYTES
                ? estimateOffset(nextRows.end())
                : 0);
    if (record == null || !record.tryRead(0, prefix.limit(), readAheadOffset, prefix.array(), 0)) {
      return null;
    }
    int generation = prefix.getInt();
    long checkpoint = prefix.getLong();
    int length = prefix.getInt();
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      bodyOffset = PREFIX_BYTES + length;
      scratch.reserve(countHeadBytes());
      byte[] bytes = countHeadBytes() == 0 ? new byte[length] : scratch.allocateBytes(length);
      if (!record.tryRead(PREFIX_BYTES, length, readAheadOffset, bytes, 0)) {
        return null;
      }
      SharedDictionary dictionary = null;
      if (generation != NO_GENERATION) {
        dictionary =
            column
                .getDictionarySet()
                .pinDictionary(new SharedDictionary.Key(entry.key(), generation), budget);
        dictionaryHolder.accept(dictionary);
      }
      head =
          dictionary == null || dictionary.getChain().hasCheckpoint(checkpoint)
              ? decodeHead(bytes, dictionary)
              : null;
    }
    if (head == null) {
      diskTier.removeRecord(key);
    }
    return head;
  }

  /**
   * Returns null for a column without a dictionary that has become a join key since it was stored.
   */
  private @Nullable ColumnHead decodeHead(byte[] bytes, @Nullable SharedDictionary dictionary) {
    ColumnHead decoded =
        SegmentCodec.decodeHead(
            ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN),
            column.getDictionarySet().getType(),
            entry.rowCount(),
            dictionary == null ? null : dictionary.getDomain());
    return column.isReferencedKey() && DictionaryDomain.mayBeKey(decoded.wrapNoRows())
        ? null
        : decoded;
  }

  private int estimateOffset(int row) {
    return (int) ((long) countStoredBytes() * row / entry.rowCount());
  }
}
