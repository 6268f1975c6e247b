package io.sluice.storage.source;

import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.parquet.ColumnReader;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadAhead;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The stored rows of Parquet row groups, including those that delete files remove. */
final class ParquetSource implements SourceData {
  private static final int CONCURRENT_FOOTER_READS = 64;

  /** A column of a file with its binding, or a chunk with its bounds. */
  private static final int BYTES_PER_ENTRY = 192;

  private final ObjectStore store;
  private final ContradictionRegistry contradictions;
  private final String tableLocation;
  private final boolean isRemote;
  private final List<BoundRowGroup> rowGroups = new ArrayList<>();
  private final RowGroupIndex index;
  private long retainedBytes;

  private record BoundFile(
      RowGroupRange range, long writerHash, TableLayout layout, ColumnBinding[] bindings) {
    ColumnBinding getBinding(int columnIndex) {
      if (columnIndex < bindings.length) {
        return bindings[columnIndex];
      }
      Column column = layout.getColumn(columnIndex);
      return PathBinder.bindPath(bindings[layout.getColumnIndex(column.findBaseColumn())], column);
    }
  }

  private record BoundRowGroup(BoundFile file, RowGroup rowGroup) {
    ChunkStatistics getStatistics(int column) {
      return file.getBinding(column).getStatistics(rowGroup);
    }
  }

  /** Reads the footers of {@code ranges}. Blocks. The caller reserves the result to retain it. */
  static ParquetSource openRanges(
      FileBinder binder, List<RowGroupRange> ranges, FooterCache footers) {
    long entryCount =
        ranges.stream().mapToLong(range -> 1L + range.endRowGroup() - range.firstRowGroup()).sum()
            * binder.layout().columns().size();
    return footers
        .getOpenMemory()
        .runStep(
            BYTES_PER_ENTRY * entryCount,
            ranges.isEmpty() ? binder.location() : ranges.getFirst().object().location(),
            () -> new ParquetSource(binder, ranges, footers));
  }

  private ParquetSource(FileBinder binder, List<RowGroupRange> ranges, FooterCache footers) {
    this.store = footers.getStore();
    this.contradictions = footers.getContradictions();
    this.tableLocation = binder.location();
    this.isRemote = ranges.stream().allMatch(range -> store.isRemote(range.object().location()));
    Function<RowGroupRange, ParquetFooter> reader = range -> readFooter(binder, range, footers);
    List<ParquetFooter> rangeFooters =
        isRemote
            ? ranges.stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_FOOTER_READS, reader))
                .toList()
            : ranges.stream().map(reader).toList();
    for (int position = 0; position < ranges.size(); position++) {
      RowGroupRange range = ranges.get(position);
      ParquetFooter footer = rangeFooters.get(position);
      addRowGroups(
          new BoundFile(
              range,
              footer.writerHash(),
              binder.layout(),
              binder.bindColumns(range.object(), footer, range.overlay(), footers)),
          footer);
    }
    this.index =
        new RowGroupIndex(
            binder.layout(),
            rowGroups.stream().mapToInt(bound -> bound.rowGroup().rowCount()).toArray(),
            (rowGroup, column) -> rowGroups.get(rowGroup).getStatistics(column));
    retainedBytes += index.estimateRetainedBytes();
  }

  @Override
  public RowGroupIndex getIndex() {
    return index;
  }

  @Override
  public boolean isRemote() {
    return isRemote;
  }

  @Override
  public long estimateRetainedBytes() {
    return retainedBytes;
  }

  @Override
  public SourceReader createReader(MemoryBudget budget) {
    return new Reader(budget);
  }

  private void addRowGroups(BoundFile file, ParquetFooter footer) {
    for (RowGroup rowGroup :
        footer.rowGroups().subList(file.range().firstRowGroup(), file.range().endRowGroup())) {
      if (rowGroup.rowCount() > 0) {
        rowGroups.add(new BoundRowGroup(file, rowGroup));
        retainedBytes += footer.estimateRetainedBytes() / footer.rowGroups().size();
      }
    }
  }

  static ParquetFooter readFooter(FileBinder binder, RowGroupRange range, FooterCache footers) {
    try {
      ParquetFooter footer = footers.getFooter(range.object());
      if (footer.hash() == range.footerHash()) {
        return binder.dropUntrustedStatistics(footer);
      }
    } catch (QueryException exception) {
      // The coordinator parsed this footer, so a malformed one belongs to other content.
      if (exception.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw exception;
      }
    }
    throw ObjectStore.createVanishedError(range.object().location());
  }

  /** Keeps one file open, with a reader for each column that has been read from it. */
  private final class Reader implements SourceReader {
    private final ScopedBudget fileBudget;
    private final ReadAhead readAhead;
    private final Map<Integer, ColumnReader> readers = new HashMap<>();
    private @Nullable BoundFile boundFile;
    private @Nullable ParquetFile file;
    private boolean retainsReads;

    Reader(MemoryBudget budget) {
      this.fileBudget = new ScopedBudget(budget);
      this.readAhead = new ReadAhead(store, budget);
    }

    @Override
    public void announceReads(BitSet expectedRowGroups, int... columnIndexes) {
      if (isRemote) {
        expectedRowGroups.stream().forEach(rowGroup -> announceChunks(rowGroup, columnIndexes));
      }
    }

    @Override
    public void retainAnnouncedReads() {
      retainsReads = true;
    }

    @Override
    public ColumnCursor openColumn(int rowGroup, int columnIndex) {
      BoundRowGroup bound = rowGroups.get(rowGroup);
      readAhead.advanceTo(retainsReads ? 0 : rowGroup);
      ParquetFile openFile = openFile(bound.file());
      ColumnReader reader =
          readers.computeIfAbsent(
              columnIndex,
              _ -> bound.file().getBinding(columnIndex).createReader(openFile, fileBudget));
      reader.openRowGroup(bound.rowGroup());
      return new ColumnCursor() {
        @Override
        public ColumnVector readRows(int maxRowCount) {
          return contradictions.runDecoder(
              tableLocation, bound.file().writerHash(), () -> reader.readRows(maxRowCount));
        }

        @Override
        public void skipRows(int rowCount) {
          reader.skipRows(rowCount);
        }
      };
    }

    @Override
    public void releaseBuffers() {
      readAhead.advanceTo(Integer.MAX_VALUE);
      readers.clear();
      if (file != null) {
        file.releaseBuffers();
      }
      fileBudget.close();
    }

    @Override
    public void close() {
      readAhead.advanceTo(Integer.MAX_VALUE);
      closeFile();
    }

    private void announceChunks(int rowGroup, int[] columnIndexes) {
      BoundRowGroup bound = rowGroups.get(rowGroup);
      for (int columnIndex : columnIndexes) {
        bound
            .file()
            .getBinding(columnIndex)
            .announceChunks(readAhead, rowGroup, bound.file().range().object(), bound.rowGroup());
      }
    }

    private ParquetFile openFile(BoundFile expectedFile) {
      if (file == null || boundFile != expectedFile) {
        closeFile();
        StoredObject object = expectedFile.range().object();
        boundFile = expectedFile;
        file = new ParquetFile(object, readAhead.openObject(object));
      }
      return file;
    }

    private void closeFile() {
      ParquetFile openFile = file;
      file = null;
      readers.clear();
      fileBudget.close();
      if (openFile != null) {
        openFile.close();
      }
    }
  }
}
