package io.sluice.server.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.execution.result.ResultFile;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Frames the chunks of a stream as the pieces of an Arrow or Parquet file.
 *
 * <p>Arrow's stream readers accept an end of input between two messages. The last byte of each
 * piece therefore leaves only with the next one: wherever the result stops, a message is
 * incomplete.
 */
public final class FileFramer {
  private final ResultStream stream;
  private final ResultFile file;

  /** The header, or the withheld byte. */
  private byte[] pendingBytes;

  /** Creates the framer of a stream whose columns are known, or throws and cancels the query. */
  public FileFramer(ResultStream stream, ResultFormat format) {
    this.stream = stream;
    try {
      this.file = ResultFile.create(format.protocol(), Objects.requireNonNull(stream.getColumns()));
    } catch (QueryException e) {
      stream.cancelQuery(e);
      throw e;
    }
    this.pendingBytes = file.getHeader();
  }

  /** Returns the next piece, which retains {@code chunk}. The caller releases both. */
  public ByteBuf frameChunk(ByteBuf chunk) {
    long previousBytes = file.estimateRetainedBytes();
    int length = file.addChunk(chunk.array(), chunk.readableBytes());
    stream.reserveBytes(file.estimateRetainedBytes() - previousBytes);
    ByteBuf piece =
        Unpooled.wrappedBuffer(
            Unpooled.wrappedBuffer(pendingBytes), chunk.retainedSlice(0, length - 1));
    pendingBytes = new byte[] {chunk.getByte(length - 1)};
    return piece;
  }

  /** Returns the last piece of a complete stream. The caller releases it. */
  public ByteBuf frameEnd(@Nullable String warning) {
    Map<String, String> marker = new TreeMap<>();
    marker.put(ResultFile.ROW_COUNT_KEY, Long.toString(stream.getRowCount()));
    marker.put(ResultFile.CHECKSUM_KEY, stream.formatChecksum());
    if (warning != null) {
      marker.put(ResultFile.WARNING_KEY, warning);
    }
    byte[] trailer = file.createTrailer(marker);
    return stream
        .allocateBuffer(pendingBytes.length + trailer.length)
        .writeBytes(pendingBytes)
        .writeBytes(trailer);
  }
}
