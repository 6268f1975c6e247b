package io.sluice.server.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.execution.result.ResultFile;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Frames the chunks of a stream as the pieces of an Arrow or Parquet file.
 *
 * <p>Arrow's stream readers accept an end of input between two messages, and some accept one within
 * a message's prefix or body. They also read the stream within an Arrow file. Each Arrow piece
 * therefore ends within the metadata of a message, whose remainder leaves only with the next piece.
 */
public final class FileFramer {
  /** An Arrow message's continuation marker and metadata length, and one byte of its metadata. */
  private static final int ARROW_LEADING_BYTES = 2 * Integer.BYTES + 1;

  private final ResultStream stream;
  private final ResultFile file;
  private final boolean isArrow;
  private boolean isHeaderSent;
  private @Nullable Iterator<byte[]> trailerPieces;

  /** Creates the framer of a stream whose columns are known, or throws and cancels the query. */
  public FileFramer(ResultStream stream, ResultFormat format) {
    this.stream = stream;
    try {
      this.file = ResultFile.create(format.protocol(), Objects.requireNonNull(stream.getColumns()));
    } catch (QueryException e) {
      stream.cancelQuery(e);
      throw e;
    }
    stream.deferClose();
    this.isArrow = format.protocol() != ResultFormat.Protocol.PARQUET;
  }

  /** Returns the next piece, which retains {@code chunk}. The caller releases both. */
  public ByteBuf frameChunk(ByteBuf chunk) {
    long previousBytes = file.estimateRetainedBytes();
    int length = file.addChunk(chunk.array(), chunk.readableBytes());
    stream.reserveBytes(file.estimateRetainedBytes() - previousBytes);
    int sentLength = isArrow ? ARROW_LEADING_BYTES : length;
    ByteBuf piece = Unpooled.wrappedBuffer(takePendingBytes(), chunk.retainedSlice(0, sentLength));
    if (sentLength < length) {
      stream.withholdBytes(chunk.retainedSlice(sentLength, length - sentLength));
    }
    return piece;
  }

  /**
   * Returns the next piece of a complete stream's trailer, which the caller releases. The last one
   * makes {@link #isFinished} true.
   */
  public ByteBuf frameEnd(@Nullable String warning) {
    if (trailerPieces == null) {
      trailerPieces = file.createTrailer(createEndMarker(warning));
    }
    try {
      byte[] bytes = trailerPieces.next();
      ByteBuf trailer = stream.allocateBuffer(bytes.length).writeBytes(bytes);
      ByteBuf piece = Unpooled.wrappedBuffer(takePendingBytes(), trailer);
      if (isFinished()) {
        stream.closeStream(null);
      }
      return piece;
    } catch (QueryException e) {
      stream.cancelQuery(e);
      throw e;
    }
  }

  public boolean isFinished() {
    return trailerPieces != null && !trailerPieces.hasNext();
  }

  private Map<String, String> createEndMarker(@Nullable String warning) {
    Map<String, String> marker = new TreeMap<>();
    marker.put(ResultFile.ROW_COUNT_KEY, Long.toString(stream.getRowCount()));
    marker.put(ResultFile.CHECKSUM_KEY, stream.formatChecksum());
    if (warning != null) {
      marker.put(ResultFile.WARNING_KEY, warning);
    }
    return marker;
  }

  /** Returns the header, or the remainder of the previous chunk. */
  private ByteBuf takePendingBytes() {
    if (isHeaderSent) {
      return stream.takeWithheldBytes();
    }
    isHeaderSent = true;
    return Unpooled.wrappedBuffer(file.getHeader());
  }
}
