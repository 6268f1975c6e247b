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
  private static final int[] NO_HASHES = {};

  private volatile Dictionary dictionary;

  /** The hash of each entry if those are strings, which cost more to hash again than to store. */
  private volatile int[] storedHashes = NO_HASHES;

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
    return dictionary.getValues().getRetainedBytes() + (long) Integer.BYTES * storedHashes.length;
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
    int[] extendedHashes = storedHashes;
    EncodedColumn adopted;
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      scratch.reserve(
          3L * Integer.BYTES * (rowCount + entries.getRowCount()) + 2 * getRetainedBytes());
      int[] hashes = ValueInterner.hashValues(entries);
      int[] knownHashes =
          known instanceof BytesVector ? storedHashes : ValueInterner.hashValues(known);
      // The table is built on the column's entries, so the domain needs none between loads.
      int[] domainCodes = ValueInterner.matchValues(entries, hashes, known, knownHashes, scratch);
      int[] newEntries = assignNewCodes(domainCodes, known);
      if (newEntries.length > 0) {
        extended = extendEntries(known, entries, newEntries);
        extendedHashes =
            known instanceof BytesVector
                ? extendHashes(knownHashes, hashes, newEntries)
                : NO_HASHES;
      }
      adopted =
          translateColumn(local, rowCount, domainCodes, newEntries.length == domainCodes.length);
    }
    budget.reserve(
        extended.getRetainedBytes()
            + (long) Integer.BYTES * extendedHashes.length
            - getRetainedBytes()
            + adopted.getRetainedBytes());
    if (extended != known) {
      dictionary = new Dictionary(extended, true);
      storedHashes = extendedHashes;
    }
    return adopted;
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

  private static int[] extendHashes(int[] knownHashes, int[] hashes, int[] newEntries) {
    int[] extended = Arrays.copyOf(knownHashes, knownHashes.length + newEntries.length);
    for (int index = 0; index < newEntries.length; index++) {
      extended[knownHashes.length + index] = hashes[newEntries[index]];
    }
    return extended;
  }

  /** Entries that are all new keep their order, so their codes only gain an offset. */
  private EncodedColumn translateColumn(
      DictionaryColumn local, int rowCount, int[] domainCodes, boolean areAllNew) {
    int meanValueBytes = local.getMeanValueBytes();
    if (areAllNew) {
      return new DictionaryColumn(local.getCodes(), domainCodes[0], this, meanValueBytes);
    }
    int firstCode = Integer.MAX_VALUE;
    int lastCode = 0;
    for (int code : domainCodes) {
      firstCode = Math.min(firstCode, code);
      lastCode = Math.max(lastCode, code);
    }
    for (int entry = 0; entry < domainCodes.length; entry++) {
      domainCodes[entry] -= firstCode;
    }
    int[] codes = local.getCodes().copyCodes(rowCount);
    CodeArray.translateCodes(codes, rowCount, domainCodes);
    return new DictionaryColumn(
        new CodeArray(codes, rowCount, lastCode - firstCode), firstCode, this, meanValueBytes);
  }
}
