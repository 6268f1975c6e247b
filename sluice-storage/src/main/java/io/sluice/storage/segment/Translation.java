package io.sluice.storage.segment;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.storage.store.MemoryBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * The codes that some rows of a column have in a shared dictionary, without a reference that would
 * keep the dictionary in memory. The other rows have an arbitrary valid code. Immutable.
 */
public final class Translation {
  /** The non-empty {@code rows} of a column of {@code rowCount} rows. */
  public record Source(EncodedColumn column, int rowCount, List<RowSelection> rows) {}

  private final long domainId;
  private final CodeArray codes;
  private final int firstCode;
  private final int meanValueBytes;

  /** Takes the codes of the rows of {@code source} from {@code rowCodes[start, end)}. */
  private Translation(Source source, long domainId, int[] rowCodes, int start, int end) {
    int minCode = Integer.MAX_VALUE;
    int maxCode = 0;
    for (int index = start; index < end; index++) {
      minCode = Math.min(minCode, rowCodes[index]);
      maxCode = Math.max(maxCode, rowCodes[index]);
    }
    int[] offsets = new int[source.rowCount()];
    int next = start;
    for (RowSelection rows : source.rows()) {
      for (int index = 0; index < rows.getRowCount(); index++) {
        offsets[rows.getRow(index)] = rowCodes[next++] - minCode;
      }
    }
    this.domainId = domainId;
    this.codes = new CodeArray(offsets, offsets.length, maxCode - minCode);
    this.firstCode = minCode;
    this.meanValueBytes = source.column().getMeanValueBytes();
  }

  /**
   * Adds the values of {@code sources} to {@code domain} in one lookup, and returns their
   * translations.
   *
   * @param mayBuildIndex whether there is memory for a hash table of all entries
   */
  public static List<Translation> translateRows(
      List<Source> sources, DictionaryDomain domain, boolean mayBuildIndex, MemoryBudget scratch) {
    Layout layout = domain.getDictionary().getValues().getLayout();
    ColumnBuffer buffer = new ColumnBuffer(layout);
    FlatVector values = scratch.createGrowingVector(layout);
    int[] starts = new int[sources.size() + 1];
    for (int index = 0; index < sources.size(); index++) {
      Source source = sources.get(index);
      scratch.reserve(4L * Long.BYTES * source.rowCount());
      for (RowSelection rows : source.rows()) {
        values.appendRange(source.column().readRows(rows, buffer), 0, rows.getRowCount());
      }
      starts[index + 1] = values.getRowCount();
    }
    int rowCount = values.getRowCount();
    int[] rowCodes = new int[rowCount];
    RowPlacement.fillAscending(rowCodes, 0, 0, rowCount);
    ValueInterner interner = new ValueInterner(layout, scratch);
    interner.internRows(values, rowCodes, 0, rowCount, rowCodes);
    CodeArray.translateCodes(
        rowCodes, rowCount, domain.internValues(interner.getValues(), mayBuildIndex, scratch));
    DictionaryEvent.TRANSLATED_ROWS.addCount(rowCount);
    List<Translation> translations = new ArrayList<>(sources.size());
    for (int index = 0; index < sources.size(); index++) {
      translations.add(
          new Translation(
              sources.get(index), domain.getId(), rowCodes, starts[index], starts[index + 1]));
    }
    return translations;
  }

  public boolean isValidIn(DictionaryDomain domain) {
    return domain.getId() == domainId;
  }

  public int getMaxCode() {
    return firstCode + codes.getMaxCode();
  }

  public long getRetainedBytes() {
    return EncodedColumn.OVERHEAD_BYTES + codes.getRetainedBytes();
  }

  /**
   * Returns a column that is read with a version of {@code domain} that has {@code requiredCode}.
   */
  public EncodedColumn createColumn(DictionaryDomain domain, int requiredCode) {
    return new DictionaryColumn(codes, firstCode, domain, meanValueBytes, requiredCode);
  }
}
