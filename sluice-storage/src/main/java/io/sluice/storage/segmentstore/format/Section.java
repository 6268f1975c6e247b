package io.sluice.storage.segmentstore.format;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.Shard;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one table whose columns are encoded together, sorted by time. NULL times come last.
 *
 * @param partition the partition for which the rows were selected. After a split, its descendants
 *     read the section and keep their own rows
 * @param tenant the tenant of all rows, which may be SQL's NULL; the tenant column is then not
 *     stored. Null if the table has no tenants, or if the section mixes small tenants
 * @param times the bounds of the times that are not NULL, or all values without a time column
 * @param rowIds the bounds of the row ids. The column {@link SectionDirectory#ROW_ID_COLUMN} holds
 *     each row's distance from the lower one
 * @param directory the section's first bytes, which hold its {@link SectionDirectory}
 * @param byteCount the length of the whole section
 * @param maxStringBytes the decoded size of its largest column of strings
 */
public record Section(
    PartitionId partition,
    @Nullable Value tenant,
    int rowCount,
    Int64Range times,
    Int64Range rowIds,
    Extent directory,
    int byteCount,
    long maxStringBytes) {
  /** Returns whether any of the rows can belong to {@code target}. */
  public boolean overlapsPartition(PartitionId target) {
    return partition.overlapsPartition(target)
        && (tenant == null
            || !(target instanceof PartitionId.Tenants(Shard shard))
            || shard.containsTenant(tenant));
  }

  /** Returns whether all rows belong to {@code target}, so that they need no test. */
  public boolean isWithinPartition(PartitionId target) {
    return target.containsPartition(partition)
        || (tenant != null
            && target instanceof PartitionId.Tenants(Shard shard)
            && shard.containsTenant(tenant)
            && !(shard instanceof Shard.KeyRange range && range.count() > 1));
  }

  /** Returns this section with {@code offset} added to each row id. */
  public Section shiftRowIds(long offset) {
    Int64Range shifted = new Int64Range(rowIds.low() + offset, rowIds.high() + offset);
    return new Section(
        partition, tenant, rowCount, times, shifted, directory, byteCount, maxStringBytes);
  }

  public void encode(ByteBuf output) {
    partition.encode(output);
    output.writeBoolean(tenant != null);
    if (tenant != null) {
      WirePrimitives.writeValue(output, tenant);
    }
    output.writeInt(rowCount).writeLong(times.low()).writeLong(times.high());
    directory.encode(output.writeLong(rowIds.low()).writeLong(rowIds.high()));
    output.writeInt(byteCount).writeLong(maxStringBytes);
  }

  public static Section decode(ByteBuf input) {
    return new Section(
        PartitionId.decode(input),
        input.readBoolean() ? WirePrimitives.readValue(input) : null,
        input.readInt(),
        new Int64Range(input.readLong(), input.readLong()),
        new Int64Range(input.readLong(), input.readLong()),
        Extent.decode(input),
        input.readInt(),
        input.readLong());
  }
}
