package io.sluice.storage.cache.group;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.cache.dictionary.DictionaryHolder;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.resource.CacheItem;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowMask;
import io.sluice.storage.segment.SegmentIdentity;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SourceRows;
import io.sluice.storage.segment.Translation;
import io.sluice.storage.source.PartIds;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cached rows of one segment key. Columns are added as scans need them. Thread-safe. */
public final class Segment extends CacheItem implements DictionaryHolder {
  private static final int OVERHEAD_BYTES = 384;

  /** Equal exactly as long as the schema, the rows and their order are, on any worker. */
  public record Identity(long groupId, SegmentKey key, long membershipHash, PartIds parts)
      implements SegmentIdentity {}

  /** The mask for one {@link GroupView#getMaskId}. */
  private record KnownMask(long maskId, @Nullable RowMask mask) {}

  private final FileGroup group;
  private final Identity identity;
  private final SourceRows sourceRows;

  /** By column index. The array is replaced, by the one load that has claimed the key. */
  private volatile @Nullable EncodedColumn[] columns = {};

  /**
   * The columns that were left without a dictionary before their dictionary set was known to be
   * referenced. If another table refers to it, they count as missing, so that the next scan
   * rebuilds them.
   */
  private volatile List<CachedColumn> provisionalColumns = List.of();

  // Coordinators may be at different snapshots, so two masks are kept.
  private volatile @Nullable KnownMask latestMask;
  private volatile @Nullable KnownMask previousMask;

  @GuardedBy("this")
  private final List<SharedDictionary> dictionaries = new ArrayList<>(0);

  /** By column index, the latest translation of all rows. */
  @GuardedBy("this")
  private @Nullable Translation[] translations = {};

  /** Whether the last load was {@linkplain LoadCause#isTransient transient}, and created it. */
  public volatile boolean isTransient;

  /** Creates a pinned segment of the pinned {@code group}, and reserves its memory. */
  Segment(FileGroup group, SegmentKey key, SourceRows sourceRows, LoadBudget budget) {
    this.group = group;
    this.identity = createIdentity(group, key);
    this.sourceRows = sourceRows;

    long maskBytes = 2L * sourceRows.getRowCount() / Byte.SIZE;
    budget.reserveForItem(OVERHEAD_BYTES + sourceRows.getRetainedBytes() + maskBytes, this);
    group.addPin();
  }

  public static Identity createIdentity(FileGroup group, SegmentKey key) {
    return new Identity(
        VectorHasher.hashWords(group.getTable().getDefinition().getId(), group.getId()),
        key,
        group.hashMembership(key),
        group.getPartIds());
  }

  @Override
  public int getRowCount() {
    return sourceRows.getRowCount();
  }

  @Override
  public SegmentKey getKey() {
    return identity.key();
  }

  public Identity getIdentity() {
    return identity;
  }

  /** Returns a column of this non-empty segment that has been loaded. */
  public EncodedColumn getColumn(CachedColumn column) {
    return requireNonNull(columns[column.getIndex()]);
  }

  /** Returns the mask of the rows that {@code view} excludes, or null if there are none. */
  public @Nullable RowMask findMask(GroupView view) {
    if (view.getExcludedRows().isEmpty()) {
      return null;
    }
    KnownMask known = latestMask;
    known = known != null && known.maskId() == view.getMaskId() ? known : previousMask;
    if (known == null || known.maskId() != view.getMaskId()) {
      known = new KnownMask(view.getMaskId(), RowMask.maskRows(sourceRows, view.getExcludedRows()));
      previousMask = latestMask;
      latestMask = known;
    }
    return known.mask();
  }

  /** Records a use at {@code nanos}. Only selective scans keep a segment from being evicted. */
  public void recordUse(long nanos, boolean isSelective) {
    lastUseNanos = nanos;
    if (isSelective) {
      isProtected = true;
      group.recordUse(getKey(), nanos);
    }
  }

  boolean hasColumns(List<CachedColumn> expected) {
    for (int position = 0; position < expected.size(); position++) {
      if (!hasColumn(expected.get(position))) {
        return false;
      }
    }
    return true;
  }

  public boolean hasColumn(CachedColumn column) {
    @Nullable EncodedColumn[] loaded = columns;
    if (column.getIndex() >= loaded.length || loaded[column.getIndex()] == null) {
      return getRowCount() == 0;
    }
    return !provisionalColumns.contains(column) || !column.isReferencedKey();
  }

  /** Returns the columns that the pinned segment has. */
  public List<CachedColumn> listColumns() {
    @Nullable EncodedColumn[] loaded = columns;
    return IntStream.range(0, loaded.length)
        .filter(index -> loaded[index] != null)
        .mapToObj(group.getTable()::getColumn)
        .toList();
  }

  public FileGroup getGroup() {
    return group;
  }

  public SourceRows getSourceRows() {
    return sourceRows;
  }

  public void addColumn(CachedColumn column, EncodedColumn encoded, boolean isProvisional) {
    @Nullable EncodedColumn[] extended =
        Arrays.copyOf(columns, Math.max(columns.length, column.getIndex() + 1));
    extended[column.getIndex()] = encoded;
    columns = extended;
    if (isProvisional != provisionalColumns.contains(column)) {
      List<CachedColumn> changed = new ArrayList<>(provisionalColumns);
      if (!changed.remove(column)) {
        changed.add(column);
      }
      provisionalColumns = List.copyOf(changed);
    }
  }

