package io.sluice.storage.segment;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.storage.store.MemoryBudget;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An append-only dictionary that several segments share, so that operators group and join on its
 * codes without hashing any value. A code never changes its meaning. Each version is an immutable
 * {@link Dictionary} that shares its arrays with the next ones, so adding values costs in
 * proportion to them. Thread-safe.
 */
public final class DictionaryDomain {
  /** A column has at most this many values, and a domain takes none once it has as many. */
  public static final int MAX_ENTRY_COUNT = EntryIndex.MAX_ENTRY_COUNT / 2;

  /** Stands in for the domain of a cached head, until {@link #bindColumn} supplies that. */
  public static final DictionaryDomain UNBOUND =
      new DictionaryDomain(Layout.INT64.createVector(), Dictionary.Owner.NONE);

  static final int MAX_MEAN_VALUE_BYTES = 128;

  /** Arrays that must grow get room for this fraction of their previous content in addition. */
  private static final int SLACK_DIVISOR = 8;

  /** A hash table of all entries costs about as much as this many searches. */
  private static final int SEARCHES_PER_INDEX = 16;

  /** {@link #recentIndex} has room for this many lookups without a common value. */
  private static final int LOOKUPS_PER_RECENT_INDEX = 2;

  private final long id;
  private final Dictionary.Owner owner;
  private volatile Dictionary dictionary;

  @GuardedBy("this")
  private FlatVector entries;

  @GuardedBy("this")
  private int capacity;

  /** Null while the domain is not growing. */
  @GuardedBy("this")
  private @Nullable EntryIndex index;

  /**
   * The entries that scans have looked up since it was last full. Null while there is an {@link
   * #index}.
   */
  @GuardedBy("this")
  private @Nullable EntryIndex recentIndex;

  /** The searches of scans since the hash tables were last freed. */
  @GuardedBy("this")
  private int searchCount;

  /** Creates a domain of the distinct {@code entries}, whose memory {@code owner} reserves. */
  public DictionaryDomain(FlatVector entries, Dictionary.Owner owner) {
    this(entries, owner, DomainIds.createId());
  }

  /** Creates such a domain with an id from {@link DomainIds#takeId}. */
  public DictionaryDomain(FlatVector entries, Dictionary.Owner owner, long id) {
    this.id = id;
    this.owner = owner;
    this.entries = entries;
    this.capacity = entries.getCapacity();
    this.dictionary = new Dictionary(entries.shareRows(), true, id, owner);
  }

  /** Returns the number of distinct values of a newly built column if it can be adopted, else 0. */
  public static int countAdoptableValues(EncodedColumn column) {
    return column instanceof DictionaryColumn encoded
            && encoded.getDomain() == null
            && hasShortValues(column)
            && encoded.getEntries().getRowCount() <= MAX_ENTRY_COUNT
        ? encoded.getEntries().getRowCount()
        : 0;
  }

  /** Returns whether {@code column} has no dictionary, and values as short as identifiers are. */
  public static boolean mayBeKey(EncodedColumn column) {
    return (column instanceof WideColumn || column instanceof StringColumn)
        && hasShortValues(column);
  }

  /** Returns whether the values of {@code column} are short enough for a shared dictionary. */
  public static boolean hasShortValues(EncodedColumn column) {
    return column.getMeanValueBytes() <= MAX_MEAN_VALUE_BYTES;
  }

  /** Returns a number that no other domain has, except an evicted one that this continues. */
  public long getId() {
    return id;
  }

  public Dictionary.Owner getOwner() {
    return owner;
  }

  /** Returns the latest version. */
  public Dictionary getDictionary() {
    return dictionary;
  }

  public synchronized long getRetainedBytes() {
    return entries.getRetainedBytes()
        + (index == null ? 0 : index.getRetainedBytes())
        + (recentIndex == null ? 0 : recentIndex.getRetainedBytes());
  }

  /** Returns a column that was decoded with {@link #UNBOUND}, and has codes of this domain. */
  public EncodedColumn bindColumn(EncodedColumn column) {
    DictionaryColumn unbound = (DictionaryColumn) column;
    return new DictionaryColumn(
        unbound.getCodes(), unbound.getFirstCode(), this, unbound.getMeanValueBytes());
  }

  /** Frees the hash tables. */
  public synchronized void dropIndex() {
    index = null;
    recentIndex = null;
    searchCount = 0;
  }

  /**
   * Adds the values of an adoptable {@code column} and returns that column with this domain's
   * codes. The result and the growth of the domain are reserved in {@code scratch} before they are
   * allocated.
   *
   * @param buildsIndex whether further columns will repay a hash table of all entries
   */
  public synchronized EncodedColumn adoptColumn(
      EncodedColumn column, int rowCount, boolean buildsIndex, MemoryBudget scratch) {
    DictionaryColumn local = (DictionaryColumn) column;
    FlatVector values = local.getEntries();
    int valueCount = values.getRowCount();
    scratch.reserve((long) Integer.BYTES * rowCount);
    int knownCount = entries.getRowCount();
    int[] codes = findIndexedCodes(values, buildsIndex, scratch);
    if (index == null) {
      searchEntries(values, codes, scratch);
    }
    // Values that are all new keep their order, so their codes only gain an offset.
    if (appendMissingValues(values, codes, scratch) == valueCount) {
      return new DictionaryColumn(local.getCodes(), knownCount, this, local.getMeanValueBytes());
    }
    return local.translateCodes(rowCount, codes, this, scratch);
  }

