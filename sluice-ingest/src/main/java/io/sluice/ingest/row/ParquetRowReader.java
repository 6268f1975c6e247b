package io.sluice.ingest.row;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.NestedType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.ColumnReader;
import io.sluice.storage.parquet.FieldProjection;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.source.MemberProjector;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.TransientMemory;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;

/** Reads all rows of a Parquet file in order, with the decoders of queries. */
public final class ParquetRowReader implements AutoCloseable {
  private static final int CHUNK_ROW_COUNT = 1024;
  private static final int PREFERRED_READ_BYTES = 128 << 10;

  private final ParquetFile file;
  private final ParquetFooter footer;
  private final ScopedBudget memory;

  /** Reads the footer of {@code content[0, length)}. Errors call the file {@code name}. */
  public ParquetRowReader(
      String name, byte[] content, int length, TransientMemory footerMemory, MemoryBudget budget) {
    this.file =
        new ParquetFile(
            StoredObject.createImmutable(name, length), new ArrayObject(content, length));
    this.memory = new ScopedBudget(budget);
    this.footer = file.readFooter(footerMemory);
    memory.reserve(footer.estimateRetainedBytes());
  }

  private record ArrayObject(byte[] content, int length) implements ReadableObject {
    @Override
    public void readFully(long position, byte[] target, int offset, int count) {
      Objects.checkFromIndexSize(position, count, length);
      System.arraycopy(content, (int) position, target, offset, count);
    }

    @Override
    public int getPreferredReadBytes() {
      return PREFERRED_READ_BYTES;
    }

    @Override
    public void close() {}
  }

  /** Returns the top-level columns. */
  public List<ParquetField.Member> listMembers() {
    return footer.schema().members();
  }

  /**
   * Passes vectors of {@code members} as {@code types}, and their row count, to {@code consumer}.
   * They are valid only during its call.
   */
  public void readRows(
      List<ParquetField.Member> members,
      List<NestedType> types,
      ObjIntConsumer<FlatVector[]> consumer) {
    ColumnReader[] readers = new ColumnReader[members.size()];
    FlatVector[] vectors = new FlatVector[members.size()];
    for (int index = 0; index < readers.length; index++) {
      ParquetField.Member member = members.get(index);
      FieldProjection projection = MemberProjector.projectMember(member, types.get(index));
      if (projection == null) {
        throw new QueryException(
            SqlState.DATATYPE_MISMATCH,
            "column \"%s\" cannot be read as %s".formatted(member.name(), types.get(index)));
      }
      readers[index] = file.createReader(projection, memory);
      vectors[index] = memory.createGrowingVector(projection.type().getLayout());
    }
    for (RowGroup rowGroup : footer.rowGroups()) {
      for (ColumnReader reader : readers) {
        reader.openRowGroup(rowGroup);
      }
      for (int start = 0; start < rowGroup.rowCount(); start += CHUNK_ROW_COUNT) {
        int rowCount = Math.min(CHUNK_ROW_COUNT, rowGroup.rowCount() - start);
        for (int index = 0; index < readers.length; index++) {
          vectors[index].clear();
          while (vectors[index].getRowCount() < rowCount) {
            ColumnVector part = readers[index].readRows(rowCount - vectors[index].getRowCount());
            vectors[index].appendRange(part, 0, part.getRowCount());
          }
        }
        consumer.accept(vectors, rowCount);
      }
    }
  }

  @Override
  public void close() {
    file.close();
    memory.close();
  }
}
