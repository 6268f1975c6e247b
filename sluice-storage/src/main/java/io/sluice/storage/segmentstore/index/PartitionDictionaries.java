package io.sluice.storage.segmentstore.index;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.EntryEraser;
import io.sluice.storage.segment.RunEncoder;
import io.sluice.storage.segment.RunEncoder.DictionaryUse;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.format.SectionWriter;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.Segment;
import io.sluice.storage.segmentstore.manifest.StoredColumn;
import io.sluice.storage.segmentstore.manifest.StoredDictionary;
import io.sluice.storage.segmentstore.manifest.TableSegments;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The dictionaries of a partition during one compaction. It decides which columns share them.
 *
 * <p>One section without codes makes a query hash the keys of all, so a column joins its tenant's
 * dictionary unless it is large and neither has values that repeat.
 */
final class PartitionDictionaries implements ObjectBuilder.ColumnPolicy, AutoCloseable {
  /** A smaller section shows nothing about its column, so it starts no dictionary. */
  private static final int MIN_EVIDENCE_ROW_COUNT = 64;

  private static final int MIN_INDEPENDENT_ROW_COUNT = 1 << 16;
  private static final int MIN_ROWS_PER_REPEATED_VALUE = 2;

  private final SegmentStore store;
  private final LongSupplier ids;
  private final long maxDictionaryBytes;
  private final ScopedBudget budget;
  private final Map<Long, GrowingDictionary> dictionariesById = new LinkedHashMap<>();

  /** The dictionaries that take new values. */
  private final Map<Key, GrowingDictionary> currentDictionaries = new HashMap<>();

  private final Set<Long> usedIds = new LinkedHashSet<>();

  private record Key(Value tenant, String columnName, DataType type) {}

  /** Creates the dictionaries of {@code manifest}. One above {@code maxDictionaryBytes} is full. */
  PartitionDictionaries(
      SegmentStore store,
      PartitionManifest manifest,
      LongSupplier ids,
      long maxDictionaryBytes,
      MemoryBudget budget) {
    this.store = store;
    this.ids = ids;
    this.maxDictionaryBytes = maxDictionaryBytes;
    this.budget = new ScopedBudget(budget);
    manifest.dictionaries().values().forEach(this::addDictionary);
    for (TableSegments table : manifest.tables().values()) {
      table.segments().forEach(this::countRows);
    }
  }

  /** Returns a dictionary's entries, and reads them if necessary. */
  DictionaryDomain getDomain(long dictionaryId) {
    return requireNonNull(dictionariesById.get(dictionaryId)).getDomain();
  }

  /** Returns the dictionaries that columns have been given since the previous call. */
  List<Long> takeUsedIds() {
    List<Long> taken = List.copyOf(usedIds);
    usedIds.clear();
    return taken;
  }

  @Override
  public void addColumn(
      StoredColumn column,
      boolean isIdentifier,
      RowLayout.Run run,
      RunEncoder encoder,
      SectionWriter section) {
    Key key = findKey(column, run);
    GrowingDictionary current = key == null ? null : currentDictionaries.get(key);
    int rowCount = run.getRowCount();
    DictionaryUse use = DictionaryUse.IF_REPEATED;
    if (current != null
        && (column.isJoinKey()
            || rowCount < MIN_INDEPENDENT_ROW_COUNT
            || current.getRowCount() / MIN_ROWS_PER_REPEATED_VALUE >= current.countEntries())) {
      use = DictionaryUse.ALWAYS;
    } else if (key != null && column.isJoinKey()) {
      use = DictionaryUse.IF_WIDE;
    }
    EncodedColumn encoded = encoder.encodeRun(run.start(), run.end(), use, isIdentifier, true);
    if (key == null
        || DictionaryDomain.countAdoptableValues(encoded) == 0
        || (use == DictionaryUse.IF_REPEATED && rowCount < MIN_EVIDENCE_ROW_COUNT)) {
      section.addColumn(column.id(), encoded);
      return;
    }
    if (current == null || current.countBytes() > maxDictionaryBytes) {
      long id = ids.getAsLong() | 1;
      current =
          addDictionary(
              new StoredDictionary(id, id, key.tenant(), key.columnName(), key.type(), List.of()));
    }
    EncodedColumn shared = current.adoptColumn(encoded, rowCount);
    section.addColumn(column.id(), shared, current.getId(), current.countEntries());
    usedIds.add(current.getId());
  }

  /** Writes the new entries, and returns the dictionaries that have any. Blocks. */
  List<StoredDictionary> writeChanges() {
    List<StoredDictionary> changed = new ArrayList<>();
    try (ChunkWriter chunks = new ChunkWriter(store, ids, budget)) {
      for (GrowingDictionary dictionary : dictionariesById.values()) {
        if (dictionary.hasNewEntries()) {
          changed.add(dictionary.writeNewEntries(chunks));
        }
      }
      chunks.flushChunks();
    }
    return changed;
  }

  @Override
  public void close() {
    budget.close();
  }

  /** Returns null if the column cannot share a dictionary. */
  private static @Nullable Key findKey(StoredColumn column, RowLayout.Run run) {
    Value tenant = run.partition() instanceof PartitionId.Table ? Values.NULL : run.tenant();
    return tenant == null
            || column.role() == StoredColumn.Role.TIME
            || !EntryEraser.hasPlaceholders(column.type())
        ? null
        : new Key(tenant, column.name(), column.type());
  }

  private GrowingDictionary addDictionary(StoredDictionary stored) {
    GrowingDictionary dictionary = new GrowingDictionary(store, stored, budget);
    dictionariesById.put(stored.id(), dictionary);
    currentDictionaries.put(
        new Key(stored.tenant(), stored.columnName(), stored.type()), dictionary);
    return dictionary;
  }

  private void countRows(Segment segment) {
    Map<Value, Integer> rowCounts = new HashMap<>();
    for (Section section : segment.sections()) {
      rowCounts.merge(
          requireNonNullElse(section.tenant(), Values.NULL), section.rowCount(), Integer::sum);
    }
    for (long id : segment.dictionaryIds()) {
      GrowingDictionary dictionary = requireNonNull(dictionariesById.get(id));
      dictionary.addRows(rowCounts.getOrDefault(dictionary.getTenant(), 0));
    }
  }
}
