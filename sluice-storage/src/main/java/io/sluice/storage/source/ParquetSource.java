package io.sluice.storage.source;

import io.sluice.columnar.ColumnVector;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.ColumnChunk;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.parquet.ColumnReader;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.source.BoundRanges.BoundFile;
import io.sluice.storage.source.BoundRanges.BoundRowGroup;
import io.sluice.storage.store.FetchedRanges;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadAhead;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The stored rows of Parquet row groups, including those that delete files remove. */
final class ParquetSource implements SourceData {
  private final ObjectStore store;
  private final ContradictionRegistry contradictions;
  private final VerifiedChunks verifiedChunks;
  private final String tableLocation;
  private final TableLayout layout;
  private final BoundRanges ranges;
  private final RowGroupIndex index;
  private final long retainedBytes;

  /** Binders are equal only if they number their derived columns alike. */
  record Key(FileBinder binder, List<RowGroupRange> ranges) {}

  private record FooterStatistics(
      List<BoundRowGroup> rowGroups, TableLayout layout, VerifiedChunks verifiedChunks)
      implements RowGroupIndex.StatisticsProvider {
    @Override
    public ChunkStatistics getStatistics(int rowGroup, int columnIndex) {
      return rowGroups.get(rowGroup).getStatistics(layout, columnIndex);
    }

    @Override
    public boolean isVerified(int rowGroup, int columnIndex) {
      BoundRowGroup bound = rowGroups.get(rowGroup);
      return verifiedChunks.containsChunk(
          bound.file().range().object(),
          bound.rowGroup(),
          bound.file().getBinding(layout, columnIndex));
    }
  }

  /**
   * Returns the instance that is in use on this node, or else blocks to read the footers of {@code
   * ranges}. The caller reserves the result to retain it.
   */
  static ParquetSource openRanges(
      FileBinder binder, List<RowGroupRange> ranges, FooterCache footers) {

    Supplier<ParquetSource> opener =
        () ->
            footers
                .getOpenMemory()
                .runStep(
                    BoundRanges.estimateOpenBytes(ranges, binder.layout().columns().size()),
                    ranges.isEmpty() ? binder.location() : ranges.getFirst().object().location(),
                    () -> new ParquetSource(binder, ranges, footers));
    return footers.getSources().getInstance(new Key(binder, ranges), opener);
  }

  private ParquetSource(FileBinder binder, List<RowGroupRange> unbound, FooterCache footers) {
    this.store = footers.getStore();
    this.contradictions = footers.getContradictions();
    this.verifiedChunks = footers.getVerifiedChunks();
    this.tableLocation = binder.location();
    this.layout = binder.layout();
    this.ranges =
        footers
            .getBoundRanges()
            .getInstance(
                new BoundRanges.Key(binder.hashBindings(), unbound),
                () -> BoundRanges.bindRanges(binder, unbound, footers));
    List<BoundRowGroup> rowGroups = ranges.rowGroups();
    this.index =
        new RowGroupIndex(
            layout,
            rowGroups.stream().mapToInt(bound -> bound.rowGroup().rowCount()).toArray(),
            new FooterStatistics(rowGroups, layout, verifiedChunks));
    this.retainedBytes = ranges.retainedBytes() + index.estimateRetainedBytes();
  }

  @Override
  public RowGroupIndex getIndex() {
    return index;
  }

  @Override
  public boolean isRemote() {
    return ranges.isRemote();
  }

  @Override
  public long estimateRetainedBytes() {
    return retainedBytes;
  }

  @Override
  public SourceReader createReader(MemoryBudget budget) {
    return new Reader(budget, null);
  }

  @Override
  public SourceReader createReader(MemoryBudget budget, FetchedRanges fetched) {
    return new Reader(budget, fetched);
  }

  @Override
  public List<FetchedRanges.Range> locateRowGroups(int start, int end) {
    List<FetchedRanges.Range> located = new ArrayList<>();
    for (BoundRowGroup bound : ranges.rowGroups().subList(start, end)) {
      StoredObject object = bound.file().range().object();
      for (ColumnBinding binding : bound.file().bindings()) {
        for (ParquetField.Primitive leaf : binding.listLeaves()) {
          ColumnChunk chunk = bound.rowGroup().chunks()[leaf.leafIndex()];
          // The reader of a chunk that lies outside its file reports that.
          if (chunk.offset() >= 0 && chunk.length() <= object.size() - chunk.offset()) {
            located.add(
                new FetchedRanges.Range(object, chunk.offset(), chunk.offset() + chunk.length()));
          }
        }
      }
    }
    return located;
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
    private final @Nullable FetchedRanges fetched;
    private final Map<Integer, ColumnReader> readers = new HashMap<>();
    private @Nullable BoundFile boundFile;
    private @Nullable ParquetFile file;
    private boolean retainsReads;

    Reader(MemoryBudget budget, @Nullable FetchedRanges fetched) {
      this.fetched = fetched;
      this.fileBudget = new ScopedBudget(budget);
      this.readAhead = new ReadAhead(store, budget);
    }

    @Override
    public void announceReads(BitSet expectedRowGroups, int... columnIndexes) {
      if (ranges.isRemote()) {
        expectedRowGroups.stream().forEach(rowGroup -> announceChunks(rowGroup, columnIndexes));
      }
    }

    @Override
    public void retainAnnouncedReads() {
      retainsReads = true;
    }

    @Override
    public ColumnCursor openColumn(int rowGroup, int columnIndex) {
      BoundRowGroup bound = ranges.rowGroups().get(rowGroup);
      readAhead.advanceTo(retainsReads ? 0 : rowGroup);
      ParquetFile openFile = openFile(bound.file());
      ColumnReader reader =
          readers.computeIfAbsent(
              columnIndex,
              _ -> bound.file().getBinding(layout, columnIndex).createReader(openFile, fileBudget));
      reader.openRowGroup(bound.rowGroup());
      return new ColumnCursor() {
        // Skipped rows are not checked, so it reaches 0 only without them.
        private int uncheckedRowCount = bound.rowGroup().rowCount();

        @Override
        public ColumnVector readRows(int maxRowCount) {
          ColumnVector values =
              contradictions.runDecoder(
                  tableLocation, bound.file().writerHash(), () -> reader.readRows(maxRowCount));
          uncheckedRowCount -= values.getRowCount();
          if (uncheckedRowCount == 0) {
            verifiedChunks.addChunk(
                bound.file().range().object(),
                bound.rowGroup(),
                bound.file().getBinding(layout, columnIndex));
          }
          return values;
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
      BoundRowGroup bound = ranges.rowGroups().get(rowGroup);
      for (int columnIndex : columnIndexes) {
        bound
            .file()
            .getBinding(layout, columnIndex)
            .announceChunks(readAhead, rowGroup, bound.file().range().object(), bound.rowGroup());
      }
    }

    private ParquetFile openFile(BoundFile expectedFile) {
      if (file == null || boundFile != expectedFile) {
        closeFile();
        StoredObject object = expectedFile.range().object();
        boundFile = expectedFile;
        ReadableObject input = readAhead.openObject(object);
        file = new ParquetFile(object, fetched == null ? input : fetched.wrapObject(object, input));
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
