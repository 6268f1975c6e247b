package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.runtime.stream.Frame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The content of an exchange frame: batches, each after its queue index, its encoded length and a
 * byte for {@link Batch#hasUniqueKeys}.
 */
final class FrameLayout {
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 1;

  /** The position of one encoded batch in a frame. */
  record Section(int queueIndex, int offset, int length) {}

  private FrameLayout() {}

  /** Encodes the non-null {@code batches}, whose positions are their queue indexes. */
  static Frame encodeFrame(@Nullable Batch[] batches) {
    int byteCount = 0;
    int rowCount = 0;
    for (Batch batch : batches) {
      if (batch != null) {
        byteCount += HEADER_BYTES + BatchCodec.getEncodedBytes(batch);
        rowCount += batch.getRowCount();
      }
    }
    if (rowCount == 0) {
      return Frame.EMPTY;
    }
    byte[] data = new byte[byteCount];
    ByteBuffer output = ByteBuffer.wrap(data);
    for (int queueIndex = 0; queueIndex < batches.length; queueIndex++) {
      Batch batch = batches[queueIndex];
      if (batch != null) {
        int start =
            output
                .putInt(queueIndex)
                .putInt(0)
                .put((byte) (batch.hasUniqueKeys() ? 1 : 0))
                .position();
        BatchCodec.encodeBatch(batch, output);
        output.putInt(start - 1 - Integer.BYTES, output.position() - start);
      }
    }
    CRC32C checksum = new CRC32C();
    checksum.update(data);
    return new Frame(data, byteCount, rowCount, checksum.getValue());
  }

  static List<Section> listSections(Frame frame) {
    List<Section> sections = new ArrayList<>();
    ByteBuffer input = ByteBuffer.wrap(frame.data());
    int offset = 0;
    while (offset < frame.length()) {
      int length = input.getInt(offset + Integer.BYTES);
      sections.add(new Section(input.getInt(offset), offset + HEADER_BYTES, length));
      offset += HEADER_BYTES + length;
    }
    return sections;
  }

  static Batch decodeSection(
      Frame frame, Section section, List<DataType> types, @Nullable ColumnVector[] reusable) {
    Batch batch =
        BatchCodec.decodeBatch(
            ByteBuffer.wrap(frame.data(), section.offset(), section.length()), types, reusable);
    batch.setUniqueKeys(frame.data()[section.offset() - 1] != 0);
    return batch;
  }
}