  public synchronized @Nullable Translation findTranslation(CachedColumn column) {
    return column.getIndex() < translations.length ? translations[column.getIndex()] : null;
  }

  /** Keeps a translation of all rows with the pinned segment. */
  public void retainTranslation(CachedColumn column, Translation translation, LoadBudget budget) {
    budget.reserveForItem(translation.getRetainedBytes(), this);
    if (replaceTranslation(column, translation) instanceof Translation replaced) {
      addReservedBytes(-replaced.getRetainedBytes());
      group.getResources().queue().release(replaced.getRetainedBytes());
    }
  }

  private synchronized @Nullable Translation replaceTranslation(
      CachedColumn column, Translation translation) {
    Translation replaced = findTranslation(column);
    translations =
        Arrays.copyOf(translations, Math.max(translations.length, column.getIndex() + 1));
    translations[column.getIndex()] = translation;
    return replaced;
  }

  @Override
  public TableDefinition getTableDefinition() {
    return group.getTable().getDefinition();
  }

  @Override
  public boolean isSelfContained() {
    return group.isSelfContained();
  }

  @Override
  public boolean expectsMoreRows() {
    CacheResources resources = group.getResources();
    return group.isSmall()
        || (group.isDivided && !resources.hasDiskTier() && !resources.queue().isFull());
  }

  @Override
  public synchronized SharedDictionary attachDictionary(SharedDictionary dictionary) {
    dictionaries.add(dictionary);
    dictionary.addAttachedRows(getRowCount());
    return dictionary;
  }

  public synchronized List<SharedDictionary> listDictionaries() {
    return List.copyOf(dictionaries);
  }

  /** Releases the pin of a load, and evicts a transient segment that no tenant's scan has used. */
  public void releaseLoadPin() {
    releasePin();
    if (isTransient && !isProtected) {
      group.getResources().queue().evictItem(this);
    }
  }

  /** Returns the attached dictionary of {@code domain}. */
  public synchronized SharedDictionary getDictionary(DictionaryDomain domain) {
    return dictionaries.stream().filter(each -> each.getDomain() == domain).findAny().orElseThrow();
  }

  @Override
  public boolean isBulkData() {
    return !group.isSmall();
  }

  @Override
  public double estimateValue() {
    double frequency = group.estimateFrequency(getKey());
    double minValue = Double.MAX_VALUE;
    @Nullable EncodedColumn[] loaded = columns;
    for (int index = 0; index < loaded.length; index++) {
      EncodedColumn encoded = loaded[index];
      if (encoded != null && index != group.getLayout().tenantColumnIndex()) {
        minValue =
            Math.min(
                minValue,
                frequency
                    * group.getTable().getColumn(index).estimateWeight(countFreedBytes(encoded)));
      }
    }
    return minValue == Double.MAX_VALUE ? frequency : minValue;
  }

  /** All scans read the tenant column, so it stays as long as any other. */
  @Override
  public long dropParts(double maxValue) {
    double frequency = group.estimateFrequency(getKey());
    @Nullable EncodedColumn[] remaining = columns.clone();
    long droppedBytes = 0;
    boolean hasRemaining = false;
    for (int index = 0; index < remaining.length; index++) {
      EncodedColumn encoded = remaining[index];
      if (encoded == null || index == group.getLayout().tenantColumnIndex()) {
        continue;
      }
      if (frequency * group.getTable().getColumn(index).estimateWeight(countFreedBytes(encoded))
          > maxValue) {
        hasRemaining = true;
      } else {
        droppedBytes += encoded.getRetainedBytes();
        remaining[index] = null;
      }
    }
    if (!hasRemaining) {
      return -1;
    }
    columns = remaining;
    addReservedBytes(-droppedBytes);
    return droppedBytes + detachDictionaries(dictionary -> !usesDomain(dictionary.getDomain()));
  }

  @Override
  public long detachItem() {
    group.removeSegment(this);
    // A dead segment in the old generation would keep young columns alive.
    columns = new EncodedColumn[0];
    return detachDictionaries(_ -> true);
  }

  /** Returns the bytes of the dictionaries that no other segment uses. */
  private synchronized long detachDictionaries(Predicate<SharedDictionary> filter) {
    long evictedBytes = 0;
    for (SharedDictionary dictionary : dictionaries) {
      if (filter.test(dictionary)) {
        dictionary.addAttachedRows(-getRowCount());
        evictedBytes += dictionary.releaseAndEvict();
      }
    }
    dictionaries.removeIf(filter);
    return evictedBytes;
  }

  private boolean usesDomain(DictionaryDomain domain) {
    return Arrays.stream(columns)
        .anyMatch(column -> column != null && column.getDomain() == domain);
  }

  /** Returns the size of {@code column} and its share of the dictionary that it keeps in memory. */
  private synchronized long countFreedBytes(EncodedColumn column) {
    for (SharedDictionary dictionary : dictionaries) {
      if (dictionary.getDomain() == column.getDomain() && !dictionary.isLeased.get()) {
        return column.getRetainedBytes()
            + dictionary.getReservedBytes()
                * getRowCount()
                / Math.max(1, dictionary.getAttachedRowCount());
      }
    }
    return column.getRetainedBytes();
  }
}
