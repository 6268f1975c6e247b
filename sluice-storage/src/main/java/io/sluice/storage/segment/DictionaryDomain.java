package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.Arrays;

/**
 * An append-only dictionary that several segments share. A code never changes its meaning, so each
 * segment is read with the latest snapshot. Once loading has settled, a scan across segments
 * presents one {@link Dictionary} instance, and operators group and join on its codes without
 * hashing any value. Thread-safe.
 */
public final class DictionaryDomain {
  /** Adopting a column copies and probes the whole domain, so these bound that work. */
  private static final long MAX_BYTES = 64 << 20;

  private static final int MAX_ENTRIES_PER_ADOPTED_ROW = 64;
  private static final int MAX_MEAN_VALUE_BYTES = 128;

  private volatile Dictionary dictionary;

  /** Creates an empty domain. */
  public DictionaryDomain(Layout layout) {
    this(new Dictionary(layout.createVector(), true));
  }

  DictionaryDomain(Dictionary dictionary) {
    this.dictionary = dictionary;
  }

  /** Returns the number of distinct values of a newly built column if it can be adopted, else 0. */
  public static int countAdoptableValues(EncodedColumn column) {
    return column instanceof DictionaryColumn encoded
            && column.getMeanValueBytes() <= MAX_MEAN_VALUE_BYTES
        ? encoded.getEntries().getRowCount()
        : 0;
  }

  /** Returns whether {@code column} has no dictionary, and values as short as identifiers are. */
  public static boolean mayBeKey(EncodedColumn column) {
    return column instanceof PlainColumn && column.getMeanValueBytes() <= MAX_MEAN_VALUE_BYTES;
  }

  /** Returns whether further segments should start a new domain. */
  public boolean isFull() {
    return getRetainedBytes() > MAX_BYTES;
  }

  /** Returns whether a column of {@code rowCount} rows repays a pass over the domain. */
  public boolean isWorthAdopting(int rowCount) {
    return dictionary.getEntryCount() <= (long) MAX_ENTRIES_PER_ADOPTED_ROW * rowCount;
  }

  public long getRetainedBytes() {
    return dictionary.getValues().getRetainedBytes();
  }

  /**
   * Adds the values of an adoptable {@code column} and returns that column with this domain's
   * codes. The result and the growth of the domain stay reserved in {@code budget}.
   */
  public synchronized EncodedColumn adoptColumn(
      EncodedColumn column, int rowCount, MemoryBudget budget) {
    DictionaryColumn local = (DictionaryColumn) column;
    FlatVector entries = local.getEntries();
    FlatVector known = dictionary.getValues();

    FlatVector extended = known;
    CodeArray codes;
    int firstCode;
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      scratch.reserve(
          2L * Integer.BYTES * (rowCount + entries.getRowCount()) + known.getRetainedBytes());
      // The table is built on the column's entries, so the domain needs no index between loads.
      int[] domainCodes = ValueInterner.matchValues(entries, known, scratch);
      int[] newEntries = assignNewCodes(domainCodes, known);
      if (newEntries.length > 0) {
        extended = extendEntries(known, entries, newEntries);
      }
      firstCode = Arrays.stream(domainCodes).min().orElseThrow();
      codes = translateCodes(local.getCodes(), rowCount, domainCodes, firstCode);
    }
    budget.reserve(
        extended.getRetainedBytes()
            - known.getRetainedBytes()
            + EncodedColumn.OVERHEAD_BYTES
            + codes.getRetainedBytes());
    if (extended != known) {
      dictionary = new Dictionary(extended, true);
    }
    return new DictionaryColumn(codes, firstCode, this);
  }

  Dictionary getDictionary() {
    return dictionary;
  }

  /** Gives each entry that has no code the next unused one, and returns those entries. */
  private static int[] assignNewCodes(int[] domainCodes, FlatVector known) {
    int[] newEntries = new int[domainCodes.length];
    int newCount = 0;
    for (int entry = 0; entry < domainCodes.length; entry++) {
      if (domainCodes[entry] < 0) {
        domainCodes[entry] = known.getRowCount() + newCount;
        newEntries[newCount++] = entry;
      }
    }
    return Arrays.copyOf(newEntries, newCount);
  }

  /** Returns a copy of {@code known} with further entries, in arrays of the exact size. */
  private static FlatVector extendEntries(FlatVector known, FlatVector entries, int[] newEntries) {
    FlatVector extended = known.getLayout().createVector();
    extended.ensureCapacity(known.getRowCount() + newEntries.length);
    if (extended instanceof BytesVector strings) {
      long byteCount = ((BytesVector) known).getDataLength();
      for (int entry : newEntries) {
        byteCount += ((BytesVector) entries).getLength(entry);
      }
      strings.reserveData(byteCount);
    }
    extended.appendRange(known, 0, known.getRowCount());
    extended.appendRows(entries, newEntries, 0, newEntries.length);
    return extended;
  }

  private static CodeArray translateCodes(
      CodeArray local, int rowCount, int[] domainCodes, int firstCode) {
    int[] codes = local.copyCodes(rowCount);
    for (int row = 0; row < rowCount; row++) {
      codes[row] = domainCodes[codes[row]] - firstCode;
    }
    return new CodeArray(
        codes, rowCount, Arrays.stream(domainCodes).max().orElseThrow() - firstCode);
  }
}
