package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.DataType;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;

/**
 * A column that sections hold. It lets a compaction run without the table's definition.
 *
 * @param id see {@link TableDefinition#computeColumnId}
 * @param isJoinKey whether it gets a dictionary even if its values are unique
 */
public record StoredColumn(
    long id, String name, DataType type, Role role, boolean isShardKey, boolean isJoinKey) {
  /** How the column orders the rows. The ordinals are stored. */
  public enum Role {
    TENANT,
    TIME,
    OTHER
  }

  public void encode(ByteBuf output) {
    WirePrimitives.writeText(output.writeLong(id), name);
    TableLayout.encodeType(output, type);
    output.writeByte(role.ordinal()).writeBoolean(isShardKey).writeBoolean(isJoinKey);
  }

  public static StoredColumn decode(ByteBuf input) {
    return new StoredColumn(
        input.readLong(),
        WirePrimitives.readText(input),
        TableLayout.decodeType(input),
        Role.values()[input.readByte()],
        input.readBoolean(),
        input.readBoolean());
  }
}
