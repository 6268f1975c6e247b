package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.Arrays;
import java.util.List;

/**
 * Builds one segment from rows of several others, without reading their files. Columns that share a
 * dictionary are merged on their codes. The result has the same row order as a segment that is
 * built from the files, so columns that are loaded later fit it.
 */
public final class SegmentMerger {
  /** The source row of an input row that the merged segment omits. */
  public static final int OMITTED_ROW = -1;

  private final TableLayout layout;
  private final int[] inputRowCounts;
  private final int inputRowCount;
  private final MemoryBudget budget;
  private final SourceRows sourceRows;

  /** For each merged row, its position among the rows of all inputs. */
  private final int[] order;

  /**
   * Orders the rows.
   *
   * @param inputRows for each row of each input, its source row in the merged group or {@link
   *     #OMITTED_ROW}. An input's source rows all precede those of the next input
   * @param times each input's time column, or nothing if the table has none
   */
  public SegmentMerger(
      TableLayout layout, List<int[]> inputRows, List<EncodedColumn> times, MemoryBudget budget) {
    this.layout = layout;
    this.budget = budget;
    this.inputRowCounts = new int[inputRows.size()];
    Arrays.setAll(inputRowCounts, input -> inputRows.get(input).length);
    this.inputRowCount = Arrays.stream(inputRowCounts).sum();
    budget.reserve(4L * Integer.BYTES * inputRowCount);
    int[] rows = new int[inputRowCount];
    int[] positions = new int[inputRowCount];
    int position = 0;
    int rowCount = 0;
    for (int[] input : inputRows) {
      for (int row : input) {
        rows[position] = row;
        positions[rowCount] = position++;
        rowCount += row == OMITTED_ROW ? 0 : 1;
      }
    }
    this.order = rowCount == inputRowCount ? positions : Arrays.copyOf(positions, rowCount);
    if (times.size() > 1) {
      sortByTime(times);
    }
    this.sourceRows = new SourceRows(gatherInOrder(rows), 0, rowCount);
  }

  /** Decodes all {@code rowCount} rows of a column of {@code type}. */
  public static FlatVector decodeColumn(DataType type, EncodedColumn column, int rowCount) {
    FlatVector values = type.createVector();
    column.appendValues(rowCount, values);
    return values;
  }

  public SourceRows getSourceRows() {
    return sourceRows;
  }

  /** Merges one column of the inputs, and passes it to {@code target} as that of segment 0. */
  public void mergeColumn(int columnIndex, List<EncodedColumn> inputs, ColumnTarget target) {
    EncodedColumn first = inputs.getFirst();
    DictionaryDomain domain = first.getDomain();
    domain = domain != null && target.acceptsDomain(0, domain) ? domain : null;
    if (inputs.size() == 1 && order.length == inputRowCount && domain == first.getDomain()) {
      target.addColumn(0, first);
      return;
    }
    for (EncodedColumn input : inputs) {
      domain = input.getDomain() == domain ? domain : null;
    }
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      target.addColumn(
          0,
          domain != null
              ? mergeCodes(inputs, domain, scratch)
              : mergeValues(columnIndex, inputs, target, scratch));
    }
  }

  /** Returns the merged rows of a column of the only input, without a shared dictionary. */
  public EncodedColumn exportColumn(int columnIndex, EncodedColumn input) {
    if (order.length == inputRowCount && input.getDomain() == null) {
      return input;
    }
    DataType type = layout.getType(columnIndex);
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      if (input instanceof DictionaryColumn encoded) {
        return UsedEntries.copyEntries(type, encoded, inputRowCount, order, scratch);
      }
      StagedColumn staged =
          StagedColumn.reorderValues(
              layout,
              columnIndex,
              false,
              concatenateValues(type, List.of(input), scratch),
              order,
              scratch);
      return new ColumnEncoder(type, staged, order.length, scratch)
          .encodeForCache(0, order.length, false);
    }
  }

  private EncodedColumn mergeCodes(
      List<EncodedColumn> inputs, DictionaryDomain domain, MemoryBudget scratch) {
    scratch.reserve(3L * Integer.BYTES * inputRowCount);
    int[] codes = new int[inputRowCount];
    int meanValueBytes = 0;
    for (int input = 0, start = 0; input < inputs.size(); start += inputRowCounts[input++]) {
      DictionaryColumn column = (DictionaryColumn) inputs.get(input);
      column.getCodes().copyCodes(inputRowCounts[input], column.getFirstCode(), codes, start);
      meanValueBytes = Math.max(meanValueBytes, column.getMeanValueBytes());
    }
    return DictionaryColumn.packCodes(gatherInOrder(codes), domain, meanValueBytes);
  }

  private EncodedColumn mergeValues(
      int columnIndex, List<EncodedColumn> inputs, ColumnTarget target, MemoryBudget scratch) {
    DataType type = layout.getType(columnIndex);
    StagedColumn staged =
        StagedColumn.reorderValues(
            layout,
            columnIndex,
            target.hasDictionaries(),
            concatenateValues(type, inputs, scratch),
            order,
            scratch);
    return new ColumnEncoder(type, staged, order.length, scratch)
        .encodeForCache(0, order.length, target.requiresDictionary(0));
  }

  /** Reserves three times the values, which covers their growth and a copy in the merged order. */
  private FlatVector concatenateValues(
      DataType type, List<EncodedColumn> inputs, MemoryBudget scratch) {
    for (int input = 0; input < inputs.size(); input++) {
      scratch.reserve(3L * inputRowCounts[input] * inputs.get(input).getMeanValueBytes());
    }
    FlatVector values = type.createVector();
    values.ensureCapacity(inputRowCount);
    if (values instanceof BytesVector strings) {
      // A long dictionary entry may be far more frequent than the others.
      strings.setGrowthListener((_, addedBytes) -> scratch.reserve(addedBytes));
    }
    for (int input = 0; input < inputs.size(); input++) {
      inputs.get(input).appendValues(inputRowCounts[input], values);
    }
    return values;
  }

  private void sortByTime(List<EncodedColumn> times) {
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      long[] keys =
          TimeSorter.getSortKeys(
              concatenateValues(layout.getType(layout.timeColumnIndex()), times, scratch));
      for (int row = 0; row < order.length; row++) {
        keys[row] = keys[order[row]];
      }
      TimeSorter.sortRows(keys, order, 0, order.length, scratch);
    }
  }

  private int[] gatherInOrder(int[] values) {
    int[] ordered = order.clone();
    CodeArray.translateCodes(ordered, ordered.length, values);
    return ordered;
  }
}
