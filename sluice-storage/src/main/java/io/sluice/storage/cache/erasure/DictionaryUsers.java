package io.sluice.storage.cache.erasure;

import io.sluice.storage.cache.dictionary.DictionarySet;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTables;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.ColumnRecord;
import io.sluice.storage.cache.load.ColumnStore;
import io.sluice.storage.cache.load.GroupWriter;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.load.LoadOutcome;
import io.sluice.storage.cache.load.SegmentLoad;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.cache.load.SegmentWriter;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.disk.RecordSelection;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.DictionaryEvent;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.UsedEntries;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The columns in memory and on disk that have the codes of one dictionary. Calls block, and throw
 * SQLSTATE 53200 if they get no memory.
 *
 * <p>A column that this class overlooks never returns a wrong value: it keeps its dictionary in
 * memory, and on disk it lacks its checkpoint and is loaded again.
 */
final class DictionaryUsers {
  private static final Duration EVICTION_RETRY_DELAY = Duration.ofSeconds(1);

  @FunctionalInterface
  private interface StoredColumnVisitor {
    void visitColumn(RecordKey key, EncodedColumn column, int rowCount, LoadBudget budget);
  }

  private final CachedTables tables;
  private final SegmentLoader loader;
  private final SharedDictionary dictionary;
  private final DictionarySet dictionarySet;
  private final SegmentKey segmentKey;
  private final DictionaryDomain domain;
  private final EvictionQueue queue;
  private final @Nullable DiskTier diskTier;
  private final int dictionaryId;

  DictionaryUsers(CachedTables tables, SegmentLoader loader, SharedDictionary dictionary) {
    this.tables = tables;
    this.loader = loader;
    this.dictionary = dictionary;
    this.dictionarySet = dictionary.getDictionarySet();
    this.segmentKey = dictionary.getKey().segmentKey();
    this.domain = dictionary.getDomain();
    this.queue = dictionarySet.getResources().queue();
    this.diskTier = dictionarySet.getResources().diskTier();
    this.dictionaryId = dictionarySet.computeDictionaryId(dictionary.getKey());
  }

  /** Returns whether the pinned dictionary is empty, or has an entry that no column uses. */
  boolean hasUnusedEntries(@Nullable RecordSelection records) {
    int entryCount = Math.max(1, domain.getDictionary().getEntryCount());
    BitSet usedCodes = new BitSet();
    visitSegments(segment -> {
      for (CachedColumn column : segment.listColumns()) {
        if (segment.getColumn(column).getDomain() == domain) {
          try (LoadBudget budget = createBudget()) {
            UsedEntries.markCodes(
                segment.getColumn(column), segment.getRowCount(), usedCodes, budget);
          }
        }
      }
    });
    if (records != null && usedCodes.nextClearBit(0) < entryCount) {
      visitStoredColumns(
          records,
          (_, column, rowCount, budget) ->
              UsedEntries.markCodes(column, rowCount, usedCodes, budget));
    }
    DictionaryEvent.VERIFIED_ENTRIES.addCount(entryCount);
    return usedCodes.nextClearBit(0) < entryCount;
  }

  /** Seals the pinned dictionary, and moves its columns to the next generation. */
  void recodeColumns() {
    dictionarySet.retireDictionary(dictionary.getKey());
    dictionary.getChain().markSealed();
    SharedDictionary successor;
    try (LoadBudget budget = createBudget()) {
      successor = dictionarySet.pinCurrentDictionary(segmentKey, budget);
    }
    successor.retainIndex();
    try {
      if (diskTier instanceof DiskTier tier) {
        visitStoredColumns(
            tier.selectRecords(tag -> tag == dictionaryId),
            (key, column, rowCount, budget) -> recodeRecord(tier, key, column, rowCount, budget));
      }
      replaceSegments();
    } finally {
      successor.releaseIndex(queue);
      queue.release(successor.releaseAndEvict());
    }
  }

  /** Replaces the segments in memory that hold the sealed dictionary. Their scans keep the old. */
  void replaceSegments() {
    visitSegments(original -> {
      FileGroup group = original.getGroup();
      LoadOutcome outcome =
          loader.runClaimed(
              SegmentLoad.forKeys(group, List.of(segmentKey), List.of(), 0),
              () -> {
                GroupWriter.writeGroup(
                    group,
                    LoadCause.DEMAND,
                    (writer, budget) -> copySegment(original, writer, budget));
                return new LoadOutcome.Loaded(List.of());
              });
      if (outcome instanceof LoadOutcome.Loaded) {
        evictWhenUnpinned(original);
        SegmentWriter.writeSegments(group, List.of(segmentKey));
      }
    });
  }

