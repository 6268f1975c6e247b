package io.sluice.storage.cache.dictionary;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of all tables that have one name and type. Their segments for one tenant share a
 * dictionary, across file groups and across tables. Thread-safe.
 *
 * <p>A column whose values are unique gains nothing from a dictionary, unless they repeat in
 * another table: then it is probably the key that the other table joins on.
 */
public final class DictionarySet {
  /** A segment with fewer rows or distinct values than this shows nothing about its column. */
  private static final int MIN_EVIDENCE_COUNT = 64;

  private static final long MIN_ROWS_PER_REPEATED_VALUE = 2;

  private static final long MIN_RETIRED_BYTES = 1 << 20;
  private static final long MAX_DICTIONARY_BYTES = 64 << 20;
  private static final int DICTIONARY_CAPACITY_DIVISOR = 16;
  private static final int RESTORE_LOCK_COUNT = 17;
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(30);

  private final RecordKey.ColumnSignature name;
  private final DataType type;
  private final long id;
  private final CacheResources resources;
  private final long maxDictionaryBytes;
  private final Map<SharedDictionary.Key, SharedDictionary> dictionaries =
      new ConcurrentHashMap<>();

  /** The current generation of each dictionary that has had several. */
  private final Map<SegmentKey, Integer> generations = new ConcurrentHashMap<>();

  private final Object[] restoreLocks =
      Stream.generate(Object::new).limit(RESTORE_LOCK_COUNT).toArray();

  private final AtomicBoolean isSweepScheduled = new AtomicBoolean();

  /** The first table in which the column was found to repeat. */
  private volatile @Nullable TableDefinition referencingTable;

  DictionarySet(RecordKey.ColumnSignature name, CacheResources resources) {
    this.name = name;
    this.type = name.type();
    this.id =
        name.scopeId() ^ VectorHasher.hashValue(Value.fromText(type + " " + name.columnName()));
    this.resources = resources;
    this.maxDictionaryBytes =
        Math.min(
            MAX_DICTIONARY_BYTES,
            resources.queue().getCapacityBytes() / DICTIONARY_CAPACITY_DIVISOR);
  }

  public CacheResources getResources() {
    return resources;
  }

  public DataType getType() {
    return type;
  }

  /** Returns a hash that is the same in every process. */
  public long getId() {
    return id;
  }

  /** Returns whether the column has been found to repeat in some table. Never changes back. */
  public boolean isReferenced() {
    return referencingTable != null;
  }

  /** Returns whether the column of {@code table} should have a dictionary even if it is unique. */
  public boolean isReferencedKey(TableDefinition table) {
    TableDefinition referencing = referencingTable;
    return referencing != null
        && table.getLayout().tenantColumnIndex() >= 0
        && !referencing.isSameTable(table);
  }

  RecordKey createRecordKey(SharedDictionary.Key key, long checkpoint) {
    return RecordKey.forDictionary(
        new RecordKey.Dictionary(name, key.segmentKey(), key.generation()), checkpoint);
  }

  /** Returns the positive number by which records refer to a dictionary. It need not be unique. */
  public int computeDictionaryId(SharedDictionary.Key key) {
    return 1 + Math.floorMod(createRecordKey(key, 0).computeHash(), Integer.MAX_VALUE);
  }

  public List<SharedDictionary.Key> listResidentKeys() {
    return List.copyOf(dictionaries.keySet());
  }

  public boolean hasDictionaries() {
    return !dictionaries.isEmpty();
  }

  /** Pins the current dictionary of {@code key} if it is in memory and takes further values. */
  public @Nullable SharedDictionary tryPinGrowingDictionary(SegmentKey key) {
    SharedDictionary dictionary = dictionaries.get(getCurrentKey(key));
    if (dictionary == null || isFull(dictionary) || !dictionary.tryPin()) {
      return null;
    }
    scheduleSweep();
    return dictionary;
  }

  /**
   * Returns whether the values of {@code key} repeat in the segments that share its dictionary. Any
   * other segment then joins them: a single one without codes makes a query hash all its keys.
   */
  public boolean hasRepeatedValues(SegmentKey key) {
    SharedDictionary dictionary = dictionaries.get(getCurrentKey(key));
    return dictionary != null
        && dictionary.getAttachedRowCount()
            >= MIN_ROWS_PER_REPEATED_VALUE * dictionary.getDomain().getDictionary().getEntryCount();
  }

  /** Returns the dictionary in memory to which new segments of {@code key} add their values. */
  public @Nullable DictionaryDomain findCurrentDomain(SegmentKey key) {
    SharedDictionary dictionary = dictionaries.get(getCurrentKey(key));
    return dictionary == null ? null : dictionary.getDomain();
  }