  /**
   * Returns the code of each of the distinct {@code values}, and adds the new ones. Repeated calls
   * with the same values search the entries once.
   *
   * @param mayBuildIndex whether there is memory for a hash table of all entries
   */
  synchronized int[] internValues(FlatVector values, boolean mayBuildIndex, MemoryBudget scratch) {
    int valueCount = values.getRowCount();
    int[] codes =
        findIndexedCodes(values, mayBuildIndex && searchCount >= SEARCHES_PER_INDEX, scratch);
    if (index != null) {
      appendMissingValues(values, codes, scratch);
      return codes;
    }
    int[] unindexedRows = IntStream.range(0, valueCount).filter(row -> codes[row] < 0).toArray();
    searchCount += searchEntries(values, codes, scratch) ? 1 : 0;
    appendMissingValues(values, codes, scratch);
    if (recentIndex == null
        || !recentIndex.hasCapacity(recentIndex.getIndexedCount() + unindexedRows.length)) {
      recentIndex = new EntryIndex(LOOKUPS_PER_RECENT_INDEX * valueCount, scratch);
      unindexedRows = IntStream.range(0, valueCount).toArray();
    }
    for (int row : unindexedRows) {
      recentIndex.addRow(entries, codes[row]);
    }
    return codes;
  }

  /** Returns the code of each of {@code values} that a hash table has, and -1 for the others. */
  @GuardedBy("this")
  private int[] findIndexedCodes(FlatVector values, boolean buildsIndex, MemoryBudget scratch) {
    int knownCount = entries.getRowCount();
    int[] codes = scratch.allocateInts(values.getRowCount());
    if (index == null ? buildsIndex && knownCount > 0 : !index.hasCapacity(knownCount)) {
      index = new EntryIndex(knownCount, scratch);
      recentIndex = null;
    }
    if (index != null) {
      DictionaryEvent.INDEXED_ENTRIES.addCount(knownCount - index.getIndexedCount());
      index.addRemainingRows(entries);
      index.findCodes(entries, values, codes);
    } else if (recentIndex != null) {
      recentIndex.findCodes(entries, values, codes);
    } else {
      Arrays.fill(codes, 0, values.getRowCount(), -1);
    }
    return codes;
  }

  /** Returns whether any of {@code codes} was unknown. */
  @GuardedBy("this")
  private boolean searchEntries(FlatVector values, int[] codes, MemoryBudget scratch) {
    boolean hasSearched =
        entries.getRowCount() > 0 && EntrySearch.findMissingCodes(entries, values, codes, scratch);
    DictionaryEvent.SEARCHED_ENTRIES.addCount(hasSearched ? entries.getRowCount() : 0);
    return hasSearched;
  }

  /**
   * Gives the next codes to the values whose {@code codes} are negative, and returns their number.
   */
  @GuardedBy("this")
  private int appendMissingValues(FlatVector values, int[] codes, MemoryBudget scratch) {
    int valueCount = values.getRowCount();
    int knownCount = entries.getRowCount();
    int[] newValues = scratch.allocateInts(valueCount);
    int newCount = 0;
    for (int value = 0; value < valueCount; value++) {
      if (codes[value] < 0) {
        codes[value] = knownCount + newCount;
        newValues[newCount++] = value;
      }
    }
    if (newCount > 0) {
      ensureCapacity(values, newValues, newCount, scratch);
      entries.appendRows(values, newValues, 0, newCount);
      dictionary = new Dictionary(entries.shareRows(), true, id, owner);
    }
    return newCount;
  }

  @GuardedBy("this")
  private void ensureCapacity(
      FlatVector values, int[] newValues, int newCount, MemoryBudget scratch) {
    int knownCount = entries.getRowCount();
    long dataBytes = 0;
    boolean hasCapacity = knownCount + newCount <= capacity;
    if (entries instanceof BytesVector strings) {
      dataBytes = strings.getDataLength();
      for (int position = 0; position < newCount; position++) {
        dataBytes += ((BytesVector) values).getLength(newValues[position]);
      }
      hasCapacity &= dataBytes <= strings.getData().length;
      dataBytes += strings.getDataLength() / SLACK_DIVISOR;
    }
    if (hasCapacity) {
      return;
    }
    scratch.reserve(2 * entries.getUsedBytes() + values.getRetainedBytes());
    FlatVector grown = entries.getLayout().createVector();
    int grownCapacity = knownCount + newCount + knownCount / SLACK_DIVISOR;
    grown.ensureCapacity(grownCapacity);
    if (grown instanceof BytesVector strings) {
      strings.reserveData(dataBytes);
    }
    grown.appendRange(entries, 0, knownCount);
    entries = grown;
    capacity = grownCapacity;
  }
}
