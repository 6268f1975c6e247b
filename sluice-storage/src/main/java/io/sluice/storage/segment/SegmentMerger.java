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
import org.jspecify.annotations.Nullable;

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
    DictionaryDomain domain =
        inputs.stream()
            .map(EncodedColumn::getDomain)
            .filter(candidate -> candidate != null && target.acceptsDomain(0, candidate))
            .findAny()
            .orElse(null);
    if (inputs.size() == 1 && order.length == inputRowCount && domain == first.getDomain()) {
      target.addColumn(0, first);
      return;
    }
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      EncodedColumn merged =
          domain == null
              ? null
              : mergeCodes(layout.getType(columnIndex), inputs, domain, target, scratch);
      target.addColumn(
          0, merged != null ? merged : mergeValues(columnIndex, inputs, target, scratch));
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

  /** Returns null if {@code domain} does not take the values of the inputs that lack its codes. */
  private @Nullable EncodedColumn mergeCodes(
      DataType type,
      List<EncodedColumn> inputs,
      DictionaryDomain domain,
      ColumnTarget target,
      MemoryBudget scratch) {
    scratch.reserve(4L * Integer.BYTES * inputRowCount);
    // A row without a code has the complement of its position in otherRows.
    int[] codes = new int[inputRowCount];
    int otherRowCount = 0;
    for (int input = 0; input < inputs.size(); input++) {
      otherRowCount += inputs.get(input).getDomain() == domain ? 0 : inputRowCounts[input];
    }
    ColumnConcatenation otherRows = new ColumnConcatenation(type, otherRowCount, 0, scratch);
    int meanValueBytes = 0;
    for (int input = 0, start = 0; input < inputs.size(); start += inputRowCounts[input++]) {
      EncodedColumn column = inputs.get(input);
      if (column instanceof DictionaryColumn encoded && column.getDomain() == domain) {
        encoded.getCodes().copyCodes(inputRowCounts[input], encoded.getFirstCode(), codes, start);
      } else {
        for (int row = 0; row < inputRowCounts[input]; row++) {
          codes[start + row] = ~(otherRows.getRowCount() + row);
        }
        otherRows.appendColumn(column, inputRowCounts[input]);
      }
      meanValueBytes = Math.max(meanValueBytes, column.getMeanValueBytes());
    }
    int[] ordered = gatherInOrder(codes);
    // Omitted rows are deleted, or those of other tenants, so their values stay out of the domain.
    int[] keptRows = Arrays.stream(ordered).filter(code -> code < 0).map(code -> ~code).toArray();
    if (keptRows.length > 0) {
      EncodedColumn kept =
          new ColumnEncoder(type, otherRows.stageRows(keptRows, true), keptRows.length, scratch)
              .encodeForCache(0, keptRows.length, true);
      if (!(target.adoptValues(0, kept, keptRows.length, domain)
          instanceof DictionaryColumn adopted)) {
        return null;
      }
      DictionaryEvent.MERGE_ADOPTED_ROWS.addCount(keptRows.length);
      adopted.getCodes().copyCodes(keptRows.length, adopted.getFirstCode(), codes, 0);
      for (int row = 0, next = 0; next < keptRows.length; row++) {
        ordered[row] = ordered[row] < 0 ? codes[next++] : ordered[row];
      }
    }
    return DictionaryColumn.packCodes(ordered, domain, meanValueBytes);
  }

  private EncodedColumn mergeValues(
      int columnIndex, List<EncodedColumn> inputs, ColumnTarget target, MemoryBudget scratch) {
    DataType type = layout.getType(columnIndex);
    StagedColumn staged;
    if (inputs.stream().allMatch(DictionaryColumn.class::isInstance)) {
      ColumnConcatenation rows = new ColumnConcatenation(type, inputRowCount, 0, scratch);
      for (int input = 0; input < inputs.size(); input++) {
        rows.appendColumn(inputs.get(input), inputRowCounts[input]);
      }
      staged = rows.stageRows(order, true);
    } else {
      staged =
          StagedColumn.reorderValues(
              layout,
              columnIndex,
              target.hasDictionaries(),
              concatenateValues(type, inputs, scratch),
              order,
              scratch);
    }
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
