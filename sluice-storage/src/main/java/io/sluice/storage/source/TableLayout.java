package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnPath;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table's schema and the way in which its segments are clustered.
 *
 * @param tenantColumnIndex the column by which rows are divided into segments, or -1
 * @param timeColumnIndex the column by which a tenant's rows are sorted, or -1
 * @param derivedColumns their indexes follow those of {@code columns}
 * @param shardFilter null unless the table is a shard of the one that the files hold
 */
public record TableLayout(
    List<Column> columns,
    int tenantColumnIndex,
    int timeColumnIndex,
    DerivedColumns derivedColumns,
    @Nullable ShardFilter shardFilter) {
  public TableLayout(List<Column> columns, int tenantColumnIndex, int timeColumnIndex) {
    this(columns, tenantColumnIndex, timeColumnIndex, new DerivedColumns(), null);
  }

  /** Clusters by {@code tenantColumnIndex}, if any, and by the first timestamp or else date. */
  public static TableLayout createLayout(List<Column> columns, int tenantColumnIndex) {
    int timeColumnIndex = -1;
    for (int index = 0; tenantColumnIndex >= 0 && index < columns.size(); index++) {
      TypeKind kind = columns.get(index).type().kind();
      if (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ) {
        return new TableLayout(columns, tenantColumnIndex, index);
      } else if (kind == TypeKind.DATE && timeColumnIndex < 0) {
        timeColumnIndex = index;
      }
    }
    return new TableLayout(columns, tenantColumnIndex, timeColumnIndex);
  }

  /** Returns the column that identifies tenants under the name {@code tenantColumn}, or -1. */
  public static int findTenantColumn(List<Column> columns, String tenantColumn) {
    int foundIndex = -1;
    for (int index = 0; index < columns.size(); index++) {
      String name = columns.get(index).name();
      if (name.equals(tenantColumn) || (foundIndex < 0 && name.equalsIgnoreCase(tenantColumn))) {
        foundIndex = index;
      }
    }
    return foundIndex;
  }

  /** Returns whether {@code columnName} ends in the word "id" or "key". */
  public static boolean isIdentifierName(String columnName) {
    return Column.isIdentifierName(columnName);
  }

  public Column getColumn(int columnIndex) {
    return columnIndex < columns.size()
        ? columns.get(columnIndex)
        : derivedColumns.getColumn(columnIndex - columns.size());
  }

  public DataType getType(int columnIndex) {
    return getColumn(columnIndex).type();
  }

  /** Returns whether {@link #getColumnIndex} finds {@code column}, which is not derived. */
  public boolean hasColumn(Column column) {
    return columns.stream()
        .anyMatch(each -> each.name().equals(column.name()) && each.type().equals(column.type()));
  }

  /** Returns the position of {@code column}, which a plan took from a snapshot of this table. */
  public int getColumnIndex(Column column) {
    if (column.path() != null) {
      return columns.size() + derivedColumns.assignIndex(column);
    }
    for (int index = 0; index < columns.size(); index++) {
      Column candidate = columns.get(index);
      if (candidate.name().equals(column.name()) && candidate.type().equals(column.type())) {
        return index;
      }
    }
    throw new QueryException(
        SqlState.SERIALIZATION_FAILURE,
        "column \"%s\" of type %s changed after the query was planned"
            .formatted(column.name(), column.type()));
  }

  public @Nullable Shard findShard() {
    return shardFilter == null ? null : shardFilter.shard();
  }

  TableLayout withShardFilter(@Nullable ShardFilter filter) {
    return new TableLayout(columns, tenantColumnIndex, timeColumnIndex, derivedColumns, filter);
  }

  void encode(ByteBuf output) {
    WirePrimitives.writeList(output, columns, column -> encodeColumn(output, column));
    ShardFilter.encode(output.writeInt(tenantColumnIndex).writeInt(timeColumnIndex), shardFilter);
  }

  static void encodeColumn(ByteBuf output, Column column) {
    WirePrimitives.writeText(output, column.name());
    encodeType(output, column.type());
    encodeNestedType(output, column.nestedType());
  }

  static TableLayout decode(ByteBuf input) {
    List<Column> columns =
        WirePrimitives.readList(
            input,
            () ->
                new Column(
                    WirePrimitives.readText(input), decodeType(input), decodeNestedType(input)));
    return new TableLayout(columns, input.readInt(), input.readInt())
        .withShardFilter(ShardFilter.decode(input));
  }

  /**
   * Writes a column so that another instance of this layout can {@linkplain #decodeColumnIndex
   * find} it.
   */
  public void encodeColumnIndex(ByteBuf output, int columnIndex) {
    Column column = getColumn(columnIndex);
    output.writeInt(getColumnIndex(column.findBaseColumn())).writeBoolean(column.path() != null);
    if (column.path() instanceof ColumnPath path) {
      WirePrimitives.writeText(output, column.name());
      encodeType(output, column.type());
      WirePrimitives.writeList(output, path.keys(), key -> WirePrimitives.writeText(output, key));
      output.writeBoolean(path.isTyped());
    }
  }

  public int decodeColumnIndex(ByteBuf input) {
    int baseIndex = input.readInt();
    Column base = new Column(columns.get(baseIndex).name(), getType(baseIndex));
    return input.readBoolean()
        ? getColumnIndex(
            Column.createDerived(
                WirePrimitives.readText(input),
                decodeType(input),
                new ColumnPath(
                    base,
                    WirePrimitives.readList(input, () -> WirePrimitives.readText(input)),
                    input.readBoolean())))
        : baseIndex;
  }

  public static void encodeType(ByteBuf output, DataType type) {
    output.writeByte(type.kind().ordinal()).writeByte(type.precision()).writeByte(type.scale());
    if (type.kind() == TypeKind.ARRAY) {
      encodeType(output, type.getElementType());
    }
  }

  public static DataType decodeType(ByteBuf input) {
    TypeKind kind = TypeKind.values()[input.readByte()];
    return new DataType(
        kind,
        input.readByte(),
        input.readByte(),
        kind == TypeKind.ARRAY ? decodeType(input) : null);
  }

  private static void encodeNestedType(ByteBuf output, @Nullable NestedType type) {
    output.writeBoolean(type != null);
    if (type != null) {
      encodeType(output, type.type());
      WirePrimitives.writeList(
          output,
          List.copyOf(type.fields().entrySet()),
          field -> {
            WirePrimitives.writeText(output, field.getKey());
            encodeNestedType(output, field.getValue());
          });
      encodeNestedType(output, type.element());
      output.writeBoolean(type.keyType() != null);
      if (type.keyType() != null) {
        encodeType(output, type.keyType());
      }
    }
  }

  private static @Nullable NestedType decodeNestedType(ByteBuf input) {
    if (!input.readBoolean()) {
      return null;
    }
    DataType type = decodeType(input);
    Map<String, NestedType> fields = new LinkedHashMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      fields.put(WirePrimitives.readText(input), Objects.requireNonNull(decodeNestedType(input)));
    }
    return new NestedType(
        type, fields, decodeNestedType(input), input.readBoolean() ? decodeType(input) : null);
  }
}
