package io.sluice.storage.segmentstore.index;

import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segmentstore.format.ColumnLoader;
import io.sluice.storage.segmentstore.manifest.StoredDictionary;
import io.sluice.storage.segmentstore.manifest.StoredDictionary.Chunk;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stored dictionary and the entries that one compaction adds. It is read on its first use. */
final class GrowingDictionary {
  private static final int SLACK_DIVISOR = 8;

  private final SegmentStore store;
  private final StoredDictionary stored;
  private final int storedEntryCount;
  private final MemoryBudget budget;
  private final ScopedBudget entryBudget;
  private @Nullable DictionaryDomain domain;
  private long rowCount;

  GrowingDictionary(SegmentStore store, StoredDictionary stored, MemoryBudget budget) {
    this.store = store;
    this.stored = stored;
    this.storedEntryCount = stored.countEntries();
    this.budget = budget;
    this.entryBudget = new ScopedBudget(budget);
  }

  long getId() {
    return stored.id();
  }

  Value getTenant() {
    return stored.tenant();
  }

  /** Returns how many rows have its codes. */
  long getRowCount() {
    return rowCount;
  }

  void addRows(long count) {
    rowCount += count;
  }

  int countEntries() {
    return domain == null ? storedEntryCount : domain.getDictionary().getEntryCount();
  }

  long countBytes() {
    return domain == null ? stored.countBytes() : domain.getDictionary().getValues().getUsedBytes();
  }

  boolean hasNewEntries() {
    return countEntries() > storedEntryCount;
  }

  DictionaryDomain getDomain() {
    if (domain == null) {
      try (ScratchBudget scratch = new ScratchBudget(budget)) {
        List<ByteBuffer> chunks =
            stored.chunks().stream()
                .map(chunk -> new ColumnLoader(store, scratch).readExtent(chunk.extent()))
                .toList();
        FlatVector entries =
            SegmentCodec.decodeVectors(chunks, stored.type(), SLACK_DIVISOR, scratch);
        domain = new DictionaryDomain(entries, Dictionary.Owner.NONE);
      }
      entryBudget.reserveAtLeast(domain.getRetainedBytes());
    }
    return domain;
  }

  /** Adds the values of a column with its own dictionary, and returns it with these codes. */
  EncodedColumn adoptColumn(EncodedColumn column, int columnRowCount) {
    DictionaryDomain target = getDomain();
    EncodedColumn adopted;
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      adopted = target.adoptColumn(column, columnRowCount, false, scratch);
    }
    entryBudget.reserveAtLeast(target.getRetainedBytes());
    rowCount += columnRowCount;
    return adopted;
  }

  /**
   * Writes the new entries, and returns the new version. The last chunks are written again while
   * they are not much larger, so small chunks stay logarithmic in number.
   */
  StoredDictionary writeNewEntries(ChunkWriter writer) {
    FlatVector entries = getDomain().getDictionary().getValues();
    int maxMergedCount = ChunkWriter.countChunkEntries(entries) / 2;
    List<Chunk> chunks = new ArrayList<>(stored.chunks());
    int start = storedEntryCount;
    while (!chunks.isEmpty()
        && chunks.getLast().entryCount()
            <= Math.min(maxMergedCount, 2 * (entries.getRowCount() - start))) {
      start -= chunks.removeLast().entryCount();
    }
    chunks.addAll(writer.writeEntries(entries, start));
    return stored.withContent(stored.contentId(), chunks);
  }
}
