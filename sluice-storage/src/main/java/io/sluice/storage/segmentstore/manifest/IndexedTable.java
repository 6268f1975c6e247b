package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Column;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;

/**
 * A table as the store sees it.
 *
 * @param definition the whole table, without a shard filter
 * @param keyColumnIndex its shard key, or -1
 */
public record IndexedTable(TableDefinition definition, int keyColumnIndex) {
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
        columnIndex == keyColumnIndex);
  }

  public void encode(ByteBuf output) {
    definition.encode(output);
    output.writeInt(keyColumnIndex);
  }

  public static IndexedTable decode(ByteBuf input) {
    return new IndexedTable(TableDefinition.decode(input), input.readInt());
  }
}
