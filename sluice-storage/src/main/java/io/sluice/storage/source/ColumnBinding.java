package io.sluice.storage.source;

import io.sluice.columnar.ColumnPath;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.parquet.ColumnChunk;
import io.sluice.storage.parquet.ColumnReader;
import io.sluice.storage.parquet.FieldProjection;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ReadAhead;
import io.sluice.storage.store.StoredObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where the values of one table column come from in one file. */
sealed interface ColumnBinding {
  DataType type();

  ChunkStatistics getStatistics(RowGroup rowGroup);

  /** Announces the reads of {@code rowGroup} that will happen during {@code step}. */
  default void announceChunks(
      ReadAhead readAhead, int step, StoredObject object, RowGroup rowGroup) {
    for (ParquetField.Primitive leaf : listLeaves()) {
      ColumnChunk chunk = rowGroup.chunks()[leaf.leafIndex()];
      readAhead.announceRange(step, object, chunk.offset(), chunk.length());
    }
  }

  ColumnReader createReader(ParquetFile file, MemoryBudget budget);

  default List<ParquetField.Primitive> listLeaves() {
    return List.of();
  }

  /** The value of one {@code key} in a map from text to scalars. */
  record MapEntry(FieldProjection.Repeated map, String key) implements ColumnBinding {
    @Override
    public DataType type() {
      return map.element().type();
    }

    @Override
    public ChunkStatistics getStatistics(RowGroup rowGroup) {
      return describePart(rowGroup);
    }

    @Override
    public ColumnReader createReader(ParquetFile file, MemoryBudget budget) {
      return file.createMapEntryReader(map, key, budget);
    }

    @Override
    public List<ParquetField.Primitive> listLeaves() {
      return map.listLeaves();
    }
  }

  /** The part at {@code path} of the JSON documents of another binding. */
  record JsonPart(ColumnBinding documents, ColumnPath path, DataType type)
      implements ColumnBinding {
    @Override
    public ChunkStatistics getStatistics(RowGroup rowGroup) {
      return describePart(rowGroup);
    }

    @Override
    public ColumnReader createReader(ParquetFile file, MemoryBudget budget) {
      return new JsonPartReader(documents.createReader(file, budget), path, type, budget);
    }

    @Override
    public List<ParquetField.Primitive> listLeaves() {
      return documents.listLeaves();
    }
  }

  /** Footers say nothing about such a part, which is assumed to be a short string. */
  private static ChunkStatistics describePart(RowGroup rowGroup) {
    return new ChunkStatistics(
        Values.NULL, Values.NULL, -1, -1, (long) Long.BYTES * rowGroup.rowCount());
  }

  /** A field of the file, in the table's type. */
  record Stored(FieldProjection field) implements ColumnBinding {
    @Override
    public List<ParquetField.Primitive> listLeaves() {
      return field.listLeaves();
    }

    @Override
    public DataType type() {
      return field.type();
    }

    @Override
    public ChunkStatistics getStatistics(RowGroup rowGroup) {
      if (field instanceof FieldProjection.Scalar(DataType type, ParquetField.Primitive leaf, _)) {
        ColumnChunk chunk = rowGroup.chunks()[leaf.leafIndex()];
        return new ChunkStatistics(
            TypeConversion.convertBound(chunk.min(), leaf.getDataType(), type),
            TypeConversion.convertBound(chunk.max(), leaf.getDataType(), type),
            chunk.nullCount(),
            chunk.distinctCount(),
            chunk.uncompressedBytes(),
            true);
      }
      long byteCount = 0;
      for (ParquetField.Primitive leaf : field.listLeaves()) {
        ColumnChunk chunk = rowGroup.chunks()[leaf.leafIndex()];
        byteCount += chunk.uncompressedBytes() + 2 * Long.BYTES * chunk.valueCount();
      }
      return new ChunkStatistics(Values.NULL, Values.NULL, -1, -1, byteCount);
    }

    @Override
    public ColumnReader createReader(ParquetFile file, MemoryBudget budget) {
      return file.createReader(field, budget);
    }
  }

  /**
   * A partition value, or NULL for a column that the file lacks.
   *
   * @param defect why the real values are unreadable, if NULL stands in for them; see {@link
   *     TableDefects}
   */
  record Constant(Value value, DataType type, @Nullable String defect) implements ColumnBinding {
    @Override
    public ChunkStatistics getStatistics(RowGroup rowGroup) {
      return ChunkStatistics.describeConstant(value, rowGroup.rowCount());
    }

    @Override
    public ColumnReader createReader(ParquetFile file, MemoryBudget budget) {
      FlatVector entry = type.createVector();
      entry.appendValue(value);
      Dictionary dictionary = new Dictionary(entry, true);
      DictionaryVector codes = new DictionaryVector();
      return new ColumnReader() {
        @Override
        public void openRowGroup(RowGroup rowGroup) {}

        @Override
        public ColumnVector readRows(int maxRowCount) {
          // The code array is never written, so every code is 0.
          codes.resetRows(dictionary, Math.min(maxRowCount, MAX_ROW_COUNT));
          return codes;
        }
      };
    }
  }
}
