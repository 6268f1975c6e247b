package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Column;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import java.util.List;

/**
 * A table as the store sees it.
 *
 * @param definition the whole table, without a shard filter
 * @param keyColumnIndex its shard key, or -1
 * @param joinKeys the columns whose values a larger table repeats under the same name
 */
public record IndexedTable(TableDefinition definition, int keyColumnIndex, List<String> joinKeys) {
  public IndexedTable(TableDefinition definition, int keyColumnIndex) {
    this(definition, keyColumnIndex, List.of());
  }

  /**
   * Returns the id of the table's log. It covers the location and the tenant, time and key columns,
   * so a change of any of them starts a new log, and a change of another column does not.
   */
  public long computeTableId() {
    return VectorHasher.hashWords(
        definition.getRowOrderId(), keyColumnIndex < 0 ? 0 : describeColumn(keyColumnIndex).id());
  }

  public StoredColumn describeColumn(int columnIndex) {
    TableLayout layout = definition.getLayout();
    Column column = layout.getColumn(columnIndex);
    StoredColumn.Role role = StoredColumn.Role.OTHER;
    if (columnIndex == layout.tenantColumnIndex()) {
      role = StoredColumn.Role.TENANT;
    } else if (columnIndex == layout.timeColumnIndex()) {
      role = StoredColumn.Role.TIME;
    }
    return new StoredColumn(
        definition.computeColumnId(column),
        column.name(),
        column.type(),
        role,
        columnIndex == keyColumnIndex,
        joinKeys.contains(column.name()));
  }

  public void encode(ByteBuf output) {
    definition.encode(output);
    WirePrimitives.writeList(
        output.writeInt(keyColumnIndex), joinKeys, name -> WirePrimitives.writeText(output, name));
  }

  public static IndexedTable decode(ByteBuf input) {
    return new IndexedTable(
        TableDefinition.decode(input),
        input.readInt(),
        WirePrimitives.readList(input, () -> WirePrimitives.readText(input)));
  }
}
