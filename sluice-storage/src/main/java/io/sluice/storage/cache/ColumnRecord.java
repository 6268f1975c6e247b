package io.sluice.storage.cache;

import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.disk.RecordSelector;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The disk tier's record of one column of a segment: the generation and a checkpoint of its shared
 * dictionary, and then the encoded column. Calls block.
 */
final class ColumnRecord {
  private static final int NO_GENERATION = -1;
  private static final int PREFIX_BYTES = Integer.BYTES + Long.BYTES;

  /** Reading fewer rows costs less than the second read that would skip them. */
  private static final int MIN_SKIPPED_ROW_COUNT = 16 * 1024;

  private final DiskTier diskTier;
  private final BucketDirectory.Entry entry;
  private final CachedColumn column;
  private final RecordKey key;

  private record RowSelector(int rowCount, Interval rows) implements RecordSelector {
    @Override
    public int countHeadBytes(int contentBytes) {
      long headRowCount = rows.start() < MIN_SKIPPED_ROW_COUNT ? rows.end() : 0;
      return (int)
          Math.min(
              contentBytes,
              PREFIX_BYTES
                  + SegmentCodec.countHeadBytes(rowCount)
                  + contentBytes * headRowCount / rowCount);
    }

    @Override
    public Interval locateBody(ByteBuffer content) {
      return SegmentCodec.locateRows(content, PREFIX_BYTES, rowCount, rows);
    }
  }

  ColumnRecord(
      DiskTier diskTier, FileGroup group, BucketDirectory.Entry entry, CachedColumn column) {
    this.diskTier = diskTier;
    this.entry = entry;
    this.column = column;
    this.key = group.createRecordKey(entry.key(), column);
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
    return diskTier.countRecordBytes(key);
  }

  /**
   * Writes the column of the pinned segment unless it is stored, after the dictionary entries that
   * it uses.
   */
  void writeColumn(Segment segment, LoadBudget budget) {
    if (diskTier.hasRecord(key)) {
      return;
    }
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      EncodedColumn encoded = segment.getColumn(column);
      ByteBuffer content = SegmentCodec.allocateBuffer(encoded.getRetainedBytes(), scratch);
      DictionaryDomain domain = encoded.getDomain();
      int dictionaryId = DiskTier.NO_DICTIONARY;
      if (domain == null) {
        content.putInt(NO_GENERATION).putLong(0);
      } else {
        SharedDictionary dictionary = segment.getDictionary(domain);
        content
            .putInt(dictionary.getKey().generation())
            .putLong(dictionary.getChain().saveEntries(domain, diskTier, scratch));
        dictionaryId = dictionary.getChain().computeDictionaryId();
      }
      SegmentCodec.encodeColumn(encoded, content);
      diskTier.writeRecord(key, dictionaryId, content.flip());
    }
  }

  /**
   * Returns a column in which at least {@code rows} may be read, or null if no usable one is
   * stored.
   *
   * @param dictionaryHolder takes over a pin of the column's dictionary
   */
  @Nullable EncodedColumn readColumn(
      Interval rows, Consumer<SharedDictionary> dictionaryHolder, LoadBudget budget) {
    EncodedColumn stored =
        diskTier.readRecord(
            key,
            new RowSelector(entry.rowCount(), rows),
            budget,
            input -> decodeColumn(input, rows, dictionaryHolder, budget));
    if (stored == null || (column.isReferencedKey() && DictionaryDomain.mayBeKey(stored))) {
      diskTier.removeRecord(key);
      return null;
    }
    return stored;
  }

  private @Nullable EncodedColumn decodeColumn(
      ByteBuffer input,
      Interval rows,
      Consumer<SharedDictionary> dictionaryHolder,
      LoadBudget budget) {
    int generation = input.getInt();
    long checkpoint = input.getLong();
    DictionaryDomain domain = null;
    if (generation != NO_GENERATION) {
      SharedDictionary dictionary =
          column
              .getFamily()
              .pinDictionary(new SharedDictionary.Key(entry.key(), generation), budget);
      dictionaryHolder.accept(dictionary);
      if (!dictionary.getChain().hasCheckpoint(checkpoint)) {
        return null;
      }

      domain = dictionary.getDomain();
    }
    return SegmentCodec.decodeColumn(
        input, column.getFamily().getType(), entry.rowCount(), rows, domain);
  }
}
