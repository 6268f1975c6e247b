package io.sluice.storage.cache;

import io.sluice.columnar.Value;
import io.sluice.storage.segment.ColumnTarget;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.store.ScopedBudget;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds one column to pinned segments of a file group, in memory and on disk. Calls block. */
final class ColumnStore implements ColumnTarget {
  /** A smaller segment joins its tenant's dictionary even if its own values do not repeat. */
  private static final int MIN_INDEPENDENT_ROW_COUNT = 1 << 16;

  private static final int NO_GENERATION = -1;

  private final CachedColumn column;
  private final ColumnFamily family;
  private final List<Segment> segments;
  private final LoadBudget budget;
  private final boolean isUndecided;
  private final boolean isKey;

  ColumnStore(CachedColumn column, List<Segment> segments, LoadBudget budget) {
    this.column = column;
    this.family = column.getFamily();
    this.segments = segments;
    this.budget = budget;
    this.isUndecided = !family.isReferenced();
    this.isKey = column.isReferencedKey();
  }

  @Override
  public boolean hasDictionaries() {
    return family.hasDictionaries();
  }

  @Override
  public boolean requiresDictionary(int segmentIndex) {
    Segment segment = segments.get(segmentIndex);
    return isKey
        || family.hasRepeatedValues(segment.getKey())
        || (segment.getRowCount() < MIN_INDEPENDENT_ROW_COUNT
            && family.findCurrentDomain(segment.getKey()) != null);
  }

  @Override
  public boolean acceptsDomain(int segmentIndex, DictionaryDomain domain) {
    return family.findCurrentDomain(segments.get(segmentIndex).getKey()) == domain;
  }

  @Override
  public void addColumn(int segmentIndex, EncodedColumn built) {
    Segment segment = segments.get(segmentIndex);
    publishColumn(segment, family.shareColumn(built, segment, budget));
  }

  /** Writes the column if the segment has it, and {@code diskTier} does not. */
  void storeColumn(int segmentIndex, DiskTier diskTier) {
    Segment segment = segments.get(segmentIndex);
    if (segment.getRowCount() == 0
        || !segment.hasColumn(column)
        || findConstant(column, segment.getKey()) != null) {
      return;
    }
    RecordKey key = createRecordKey(segment);
    if (!diskTier.hasRecord(key)) {
      try (ScopedBudget scratch = new ScopedBudget(budget)) {
        writeColumn(key, segment, diskTier, scratch);
      }
    }
  }

  /** Returns the value of {@code column} if it follows from {@code key}, or else null. */
  static @Nullable Value findConstant(CachedColumn column, SegmentKey key) {
    return column.isTenantColumn() && key instanceof SegmentKey.Tenant(Value tenant)
        ? tenant
        : null;
  }

  /** Adds the column if it follows from the segment's key, and returns whether it does. */
  boolean tryDeriveColumn(int segmentIndex) {
    Segment segment = segments.get(segmentIndex);
    Value tenant = findConstant(column, segment.getKey());
    if (tenant != null) {
      addColumn(
          segmentIndex,
          SegmentBuilder.buildTenantColumn(family.getType(), tenant, segment.getRowCount()));
    }
    return tenant != null;
  }

  /** Adds the column if the disk tier has it, and returns whether it does. */
  boolean tryRestoreColumn(int segmentIndex) {
    Segment segment = segments.get(segmentIndex);
    DiskTier diskTier = segment.getGroup().findDiskTier();
    if (diskTier == null) {
      return false;
    }
    RecordKey key = createRecordKey(segment);
    EncodedColumn stored = diskTier.readRecord(key, budget, input -> decodeColumn(segment, input));
    if (stored == null || (isKey && DictionaryDomain.mayBeKey(stored))) {
      diskTier.removeRecord(key);
      return false;
    }
    publishColumn(segment, stored);
    return true;
  }

  private void publishColumn(Segment segment, EncodedColumn encoded) {
    budget.reserveForItem(encoded.getRetainedBytes(), segment);
    segment.addColumn(column, encoded, isUndecided && DictionaryDomain.mayBeKey(encoded));
  }

  /** Writes the dictionary entries that the column uses, and then the column. */
  private void writeColumn(
      RecordKey key, Segment segment, DiskTier diskTier, ScopedBudget scratch) {
    EncodedColumn encoded = segment.getColumn(column);
    scratch.reserve(encoded.getRetainedBytes());
    ByteBuffer content = SegmentCodec.allocateBuffer(encoded.getRetainedBytes());
    DictionaryDomain domain = encoded.getDomain();
    int dictionaryId = RecordIndex.NO_DICTIONARY;
    if (domain == null) {
      content.putInt(NO_GENERATION);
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

  private @Nullable EncodedColumn decodeColumn(Segment segment, ByteBuffer input) {
    int generation = input.getInt();
    DictionaryDomain domain = null;
    if (generation != NO_GENERATION) {
      SharedDictionary dictionary =
          segment.attachDictionary(
              family.pinDictionary(new SharedDictionary.Key(segment.getKey(), generation), budget));
      if (!dictionary.getChain().hasCheckpoint(input.getLong())) {
        return null;
      }
      domain = dictionary.getDomain();
    }
    return SegmentCodec.decodeColumn(input, family.getType(), segment.getRowCount(), domain);
  }

  private RecordKey createRecordKey(Segment segment) {
    return RecordKey.forSegment(segment.getGroup(), segment.getKey(), column);
  }
}
