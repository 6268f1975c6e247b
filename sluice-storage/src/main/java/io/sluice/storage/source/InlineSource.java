package io.sluice.storage.source;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Values;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.parquet.ColumnReader;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/** File parts whose rows travel in their descriptors, for tests and simulation. */
public final class InlineSource implements SourceData {
  private final List<Batch> batches;
  private final RowGroupIndex index;

  /** Creates a source with one row group for each of the non-empty {@code batches}. */
  public InlineSource(TableLayout layout, List<Batch> batches) {
    this.batches = batches;
    int[] rowCounts = batches.stream().mapToInt(Batch::getRowCount).toArray();
    this.index =
        new RowGroupIndex(
            layout,
            rowCounts,
            (rowGroup, column) ->
                layout.getColumn(column).selectsPart()
                    ? new ChunkStatistics(Values.NULL, Values.NULL, -1, -1, 0)
                    : ChunkStatistics.measureVector(
                        layout.getType(column),
                        findBaseVector(layout, batches.get(rowGroup), column)));
  }

  /** Opens parts from {@link TableDefinition#describeBatch}. */
  public static InlineSource openParts(TableLayout layout, List<FilePart> parts) {
    List<DataType> types = layout.columns().stream().map(Column::type).toList();
    return new InlineSource(
        layout,
        parts.stream()
            .map(part -> BatchCodec.decodeBatch(ByteBuffer.wrap(part.descriptor()), types))
            .toList());
  }

  @Override
  public RowGroupIndex getIndex() {
    return index;
  }

  @Override
  public boolean isRemote() {
    return false;
  }

  @Override
  public long estimateRetainedBytes() {
    return batches.stream().mapToLong(Batch::getRetainedBytes).sum();
  }

  @Override
  public SourceReader createReader(MemoryBudget budget) {
    return new SourceReader() {
      @Override
      public ColumnCursor openColumn(int rowGroup, int columnIndex) {
        Column column = index.getLayout().getColumn(columnIndex);
        ColumnReader base =
            new VectorCursor(findBaseVector(index.getLayout(), batches.get(rowGroup), columnIndex));
        return column.selectsPart()
            ? new JsonPartReader(base, Objects.requireNonNull(column.path()), column.type(), budget)
            : base;
      }

      @Override
      public void close() {}
    };
  }

  private static ColumnVector findBaseVector(TableLayout layout, Batch batch, int columnIndex) {
    return batch.getColumn(layout.getColumnIndex(layout.getColumn(columnIndex).findBaseColumn()));
  }

  private static final class VectorCursor implements ColumnReader {
    private final ColumnVector vector;
    private int nextRow;

    VectorCursor(ColumnVector vector) {
      this.vector = vector;
    }

    @Override
    public void openRowGroup(RowGroup rowGroup) {
      nextRow = 0;
    }

    @Override
    public ColumnVector readRows(int maxRowCount) {
      int count = Math.min(maxRowCount, MAX_ROW_COUNT);
      FlatVector rows = vector.getLayout().createVector();
      rows.appendRange(vector, nextRow, count);
      nextRow += count;
      return rows;
    }
  }
}
