package io.sluice.storage.segment;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Asks for an <em>extract</em>: a batch of the rows of {@code chunk} whose tenants are in {@code
 * buckets}. It has the given columns, and then each row's number within the chunk.
 */
public record ExtractRequest(SourceChunk chunk, BitSet buckets, List<Integer> columnIndexes)
    implements PeerRequest {
  static ExtractRequest decode(ByteBuf input) {
    SourceChunk chunk = SourceChunk.decode(input);
    return new ExtractRequest(
        chunk,
        BitSet.valueOf(WirePrimitives.readBytes(input)),
        WirePrimitives.readList(input, () -> chunk.table().getLayout().decodeColumnIndex(input)));
  }

  @Override
  public TableDefinition table() {
    return chunk.table();
  }

  @Override
  public List<FilePart> parts() {
    return chunk.parts();
  }

  @Override
  public long computeReadId() {
    return chunk.computeId();
  }

  @Override
  public void encode(ByteBuf output) {
    chunk.encode(output);
    WirePrimitives.writeBytes(output, buckets.toByteArray());
    WirePrimitives.writeList(
        output, columnIndexes, index -> chunk.table().getLayout().encodeColumnIndex(output, index));
  }

  /** Returns this request with the column indexes of {@code other}, an equal chunk. */
  ExtractRequest translateColumns(SourceChunk other) {
    return new ExtractRequest(
        other,
        buckets,
        columnIndexes.stream()
            .map(chunk.table().getLayout()::getColumn)
            .map(other.table().getLayout()::getColumnIndex)
            .toList());
  }

  Batch decodeExtract(byte[] content) {
    TableLayout layout = chunk.table().getLayout();
    return BatchCodec.decodeBatch(
        ByteBuffer.wrap(content),
        Stream.concat(columnIndexes.stream().map(layout::getType), Stream.of(DataType.BIGINT))
            .toList());
  }
}
