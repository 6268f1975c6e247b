package io.sluice.storage.segment;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.storage.store.MemoryBudget;
import java.util.Arrays;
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

  static final int MAX_MEAN_VALUE_BYTES = 128;

  /** Arrays that must grow get room for this fraction of their previous content in addition. */
  private static final int SLACK_DIVISOR = 8;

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

  /** Creates a domain of the distinct {@code entries}, whose memory {@code owner} reserves. */
  public DictionaryDomain(FlatVector entries, Dictionary.Owner owner) {
    this(entries, owner, DomainIds.createId());
  }

  /** Creates such a domain with an id from {@link DomainIds#takeId}. */
  public DictionaryDomain(FlatVector entries, Dictionary.Owner owner, long id) {
    this.id = id;
    this.owner = owner;
    this.entries = entries;
    this.capacity = entries.getRowCount();
    this.dictionary = new Dictionary(entries.shareRows(), true, id, owner);
  }

  /** Returns the number of distinct values of a newly built column if it can be adopted, else 0. */
  public static int countAdoptableValues(EncodedColumn column) {
    return column instanceof DictionaryColumn encoded
            && encoded.getDomain() == null
            && column.getMeanValueBytes() <= MAX_MEAN_VALUE_BYTES
            && encoded.getEntries().getRowCount() <= MAX_ENTRY_COUNT
        ? encoded.getEntries().getRowCount()
        : 0;
  }

  /** Returns whether {@code column} has no dictionary, and values as short as identifiers are. */
  public static boolean mayBeKey(EncodedColumn column) {
    return (column instanceof WideColumn || column instanceof StringColumn)
        && column.getMeanValueBytes() <= MAX_MEAN_VALUE_BYTES;
  }

  /** Returns a number that no other domain has, except an evicted one that this continues. */
  public long getId() {
    return id;
  }

  /** Returns the latest version. */
  public Dictionary getDictionary() {
    return dictionary;
  }

  public synchronized long getRetainedBytes() {
    return entries.getRetainedBytes() + (index == null ? 0 : index.getRetainedBytes());
  }

  /** Frees the hash table, which the next adoption rebuilds. */
  public synchronized void dropIndex() {
    index = null;
  }

  /**
   * Adds the values of an adoptable {@code column} and returns that column with this domain's
   * codes. The result and the growth of the domain are reserved in {@code scratch} before they are
   * allocated.
   */
  public synchronized EncodedColumn adoptColumn(
      EncodedColumn column, int rowCount, MemoryBudget scratch) {
    DictionaryColumn local = (DictionaryColumn) column;
    FlatVector values = local.getEntries();
    int valueCount = values.getRowCount();
    scratch.reserve((long) Integer.BYTES * rowCount);
    int knownCount = entries.getRowCount();
    int[] codes = scratch.allocateInts(valueCount);
    if (knownCount == 0) {
      Arrays.fill(codes, -1);
    } else {
      if (index == null || !index.hasCapacity(knownCount)) {
        index = new EntryIndex(knownCount, scratch);
      }
      index.findCodes(entries, values, codes);
    }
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
    // Values that are all new keep their order, so their codes only gain an offset.
    if (newCount == valueCount) {
      return new DictionaryColumn(local.getCodes(), knownCount, this, local.getMeanValueBytes());
    }
    return local.translateCodes(rowCount, codes, this, scratch);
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
    capacity = knownCount + newCount + knownCount / SLACK_DIVISOR;
    grown.ensureCapacity(capacity);
    if (grown instanceof BytesVector strings) {
      strings.reserveData(dataBytes);
    }
    grown.appendRange(entries, 0, knownCount);
    entries = grown;
  }
}
