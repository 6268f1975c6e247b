package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The shard key of each table that has one. It also holds for the table's next schema, which a
 * worker may get first, so it names neither a definition nor a position.
 */
public record ShardKeys(Map<Long, KeyColumn> columnsByRowOrderId) {
  public static final ShardKeys NONE = new ShardKeys(Map.of());

  /** The name and the type of a shard key. */
  public record KeyColumn(String name, DataType type) {}

  /** Creates the keys from the index of each in its undivided table. */
  public static ShardKeys fromIndexes(Map<TableDefinition, Integer> indexesByTable) {
    Map<Long, KeyColumn> columns = new HashMap<>();
    indexesByTable.forEach((table, index) -> {
      Column column = table.getLayout().getColumn(index);
      columns.put(table.getRowOrderId(), new KeyColumn(column.name(), column.type()));
    });
    return new ShardKeys(columns);
  }

  /** Returns the index of the shard key of the undivided {@code table}, or -1. */
  public int findKeyIndex(TableDefinition table) {
    KeyColumn key = columnsByRowOrderId.get(table.getRowOrderId());
    List<Column> columns = table.getLayout().columns();
    for (int index = 0; key != null && index < columns.size(); index++) {
      Column column = columns.get(index);
      if (column.name().equals(key.name()) && column.type().equals(key.type())) {
        return index;
      }
    }
    return -1;
  }

  public static ShardKeys decode(ByteBuf input) {
    Map<Long, KeyColumn> columns = new HashMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      columns.put(
          input.readLong(),
          new KeyColumn(WirePrimitives.readText(input), TableLayout.decodeType(input)));
    }
    return new ShardKeys(columns);
  }

  public void encode(ByteBuf output) {
    output.writeInt(columnsByRowOrderId.size());
    columnsByRowOrderId.forEach((rowOrderId, column) -> {
      WirePrimitives.writeText(output.writeLong(rowOrderId), column.name());
      TableLayout.encodeType(output, column.type());
    });
  }
}
