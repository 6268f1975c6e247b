package io.sluice.storage.segment;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.TableDefinition;
import java.util.List;

/**
 * Asks for the shared dictionaries of copied records. The reply is a {@linkplain
 * ExtractCodec#decodeBlocks list of blocks} for the first of {@code references}. Each has the count
 * of a dictionary's checkpoints, those checkpoints and its entries, or is empty.
 */
public record DictionaryRequest(TableDefinition table, int bucket, List<Reference> references)
    implements UnitRequest {
  private static final int BYTES_PER_REFERENCE = 128;

  /** The dictionary to which a column's record refers. */
  public record Reference(int columnIndex, SegmentKey key, int generation, long checkpoint) {}

  static DictionaryRequest decode(ByteBuf input) {
    TableDefinition table = TableDefinition.decode(input);
    return new DictionaryRequest(
        table,
        input.readUnsignedByte(),
        WirePrimitives.readList(
            input,
            () ->
                new Reference(
                    table.getLayout().decodeColumnIndex(input),
                    SegmentKey.decode(input),
                    input.readInt(),
                    input.readLong())));
  }

  @Override
  public void encode(ByteBuf output) {
    table.encode(output);
    WirePrimitives.writeList(
        output.writeByte(bucket),
        references,
        reference -> {
          table.getLayout().encodeColumnIndex(output, reference.columnIndex());
          reference.key().encode(output);
          output.writeInt(reference.generation()).writeLong(reference.checkpoint());
        });
  }

  @Override
  public long estimateRetainedBytes() {
    return table.estimateRetainedBytes() + (long) BYTES_PER_REFERENCE * references.size();
  }
}
