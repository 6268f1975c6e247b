package io.sluice.storage.segmentstore.index;

import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.EntryEraser;
import io.sluice.storage.segmentstore.format.ColumnLoader;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.format.SectionDirectory.ColumnEntry;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.Segment;
import io.sluice.storage.segmentstore.manifest.StoredDictionary;
import io.sluice.storage.segmentstore.manifest.TableSegments;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Removes the values of purged rows from a partition's dictionaries. It reads only the columns that
 * have their codes, and rewrites no segment. Calls block.
 */
record DictionaryEraser(SegmentStore store, LongSupplier ids, MemoryBudget budget) {
  /** The codes of one dictionary that have been found in a segment. */
  private record Usage(StoredDictionary dictionary, BitSet codes) {
    boolean isComplete() {
      return codes.nextClearBit(0) >= dictionary.countEntries();
    }
  }

  /**
   * Returns new versions of all dictionaries of {@code manifest}. No object that they refer to has
   * an unused value of those that {@code isAffected} selects, or of a dictionary that is gone.
   */
  List<StoredDictionary> eraseValues(
      PartitionManifest manifest, Predicate<StoredDictionary> isAffected) {
    try (ScopedBudget usageBudget = new ScopedBudget(budget);
        ChunkWriter chunks = new ChunkWriter(store, ids, budget)) {
      Map<Long, Usage> usages = new HashMap<>();
      for (StoredDictionary dictionary : manifest.dictionaries().values()) {
        if (isAffected.test(dictionary)) {
          usageBudget.reserve(dictionary.countEntries() / Byte.SIZE);
          usages.put(dictionary.id(), new Usage(dictionary, new BitSet(dictionary.countEntries())));
        }
      }
      for (TableSegments table : manifest.tables().values()) {
        table.segments().forEach(segment -> markCodes(segment, usages));
      }
      List<StoredDictionary> versions = new ArrayList<>();
      for (StoredDictionary dictionary : manifest.dictionaries().values()) {
        versions.add(
            usages.get(dictionary.id()) instanceof Usage usage && !usage.isComplete()
                ? eraseEntries(usage, chunks)
                : chunks.moveSharedChunks(dictionary));
      }
      chunks.flushChunks();
      return versions;
    }
  }

  private void markCodes(Segment segment, Map<Long, Usage> usages) {
    if (segment.dictionaryIds().stream()
        .noneMatch(id -> usages.get(id) instanceof Usage usage && !usage.isComplete())) {
      return;
    }
    for (Section section : segment.sections()) {
      try (ScratchBudget scratch = new ScratchBudget(budget)) {
        for (ColumnEntry entry :
            new ColumnLoader(store, scratch).readDirectory(section).columns()) {
          if (usages.get(entry.dictionaryId()) instanceof Usage usage && !usage.isComplete()) {
            markCodes(section, entry, usage);
          }
        }
      }
    }
  }

  private void markCodes(Section section, ColumnEntry entry, Usage usage) {
    FlatVector noEntries = usage.dictionary().type().createVector();
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      EncodedColumn column =
          new ColumnLoader(store, scratch)
              .readColumn(
                  entry,
                  usage.dictionary().type(),
                  section.rowCount(),
                  new DictionaryDomain(noEntries, Dictionary.Owner.NONE));
      EntryEraser.markCodes(column, section.rowCount(), usage.codes());
    }
  }

  private StoredDictionary eraseEntries(Usage usage, ChunkWriter chunks) {
    StoredDictionary stored = usage.dictionary();
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      FlatVector entries =
          new GrowingDictionary(store, stored, scratch).getDomain().getDictionary().getValues();
      FlatVector erased = EntryEraser.eraseEntries(stored.type(), entries, usage.codes(), scratch);
      if (erased == null) {
        return chunks.moveSharedChunks(stored);
      }
      scratch.reserve(erased.getRetainedBytes());
      return stored.withContent(ids.getAsLong(), chunks.writeEntries(erased, 0));
    }
  }
}
