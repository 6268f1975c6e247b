package io.sluice.storage.source;

import io.sluice.columnar.Column;
import io.sluice.columnar.Values;
import io.sluice.columnar.text.TextParser;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.parquet.ColumnReader;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ScopedBudget;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A source set of Parquet row groups, with each file's fields bound to the table's columns. */
final class ParquetSource implements SourceData {
  private final ObjectStore store;
  private final List<BoundRowGroup> rowGroups = new ArrayList<>();
  private final RowGroupIndex index;
  private final long retainedBytes;

  private record BoundFile(FileSlice slice, ColumnBinding[] bindings) {}

  private record BoundRowGroup(BoundFile file, RowGroup rowGroup) {}

  ParquetSource(TableLayout layout, String location, List<FileSlice> slices, FooterCache footers) {
    this.store = footers.getStore();
    long footerBytes = 0;
    for (FileSlice slice : slices) {
      ParquetFooter footer = readFooter(slice, footers);
      BoundFile file = new BoundFile(slice, bindColumns(layout, location, slice, footer));
      for (int rowGroup = slice.firstRowGroup(); rowGroup < slice.endRowGroup(); rowGroup++) {
        rowGroups.add(new BoundRowGroup(file, footer.rowGroups().get(rowGroup)));
      }
      footerBytes +=
          footer.estimateRetainedBytes()
              * (slice.endRowGroup() - slice.firstRowGroup())
              / footer.rowGroups().size();
    }
    this.index =
        new RowGroupIndex(
            layout,
            rowGroups.stream().mapToInt(bound -> bound.rowGroup().rowCount()).toArray(),
            (rowGroup, column) -> {
              BoundRowGroup bound = rowGroups.get(rowGroup);
              return bound.file().bindings()[column].getStatistics(bound.rowGroup());
            });
    this.retainedBytes = footerBytes + index.estimateRetainedBytes();
  }

  @Override
  public RowGroupIndex getIndex() {
    return index;
  }

  @Override
  public long estimateRetainedBytes() {
    return retainedBytes;
  }

  @Override
  public SourceReader createReader(MemoryBudget budget) {
    return new Reader(budget);
  }

  private static ParquetFooter readFooter(FileSlice slice, FooterCache footers) {
    try {
      ParquetFooter footer = footers.getFooter(slice.object());
      if (footer.hash() == slice.footerHash()) {
        return footer;
      }
    } catch (QueryException exception) {
      // The coordinator parsed this footer, so a malformed one belongs to other content.
      if (exception.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw exception;
      }
    }
    throw ObjectStore.createVanishedError(slice.object().location());
  }

  private static ColumnBinding[] bindColumns(
      TableLayout layout, String location, FileSlice slice, ParquetFooter footer) {
    Map<String, ParquetField> fields = new HashMap<>();
    footer.schema().members().forEach(member -> fields.putIfAbsent(member.name(), member.field()));
    Map<String, Optional<String>> partitions =
        HivePartitions.parsePath(location, slice.object().location());
    ColumnBinding[] bindings = new ColumnBinding[layout.columns().size()];
    for (int index = 0; index < bindings.length; index++) {
      Column column = layout.columns().get(index);
      ParquetField field = fields.get(column.name());
      bindings[index] =
          field != null
              ? new ColumnBinding.Stored(field, column.type())
              : new ColumnBinding.Constant(
                  partitions
                      .getOrDefault(column.name(), Optional.empty())
                      .map(text -> TextParser.parseValue(column.type(), text, ZoneOffset.UTC))
                      .orElse(Values.NULL),
                  column.type());
    }
    return bindings;
  }

  /** Keeps one file open, with a reader for each column that has been read from it. */
  private final class Reader implements SourceReader {
    private final ScopedBudget fileBudget;
    private final Map<Integer, ColumnReader> readers = new HashMap<>();
    private @Nullable BoundFile boundFile;
    private @Nullable ParquetFile file;

    Reader(MemoryBudget budget) {
      this.fileBudget = new ScopedBudget(budget);
    }

    @Override
    public ColumnCursor openColumn(int rowGroup, int columnIndex) {
      BoundRowGroup bound = rowGroups.get(rowGroup);
      ParquetFile openFile = openFile(bound.file());
      ColumnReader reader =
          readers.computeIfAbsent(
              columnIndex,
              _ -> bound.file().bindings()[columnIndex].createReader(openFile, fileBudget));
      reader.openRowGroup(bound.rowGroup());
      return reader;
    }

    @Override
    public void close() {
      ParquetFile openFile = file;
      file = null;
      readers.clear();
      fileBudget.close();
      if (openFile != null) {
        openFile.close();
      }
    }

    private ParquetFile openFile(BoundFile expectedFile) {
      if (file == null || boundFile != expectedFile) {
        close();
        boundFile = expectedFile;
        file = new ParquetFile(store, expectedFile.slice().object());
        file.verifyIdentity(expectedFile.slice().footerHash());
      }
      return file;
    }
  }
}
