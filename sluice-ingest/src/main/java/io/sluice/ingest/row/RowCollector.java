package io.sluice.ingest.row;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.ingest.table.TableColumn;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.catalog.TenantValues;
import io.sluice.storage.store.MemoryBudget;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of one batch, and enforces the table's constraints and the writer's tenant. A
 * reader names the position, gives each value of a row in any order, and ends the row.
 */
public final class RowCollector {
  private static final int MAX_QUOTED_LENGTH = 200;
  private static final int MAX_REMEMBERED_NAME_COUNT = 4096;

  private final TableDefinition table;
  private final ValueParser parser;
  private final MemoryBudget memory;
  private final @Nullable Value tenant;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final List<RowChunk> chunks = new ArrayList<>();
  private final DataType[] types;
  private final FlatVector[] vectors;
  private int chunkRowCount;
  private String positionUnit = "line";
  private long position = 1;

  /** The column whose value is being read, or -1. */
  private int columnIndex = -1;

  /**
   * Creates an empty batch.
   *
   * @param tenant the only tenant that rows may have, which those without one get; null for any
   * @param zone the zone of a {@code timestamptz} without an offset
   */
  public RowCollector(
      TableDefinition table, @Nullable String tenant, ZoneId zone, MemoryBudget memory) {
    this.table = table;
    this.memory = memory;
    this.parser = new ValueParser(zone, memory);
    this.types = table.columns().stream().map(TableColumn::type).toArray(DataType[]::new);
    this.vectors = Arrays.stream(types).map(DataType::createVector).toArray(FlatVector[]::new);
    this.tenant =
        tenant == null ? null : TenantValues.parseTenant(types[table.tenantIndex()], tenant);
  }

  /** Returns all rows. Their memory stays reserved. */
  public List<RowChunk> finishRows() {
    finishChunk();
    return chunks;
  }

  /** Returns {@code error} with the current position and column. */
  QueryException locateError(QueryException error) {
    String message = error.getMessage();
    return error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
        ? error
        : new QueryException(
            error.getSqlState(),
            "%s %d%s: %s"
                .formatted(
                    positionUnit,
                    position,
                    columnIndex < 0 ? "" : ", column \"" + getColumnName(columnIndex) + '"',
                    message));
  }

  TableDefinition getTable() {
    return table;
  }

  ValueParser getParser() {
    return parser;
  }

  MemoryBudget getMemory() {
    return memory;
  }

  DataType getType(int index) {
    return types[index];
  }

  /** Makes errors count rows, for a format without lines. */
  void countRows() {
    positionUnit = "row";
  }

  void setPosition(long lineOrRow) {
    position = lineOrRow;
    columnIndex = -1;
  }

  /** Returns the index of the column {@code name}, or throws 42703. */
  int resolveColumn(String name) {
    Integer known = indexesByName.get(name);
    if (known != null) {
      return known;
    }
    int index = table.findColumn(name);
    if (index < 0) {
      columnIndex = -1;
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN,
          "table \"%s\" has no column \"%s\"; its columns are %s"
              .formatted(
                  table.name(),
                  abbreviateText(name),
                  table.columns().stream()
                      .map(TableColumn::getName)
                      .collect(Collectors.joining(", "))));
    } else if (indexesByName.size() < MAX_REMEMBERED_NAME_COUNT) {
      indexesByName.put(name, index);
    }
    return index;
  }

  /** Makes the column with {@code index} the target of the next value. */
  void selectColumn(int index) {
    columnIndex = index;
    if (vectors[index].getRowCount() > chunkRowCount) {
      throw new QueryException(SqlState.DUPLICATE_COLUMN, "the row has this column twice");
    }
  }

  void appendText(String text) {
    vectors[columnIndex].appendValue(parser.parseValue(types[columnIndex], text));
  }

  /** Appends to a text column without a string, unless the text needs checks or encoding. */
  boolean tryAppendAscii(char[] text, int offset, int length) {
    if (length > ValueParser.MAX_TEXT_LENGTH) {
      return false;
    }
    BytesVector strings = (BytesVector) vectors[columnIndex];
    byte[] data = strings.reserveData(length);
    int start = strings.getDataLength();
    for (int index = 0; index < length; index++) {
      char character = text[offset + index];
      if (character == 0 || character > Byte.MAX_VALUE) {
        return false;
      }
      data[start + index] = (byte) character;
    }
    strings.appendReserved(length);
    return true;
  }

  /** Appends a value that is valid for the column's type. */
  void appendValue(Value value) {
    vectors[columnIndex].appendValue(value);
  }

  /** The same for a column of 64 bits. */
  void appendLong(long value) {
    ((Int64Vector) vectors[columnIndex]).appendLong(value);
  }

  /** Gives NULL to the columns without a value, and checks the row. */
  void endRow() {
    long variableBytes = 0;
    for (columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
      FlatVector vector = vectors[columnIndex];
      if (tenant != null && columnIndex == table.tenantIndex()) {
        enforceTenant(vector, tenant);
      } else if (vector.getRowCount() == chunkRowCount) {
        vector.appendNull();
      }
      if (vector.isNull(chunkRowCount) && table.columns().get(columnIndex).field().isRequired()) {
        throw new QueryException(
            SqlState.NOT_NULL_VIOLATION,
            "the value is missing or NULL, but the column is NOT NULL");
      }
      variableBytes += vector.getLayout() == Layout.BYTES ? vector.getUsedBytes() : 0;
    }
    columnIndex = -1;
    chunkRowCount++;
    if (chunkRowCount == Batch.MAX_ROW_COUNT
        || variableBytes + (long) Long.BYTES * chunkRowCount * vectors.length
            > Batch.TARGET_BYTE_COUNT) {
      finishChunk();
    }
  }

  static String abbreviateText(String text) {
    return text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
  }

  private String getColumnName(int index) {
    return table.columns().get(index).getName();
  }

  private void enforceTenant(FlatVector vector, Value expected) {
    if (vector.getRowCount() == chunkRowCount) {
      vector.appendValue(expected);
    } else if (!vector.getValue(chunkRowCount).equals(expected)) {
      Value actual = vector.getValue(chunkRowCount);
      DataType type = types[columnIndex];
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "the session may write only rows of tenant \"%s\", not of %s"
              .formatted(
                  TextFormatter.formatStoredValue(type, expected),
                  actual.isNull()
                      ? "NULL"
                      : '"' + abbreviateText(TextFormatter.formatStoredValue(type, actual)) + '"'));
    }
  }

  /** Copies the rows to arrays of the exact size, and keeps the grown ones for the next chunk. */
  private void finishChunk() {
    if (chunkRowCount == 0) {
      return;
    }
    FlatVector[] columns = new FlatVector[vectors.length];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = FlatVector.concatenateVectors(List.of(vectors[index]));
      vectors[index].clear();
    }
    RowChunk chunk = new RowChunk(columns);
    memory.reserve(chunk.estimatePeakBytes());
    chunks.add(chunk);
    chunkRowCount = 0;
  }
}
