package io.sluice.storage.segment;

import io.sluice.columnar.Batch;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.SourceReader;
import io.sluice.storage.store.MemoryBudget;
import java.util.BitSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a source set for a load: as slices from the workers that decode its parts if there are
 * {@code peers}, and otherwise, or where a slice is unavailable, from the files. Calls block.
 */
record SetScanner(SourceData data, @Nullable SliceSource peers) {
  /** Passes the tenants of {@code rowGroups}, and perhaps of their neighbors, to a consumer. */
  void readTenants(
      BitSet rowGroups,
      Function<SetPart, SliceRequest> requestFactory,
      TenantConsumer consumer,
      MemoryBudget budget) {
    try (SourceReader reader = data.createReader(budget)) {
      TenantCursor cursor = new TenantCursor(reader, data.getIndex());
      if (peers == null) {
        cursor.readRowGroups(rowGroups, consumer);
        return;
      }
      try (var slices =
          new SliceWindow(peers, data.getIndex(), rowGroups, requestFactory, budget)) {
        while (slices.hasNextSlice()) {
          SliceWindow.Slice slice = slices.takeSlice();
          Batch batch = slice.batch();
          if (batch == null) {
            cursor.readRowGroups(slice.part().selectRowGroups(rowGroups), consumer);
          } else {
            consumer.addSlice(batch);
          }
        }
      }
    }
  }

  /** Stages {@code rows} of a column in the form that its encoding for the cache needs. */
  StagedColumn stageColumn(int columnIndex, RowPlacement rows, MemoryBudget budget) {
    RowGroupIndex index = data.getIndex();
    boolean isIndexed =
        ColumnEncoder.mayUseDictionary(
            index.getLayout(), columnIndex, index.getSummary(columnIndex).bounds());
    BitSet rowGroups = rows.findRowGroups(index);
    try (SourceReader reader = data.createReader(budget)) {
      RowGatherer files = new FileGatherer(new SetCursor(reader, index, columnIndex), rows);
      if (peers == null) {
        reader.announceReads(rowGroups, columnIndex);
        return new StagedColumn(index, columnIndex, isIndexed, files, rows, budget);
      }
      Function<SetPart, SliceRequest> requestFactory =
          part ->
              new SliceRequest.ColumnValues(
                  part, columnIndex, rows.copyRows(part.getFirstRow(index), part.getEndRow(index)));
      try (var slices = new SliceWindow(peers, index, rowGroups, requestFactory, budget)) {
        RowGatherer gatherer =
            new SliceGatherer(
                index,
                rows,
                slices,
                part -> {
                  reader.announceReads(part.selectRowGroups(rowGroups), columnIndex);
                  return files;
                });
        return new StagedColumn(index, columnIndex, isIndexed, gatherer, rows, budget);
      }
    }
  }
}
