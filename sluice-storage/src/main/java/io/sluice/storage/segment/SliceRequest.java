package io.sluice.storage.segment;

import io.netty.buffer.ByteBuf;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.source.WireFormat;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** Asks the worker that decodes a part of a source set for a slice: a batch derived from it. */
public sealed interface SliceRequest {
  SetPart part();

  /** Asks for the part's tenants and their row counts. */
  record TenantCounts(SetPart part) implements SliceRequest {}

  /** Asks for the tenant and the source row of each of the part's rows in {@code buckets}. */
  record TenantRows(SetPart part, BitSet buckets) implements SliceRequest {}

  /** Asks for the values of one column in the ascending {@code sourceRows} of the part. */
  record ColumnValues(SetPart part, int columnIndex, int[] sourceRows) implements SliceRequest {}

  /** Returns the column from which the slice is derived. */
  default int getColumnIndex(TableLayout layout) {
    return this instanceof ColumnValues values ? values.columnIndex() : layout.tenantColumnIndex();
  }

  default void encode(ByteBuf output) {
    output.writeInt(part().firstRowGroup()).writeInt(part().endRowGroup());
    switch (this) {
      case TenantCounts _ -> output.writeByte(0);
      case TenantRows(_, BitSet buckets) ->
          WireFormat.writeBytes(output.writeByte(1), buckets.toByteArray());
      case ColumnValues(_, int columnIndex, int[] sourceRows) -> {
        ByteBuffer encoded = ByteBuffer.allocate(Integer.BYTES * sourceRows.length);
        encoded.asIntBuffer().put(sourceRows);
        WireFormat.writeBytes(output.writeByte(2).writeInt(columnIndex), encoded.array());
      }
    }
  }

  static SliceRequest decode(ByteBuf input) {
    SetPart part = new SetPart(input.readInt(), input.readInt());
    return switch (input.readByte()) {
      case 0 -> new TenantCounts(part);
      case 1 -> new TenantRows(part, BitSet.valueOf(WireFormat.readBytes(input)));
      default -> {
        int columnIndex = input.readInt();
        ByteBuffer encoded = ByteBuffer.wrap(WireFormat.readBytes(input));
        int[] sourceRows = new int[encoded.remaining() / Integer.BYTES];
        encoded.asIntBuffer().get(sourceRows);
        yield new ColumnValues(part, columnIndex, sourceRows);
      }
    };
  }
}