  /**
   * Returns {@code column} of the pinned {@code segment} with the tenant's shared dictionary, or
   * unchanged if sharing does not pay. If it has that dictionary already, a pinned segment uses it.
   */
  public EncodedColumn shareColumn(
      EncodedColumn column, DictionaryHolder segment, LoadBudget budget) {
    DictionaryDomain domain = column.getDomain();
    if (domain != null) {
      attachDomain(domain, segment);
      return column;
    }
    int valueCount = DictionaryDomain.countAdoptableValues(column);
    if (valueCount == 0
        || segment.isSelfContained()
        || !type.hasBitwiseEquality()
        || (segment.getRowCount() < MIN_EVIDENCE_COUNT && !hasDictionaries())) {
      return column;
    } else if (referencingTable == null && valueCount >= MIN_EVIDENCE_COUNT) {
      referencingTable = segment.getTableDefinition();
    }
    boolean keepsIndex = segment.expectsMoreRows();
    if (keepsIndex) {
      scheduleSweep();
    }
    return segment
        .attachDictionary(pinCurrentDictionary(segment.getKey(), budget))
        .adoptColumn(column, segment.getRowCount(), keepsIndex, budget);
  }

  /** Pins the dictionary of {@code key}, after restoring or creating it if necessary. Blocks. */
  public SharedDictionary pinDictionary(SharedDictionary.Key key, LoadBudget budget) {
    if (tryPinDictionary(key) instanceof SharedDictionary cached) {
      return cached;
    }
    // Only a dictionary in memory writes its records, so none of them changes during a restore.
    synchronized (restoreLocks[Math.floorMod(key.hashCode(), restoreLocks.length)]) {
      if (tryPinDictionary(key) instanceof SharedDictionary cached) {
        return cached;
      }
      SharedDictionary restored =
          SharedDictionary.restoreDictionary(this, key, resources.diskTier(), budget);
      dictionaries.put(key, restored);
      return restored;
    }
  }

  /** Pins the dictionary of {@code key} if it is in memory. */
  public @Nullable SharedDictionary tryPinDictionary(SharedDictionary.Key key) {
    SharedDictionary cached = dictionaries.get(key);
    return cached != null && cached.tryPin() ? cached : null;
  }

  void removeDictionary(SharedDictionary dictionary) {
    dictionaries.remove(dictionary.getKey(), dictionary);
  }

  private void attachDomain(DictionaryDomain domain, DictionaryHolder segment) {
    for (int generation = getCurrentKey(segment.getKey()).generation();
        generation >= 0;
        generation--) {
      SharedDictionary dictionary =
          dictionaries.get(new SharedDictionary.Key(segment.getKey(), generation));
      if (dictionary != null && dictionary.getDomain() == domain) {
        dictionary.addPin();
        segment.attachDictionary(dictionary);
        return;
      }
    }
    throw new IllegalStateException("a merged column has a dictionary that is not pinned");
  }

  public SharedDictionary pinCurrentDictionary(SegmentKey segmentKey, LoadBudget budget) {
    while (true) {
      SharedDictionary.Key key = getCurrentKey(segmentKey);
      SharedDictionary dictionary = pinDictionary(key, budget);
      if (!isFull(dictionary)) {
        return dictionary;
      }
      retireDictionary(key);
      releaseDictionary(dictionary);
    }
  }

  private boolean isFull(SharedDictionary dictionary) {
    return dictionary.getDomain().getDictionary().getValues().getUsedBytes() > maxDictionaryBytes;
  }

  public SharedDictionary.Key getCurrentKey(SegmentKey key) {
    return new SharedDictionary.Key(key, generations.getOrDefault(key, 0));
  }

  private void releaseDictionary(SharedDictionary dictionary) {
    dictionary.releasePin();
    resources.queue().evictItem(dictionary);
  }

  /**
   * Without a disk tier, evicted rows are gone, and arriving rows must not keep their identifiers
   * in memory.
   */
  private void replaceIfSparse(SharedDictionary dictionary) {
    if (resources.diskTier() == null
        && dictionary.hasUnusedEntries()
        && dictionary.getDomain().getRetainedBytes() > MIN_RETIRED_BYTES) {
      retireDictionary(dictionary.getKey());
    }
  }

  public void retireDictionary(SharedDictionary.Key key) {
    advanceGeneration(new SharedDictionary.Key(key.segmentKey(), key.generation() + 1));
  }

  /** Makes {@code key} the current generation, unless a later one is. */
  void advanceGeneration(SharedDictionary.Key key) {
    if (key.generation() > 0) {
      generations.merge(key.segmentKey(), key.generation(), Math::max);
    }
  }

  private void scheduleSweep() {
    if (isSweepScheduled.compareAndSet(false, true)) {
      resources.timer().scheduleAction(SWEEP_INTERVAL.toNanos(), this::sweepIndexes);
    }
  }

  private void sweepIndexes() {
    isSweepScheduled.set(false);
    for (SharedDictionary dictionary : dictionaries.values()) {
      if (dictionary.tryPin()) {
        if (dictionary.sweepIndex(resources.queue())) {
          replaceIfSparse(dictionary);
          scheduleSweep();
        }
        releaseDictionary(dictionary);
      }
    }
  }
}
