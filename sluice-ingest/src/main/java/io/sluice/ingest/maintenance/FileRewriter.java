package io.sluice.ingest.maintenance;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.TypeKind;
import io.sluice.ingest.file.FileStore;
import io.sluice.ingest.parquet.DataFileWriter;
import io.sluice.ingest.row.ParquetRowReader;
import io.sluice.ingest.row.RowChunk;
import io.sluice.ingest.table.TableColumn;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.TransientMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * Copies the rows of some files that have not expired to new, sorted files. It starts another
 * output whenever its rows fill the memory limit.
 */
final class FileRewriter implements AutoCloseable {
  private final TableMetadata metadata;
  private final TableDefinition table;
  private final Retention retention;
  private final FileStore store;
  private final TransientMemory footerMemory;
  private final MemoryBudget budget;
  private final ScopedBudget rowMemory;
  private final long maxBytes;
  private final List<RowChunk> chunks = new ArrayList<>();
  private final List<DataFile> outputs = new ArrayList<>();
  private long chunkBytes;
  private long readRowCount;

  FileRewriter(TableMetadata metadata, Retention retention, MaintenanceContext context) {
    this.metadata = metadata;
    this.table = retention.table();
    this.retention = retention;
    this.store = context.store();
    this.footerMemory = context.footerMemory();
    this.budget = context.memory();
    this.rowMemory = new ScopedBudget(budget);
    this.maxBytes = context.maxRewriteBytes();
  }

  /** Adds the rows of a file that Sluice has written for this table. */
  void readFile(DataFile file) {
    try (ScopedBudget contentMemory = new ScopedBudget(budget)) {
      contentMemory.reserve(file.fileSizeInBytes());
      byte[] content = store.readFile(file.location());
      if (content == null) {
        throw new NotFoundException("file \"%s\" does not exist", file.location());
      }
      long startRowCount = readRowCount;
      try (ParquetRowReader reader =
          new ParquetRowReader(file.location(), content, content.length, footerMemory, budget)) {
        readRows(reader);
      }
      if (readRowCount - startRowCount != file.recordCount()) {
        throw new QueryException(
            SqlState.DATA_CORRUPTED,
            "file \"%s\" has row_count=%d, but its manifest says %d"
                .formatted(file.location(), readRowCount - startRowCount, file.recordCount()));
      }
    }
  }

  /** Returns all new files, which are stored durably. */
  List<DataFile> finishOutputs() {
    writeOutput();
    return outputs;
  }

  @Override
  public void close() {
    rowMemory.close();
  }

  private void readRows(ParquetRowReader reader) {
    List<Integer> fieldIds =
        table.columns().stream().map(column -> column.field().fieldId()).toList();
    List<ParquetField.Member> members =
        reader.listMembers().stream()
            .filter(member -> fieldIds.contains(member.fieldId()))
            .toList();
    int[] targets =
        members.stream().mapToInt(member -> fieldIds.indexOf(member.fieldId())).toArray();
    reader.readRows(
        members,
        Arrays.stream(targets)
            .mapToObj(index -> findStoredType(table.columns().get(index)))
            .toList(),
        (vectors, rowCount) -> {
          FlatVector[] columns = new FlatVector[fieldIds.size()];
          for (int index = 0; index < targets.length; index++) {
            columns[targets[index]] = vectors[index];
          }
          for (int index = 0; index < columns.length; index++) {
            if (columns[index] == null) {
              columns[index] = table.columns().get(index).type().createVector();
              columns[index].appendNulls(rowCount);
            }
          }
          addRows(columns, rowCount);
        });
  }

  private static NestedType findStoredType(TableColumn column) {
    return NestedType.createPlain(
        column.type().kind() == TypeKind.JSONB ? DataType.TEXT : column.type());
  }

  private void addRows(FlatVector[] columns, int rowCount) {
    readRowCount += rowCount;
    int[] keptRows =
        IntStream.range(0, rowCount).filter(row -> !retention.isExpired(columns, row)).toArray();
    if (keptRows.length == 0) {
      return;
    }
    FlatVector[] copies = new FlatVector[columns.length];
    for (int index = 0; index < copies.length; index++) {
      copies[index] = columns[index].getLayout().createVector();
      copies[index].appendRows(columns[index], keptRows, 0, keptRows.length);
    }
    RowChunk chunk = new RowChunk(copies);
    long byteCount = chunk.estimatePeakBytes();
    if (chunkBytes + byteCount > maxBytes) {
      writeOutput();
    }
    rowMemory.reserve(byteCount);
    chunkBytes += byteCount;
    chunks.add(chunk);
  }

  private void writeOutput() {
    if (!chunks.isEmpty()) {
      outputs.add(DataFileWriter.encodeFile(table, chunks, true).storeFile(store, metadata));
      chunks.clear();
      chunkBytes = 0;
      rowMemory.close();
    }
  }
}
