package io.sluice.execution.result;

import com.google.flatbuffers.FlatBufferBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Column;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.text.FormatSettings;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Block;
import org.apache.arrow.flatbuf.Footer;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.RecordBatch;

/** Arrow's IPC stream, or its file format. The end marker is a last batch without rows. */
final class ArrowResultFile implements ResultFile {
  private static final byte[] MAGIC = "ARROW1".getBytes(StandardCharsets.US_ASCII);
  private static final int PADDED_MAGIC_BYTES = 8;

  /** A list entry, and its copies while the footer is built. */
  private static final int BYTES_PER_BATCH = 160;

  private record BatchExtent(long offset, int metadataBytes, int bodyBytes) {}

  private final List<Column> columns;
  private final boolean hasFooter;
  private final byte[] header;
  private final List<BatchExtent> batches = new ArrayList<>();
  private long fileBytes;

  ArrowResultFile(List<Column> resultColumns, boolean hasFooter) {
    this.columns =
        resultColumns.stream()
            .map(column ->
                new Column(
                    column.name(), ExportType.mapType(column.type(), ExportType.ARROW_KINDS)))
            .toList();
    this.hasFooter = hasFooter;
    FlatBufferBuilder builder = new FlatBufferBuilder();
    byte[] schema =
        ArrowMessages.finishMessage(
            builder,
            MessageHeader.Schema,
            ArrowMessages.createSchema(builder, columns),
            Map.of(),
            0);
    this.header =
        hasFooter
            ? ByteBuffer.allocate(PADDED_MAGIC_BYTES + schema.length)
                .put(MAGIC)
                .put(PADDED_MAGIC_BYTES, schema)
                .array()
            : schema;
    this.fileBytes = header.length;
  }

  static Inventory readInventory(MemorySegment file, boolean hasFooter) throws IOException {
    Map<String, String> endMarker = new HashMap<>();
    long rowCount = 0;
    long checksum = 0;
    long offset = hasFooter ? PADDED_MAGIC_BYTES : 0;
    for (int metadataBytes; (metadataBytes = readMetadataLength(file, offset)) != 0; ) {
      Message message =
          Message.getRootAsMessage(
              file.asSlice(offset + ArrowMessages.PREFIX_BYTES, metadataBytes).asByteBuffer());
      MemorySegment bytes =
          file.asSlice(offset, ArrowMessages.PREFIX_BYTES + metadataBytes + message.bodyLength());
      if (message.headerType() == MessageHeader.RecordBatch
          && message.header(new RecordBatch()) instanceof RecordBatch batch
          && batch.length() > 0) {
        rowCount += batch.length();
        checksum +=
            ResultFile.hashBytes(bytes.toArray(ValueLayout.JAVA_BYTE), (int) bytes.byteSize());
      }
      for (int index = 0; index < message.customMetadataLength(); index++) {
        endMarker.put(message.customMetadata(index).key(), message.customMetadata(index).value());
      }
      offset += bytes.byteSize();
    }
    if (hasFooter
        && file.asSlice(file.byteSize() - MAGIC.length).mismatch(MemorySegment.ofArray(MAGIC))
            >= 0) {
      throw new IOException("the Arrow file has no footer");
    }
    return new Inventory(endMarker, rowCount, checksum);
  }

  @Override
  public byte[] getHeader() {
    return header;
  }

  @Override
  public int addChunk(byte[] data, int length) {
    if (hasFooter) {
      int metadataBytes = ArrowMessages.PREFIX_BYTES + LittleEndian.readInt(data, Integer.BYTES);
      batches.add(new BatchExtent(fileBytes, metadataBytes, length - metadataBytes));
    }
    fileBytes += length;
    return length;
  }

  @Override
  public Iterator<byte[]> createTrailer(Map<String, String> endMarker) {
    ArrowBatchWriter writer = new ArrowBatchWriter();
    writer.appendSlice(
        columns.stream()
            .map(Column::type)
            .map(type ->
                ExportColumn.convertValues(
                    type, type, type.createVector(), FormatSettings.DEFAULT, (_, _) -> {}))
            .toList(),
        0,
        (_, _) -> {});
    byte[] marker = writer.takeMessage(0, endMarker);
    addChunk(marker, marker.length);
    ByteBuf trailer =
        Unpooled.buffer()
            .writeBytes(marker)
            .writeInt(ArrowMessages.CONTINUATION_MARKER)
            .writeInt(0);
    if (hasFooter) {
      ByteBuffer footer = createFooter();
      int footerBytes = footer.remaining();
      trailer.writeBytes(footer).writeIntLE(footerBytes).writeBytes(MAGIC);
    }
    return List.of(ByteBufUtil.getBytes(trailer)).iterator();
  }

  @Override
  public long estimateRetainedBytes() {
    return (long) BYTES_PER_BATCH * batches.size();
  }

  private static int readMetadataLength(MemorySegment file, long offset) {
    return file.get(
        ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN), offset + Integer.BYTES);
  }

  private ByteBuffer createFooter() {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    int schema = ArrowMessages.createSchema(builder, columns);
    Footer.startDictionariesVector(builder, 0);
    int dictionaries = builder.endVector();
    Footer.startRecordBatchesVector(builder, batches.size());
    batches
        .reversed()
        .forEach(batch ->
            Block.createBlock(builder, batch.offset(), batch.metadataBytes(), batch.bodyBytes()));
    builder.finish(
        Footer.createFooter(
            builder, MetadataVersion.V5, schema, dictionaries, builder.endVector(), 0));
    return builder.dataBuffer();
  }
}