  /** Evicts the segments that hold the dictionary, once no scan reads them. */
  void evictSegments() {
    visitSegments(this::evictWhenUnpinned);
  }

  private Segment copySegment(Segment original, GroupWriter writer, LoadBudget budget) {
    Segment copy = writer.addSegment(segmentKey, original.getSourceRows());
    copy.isProtected = original.isProtected;
    for (CachedColumn column : original.listColumns()) {
      ColumnStore store = new ColumnStore(column, List.of(copy), budget);
      EncodedColumn encoded = original.getColumn(column);
      if (encoded.getDomain() == domain) {
        try (ScratchBudget scratch = new ScratchBudget(budget)) {
          store.addColumn(
              0,
              UsedEntries.copyEntries(
                  dictionarySet.getType(), encoded, copy.getRowCount(), scratch));
        }
      } else {
        store.copyColumn(0, original, column);
      }
    }
    return copy;
  }

  private void evictWhenUnpinned(Segment segment) {
    dictionarySet
        .getResources()
        .timer()
        .scheduleAction(
            EVICTION_RETRY_DELAY.toNanos(),
            () -> {
              if (!queue.evictItem(segment)) {
                evictWhenUnpinned(segment);
              }
            });
  }

  private void recodeRecord(
      DiskTier tier, RecordKey key, EncodedColumn column, int rowCount, LoadBudget budget) {
    SharedDictionary target = dictionarySet.pinCurrentDictionary(segmentKey, budget);
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      EncodedColumn recoded =
          target.adoptColumn(
              UsedEntries.copyEntries(dictionarySet.getType(), column, rowCount, scratch),
              rowCount,
              false,
              budget);
      tier.reclaimSpace();
      ColumnRecord.writeRecord(
          tier, key, recoded, recoded.getDomain() == null ? null : target, scratch);
      DictionaryEvent.RECODED_ROWS.addCount(rowCount);
    } finally {
      queue.release(target.releaseAndEvict());
    }
  }

  private void visitSegments(Consumer<Segment> visitor) {
    for (FileGroup group :
        tables.streamTables().flatMap(table -> table.listGroups().stream()).toList()) {
      if (group.tryPinSegment(segmentKey, List.of()) instanceof Segment segment) {
        try {
          if (segment.listDictionaries().contains(dictionary)) {
            visitor.accept(segment);
          }
        } finally {
          segment.releasePin();
        }
      }
    }
  }

  private void visitStoredColumns(RecordSelection records, StoredColumnVisitor visitor) {
    for (RecordKey key : records.readKeys(dictionaryId)) {
      if (diskTier != null) {
        try (LoadBudget budget = createBudget();
            ScratchBudget scratch = new ScratchBudget(budget)) {
          if (readEntry(diskTier, key, budget) instanceof BucketDirectory.Entry entry
              && diskTier.readContent(key, scratch) instanceof ByteBuffer content
              && ColumnRecord.Prefix.decode(content) instanceof ColumnRecord.Prefix prefix
              && prefix.generation() == dictionary.getKey().generation()
              && dictionary.getChain().hasCheckpoint(prefix.checkpoint())) {
            scratch.reserve(content.remaining());
            EncodedColumn column =
                SegmentCodec.decodeColumn(
                    content.position(ColumnRecord.PREFIX_BYTES),
                    dictionarySet.getType(),
                    entry.rowCount(),
                    new Interval(0, entry.rowCount()),
                    domain);
            visitor.visitColumn(key, column, entry.rowCount(), budget);
          }
        }
      }
    }
  }

  /** Returns the segment's entry in the stored directory, if that is the one of {@code key}. */
  private BucketDirectory.@Nullable Entry readEntry(
      DiskTier tier, RecordKey key, LoadBudget budget) {
    BucketDirectory directory =
        tier.readRecord(
            RecordKey.forDirectory(key.groupId(), segmentKey.getBucket()),
            budget,
            GroupWriter::decodeDirectory);
    return directory != null
            && directory.findEntry(segmentKey) instanceof BucketDirectory.Entry entry
            && entry.key().equals(segmentKey)
            && key.isColumnOf(segmentKey, directory.hashMembership(segmentKey))
        ? entry
        : null;
  }

  private LoadBudget createBudget() {
    return new LoadBudget(queue, true, 1);
  }
}
