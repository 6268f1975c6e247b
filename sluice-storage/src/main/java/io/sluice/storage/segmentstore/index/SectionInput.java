package io.sluice.storage.segmentstore.index;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.segment.ColumnRows;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowOrder;
import io.sluice.storage.segmentstore.format.LoadedSection;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.format.SectionDirectory;
import io.sluice.storage.segmentstore.manifest.StoredColumn;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The rows of several sections, one after another. A column that one of them lacks is NULL. */
final class SectionInput implements RowInput {
  private final List<LoadedSection> sections;
  private final List<StoredColumn> columns;
  private final RowIdSet removedRows;
  private final LongFunction<DictionaryDomain> domainsById;
  private final int rowCount;

  SectionInput(
      List<LoadedSection> sections,
      List<StoredColumn> tableColumns,
      RowIdSet removedRows,
      LongFunction<DictionaryDomain> domainsById) {
    Set<Long> storedIds = new HashSet<>();
    for (LoadedSection section : sections) {
      section.getDirectory().columns().forEach(entry -> storedIds.add(entry.columnId()));
    }
    this.sections = sections;
    this.columns =
        tableColumns.stream()
            .filter(column ->
                column.role() == StoredColumn.Role.TENANT || storedIds.contains(column.id()))
            .toList();
    this.removedRows = removedRows;
    this.domainsById = domainsById;
    this.rowCount = sections.stream().mapToInt(loaded -> loaded.getSection().rowCount()).sum();
  }

  /** Decodes a section's column of row ids. */
  static ColumnRows decodeDistances(EncodedColumn column, int rowCount, MemoryBudget budget) {
    ColumnRows distances = new ColumnRows(DataType.BIGINT, RowOrder.keepOrder(rowCount), 0, budget);
    distances.appendColumn(column, rowCount);
    return distances;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public List<StoredColumn> listColumns() {
    return columns;
  }

  @Override
  public ColumnRows readColumn(StoredColumn column, RowOrder order, MemoryBudget budget) {
    List<@Nullable EncodedColumn> inputs = new ArrayList<>();
    long stringBytes = 0;
    for (LoadedSection loaded : sections) {
      EncodedColumn input = loaded.findColumn(column.id(), column.type(), domainsById);
      inputs.add(input);
      if (input != null) {
        stringBytes += ColumnRows.estimateStringBytes(input, loaded.getSection().rowCount());
      }
    }
    ColumnRows rows = new ColumnRows(column.type(), order, stringBytes, budget);
    for (int index = 0; index < sections.size(); index++) {
      Section section = sections.get(index).getSection();
      if (inputs.get(index) instanceof EncodedColumn input) {
        rows.appendColumn(input, section.rowCount());
      } else {
        Value value =
            column.role() == StoredColumn.Role.TENANT
                ? requireNonNull(section.tenant())
                : Values.NULL;
        rows.appendConstant(value, section.rowCount());
      }
    }
    return rows;
  }

  @Override
  public long[] readRowIds(RowOrder order, MemoryBudget budget) {
    long[] rowIds = budget.allocateLongs(order.outputCount() + 1);
    int firstRow = 0;
    for (LoadedSection loaded : sections) {
      int count = loaded.getSection().rowCount();
      long lowestId = loaded.getSection().rowIds().low();
      try (ScratchBudget scratch = new ScratchBudget(budget)) {
        EncodedColumn column =
            loaded.findColumn(SectionDirectory.ROW_ID_COLUMN, DataType.BIGINT, domainsById);
        ColumnRows distances = decodeDistances(requireNonNull(column), count, scratch);
        for (int row = 0; row < count; row++) {
          rowIds[order.getDestination(firstRow + row)] = lowestId + distances.getWord(row);
        }
      }
      firstRow += count;
    }
    return rowIds;
  }

  @Override
  public BitSet findOmittedRows(MemoryBudget budget) {
    BitSet omitted = new BitSet();
    if (sections.stream()
        .anyMatch(loaded -> removedRows.overlapsRange(loaded.getSection().rowIds()))) {
      try (ScratchBudget scratch = new ScratchBudget(budget)) {
        long[] rowIds = readRowIds(RowOrder.keepOrder(rowCount), scratch);
        for (int row = 0; row < rowCount; row++) {
          if (removedRows.containsRowId(rowIds[row])) {
            omitted.set(row);
          }
        }
      }
    }
    return omitted;
  }
}
