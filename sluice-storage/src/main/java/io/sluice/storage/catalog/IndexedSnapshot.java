package io.sluice.storage.catalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.TableDefinition;
import java.util.List;

/**
 * The rows of a table's snapshot that are read from the segment store: those of one version of the
 * table's log, without the masked and the deleted ones. Immutable. A session sends it once.
 */
public final class IndexedSnapshot {
  /**
   * A version of a table's log.
   *
   * @param commitId tells the version from one of another history
   * @param mapVersion a version of the partition map that has all partitions of the log's sections
   * @param rowIdLimit the row ids of the version are below it
   */
  public record LogVersion(
      long generationId,
      long tableId,
      long version,
      long commitId,
      long mapVersion,
      long rowIdLimit) {}

  /** An indexed part to which delete files apply. */
  public record DeletedPart(long firstRowId, FilePart part) {
    public long getEndRowId() {
      return firstRowId + part.rowCount();
    }
  }

  private final TableDefinition table;
  private final int keyColumnIndex;
  private final LogVersion log;
  private final List<Int64Range> maskedRowIds;
  private final List<DeletedPart> deletedParts;
  private final byte[] encoded;
  private final long id;

  /**
   * Creates a description. Both lists ascend by row id.
   *
   * @param table the whole table, without a shard filter
   * @param keyColumnIndex its shard key, or -1
   * @param maskedRowIds the log's parts that the snapshot lacks, or that are read from their files
   */
  public IndexedSnapshot(
      TableDefinition table,
      int keyColumnIndex,
      LogVersion log,
      List<Int64Range> maskedRowIds,
      List<DeletedPart> deletedParts) {
    this.table = table;
    this.keyColumnIndex = keyColumnIndex;
    this.log = log;
    this.maskedRowIds = maskedRowIds;
    this.deletedParts = deletedParts;

    ByteBuf output = Unpooled.buffer();
    table.encode(output);
    output.writeInt(keyColumnIndex).writeLong(log.generationId()).writeLong(log.tableId());
    output.writeLong(log.version()).writeLong(log.commitId());
    output.writeLong(log.mapVersion()).writeLong(log.rowIdLimit());
    WirePrimitives.writeList(
        output, maskedRowIds, range -> output.writeLong(range.low()).writeLong(range.high()));
    WirePrimitives.writeList(
        output, deletedParts, each -> each.part().encode(output.writeLong(each.firstRowId())));
    this.encoded = ByteBufUtil.getBytes(output);
    this.id = VectorHasher.computeFingerprint(encoded, 0, encoded.length);
  }

  public static IndexedSnapshot decode(ByteBuf input) {
    return new IndexedSnapshot(
        TableDefinition.decode(input),
        input.readInt(),
        new LogVersion(
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong()),
        WirePrimitives.readList(input, () -> new Int64Range(input.readLong(), input.readLong())),
        WirePrimitives.readList(
            input, () -> new DeletedPart(input.readLong(), FilePart.decode(input))));
  }

  public void encode(ByteBuf output) {
    output.writeBytes(encoded);
  }

  /** Returns a hash of the whole description. */
  public long getId() {
    return id;
  }

  public TableDefinition getTable() {
    return table;
  }

  public int getKeyColumnIndex() {
    return keyColumnIndex;
  }

  public LogVersion getLog() {
    return log;
  }

  public List<Int64Range> getMaskedRowIds() {
    return maskedRowIds;
  }

  public List<DeletedPart> getDeletedParts() {
    return deletedParts;
  }

  public long estimateRetainedBytes() {
    return 3L * encoded.length + table.estimateRetainedBytes();
  }
}
