package io.sluice.server.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Column;
import io.sluice.columnar.PostgresType;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.SocketWriter;
import io.sluice.server.session.ResultStream;
import io.sluice.sql.ast.Statement.QueryText;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Copies a result's DataRow messages to the socket, in runs of a requested number of rows. */
final class RowSender {
  /** Why {@link #sendRows} returned. */
  enum Progress {
    /** The connection will be woken when the query or the socket is ready. */
    WAITING,
    LIMIT_REACHED,
    END_OF_RESULT
  }

  private final ResultStream stream;
  private final ResultFormat format;
  private final @Nullable QueryText source;
  private final @Nullable CopyOutput copyWriter;
  private final BitSet oidArrayColumns;
  private @Nullable List<Column> expectedColumns;

  /** The rows of the current chunk that are not yet sent. */
  private ByteBuf chunk = Unpooled.EMPTY_BUFFER;

  private int chunkRowCount;
  private long runRowCount;
  private boolean isDescriptionPending;

  /**
   * @param source the query's offset in the client's text, to which error positions refer
   * @param expectedColumns the columns that the client was told, if any
   * @param copyWriter converts the rows of a COPY
   */
  RowSender(
      ResultStream stream,
      ResultFormat format,
      @Nullable QueryText source,
      @Nullable List<Column> expectedColumns,
      @Nullable CopyOutput copyWriter) {
    this.copyWriter = copyWriter;
    this.oidArrayColumns = OidArrays.findBinaryColumns(expectedColumns, format);
    this.stream = stream;
    this.format = format;
    this.source = source;
    this.expectedColumns = expectedColumns;
  }

  ResultStream getStream() {
    return stream;
  }

  ResultFormat getFormat() {
    return format;
  }

  /** Begins a run of rows, with a RowDescription before it if {@code isDescribed}. */
  void beginRun(boolean isDescribed) {
    stream.stopReadTimer();
    runRowCount = 0;
    isDescriptionPending = isDescribed || copyWriter != null;
  }

  long getRunRowCount() {
    return runRowCount;
  }

  /** Sends, or discards if {@code isSkipping}, rows until the run has {@code rowLimit} of them. */
  Progress sendRows(MessageWriter writer, long rowLimit, boolean isSkipping) {
    SocketWriter socket = writer.socket();
    while (runRowCount < rowLimit) {
      if (!socket.checkCapacity()) {
        stream.startReadTimer(socket::getWrittenBytes);
        return Progress.WAITING;
      }
      if (chunkRowCount == 0 && !takeChunk(writer)) {
        if (copyWriter != null && stream.isComplete() && !copyWriter.endCopy()) {
          continue;
        }
        return stream.isComplete() ? Progress.END_OF_RESULT : Progress.WAITING;
      }
      int rowCount = (int) Math.min(chunkRowCount, rowLimit - runRowCount);
      int length = rowCount == chunkRowCount ? chunk.readableBytes() : countBytes(rowCount);
      if (copyWriter != null) {
        socket.appendRetained(copyWriter.convertRows(chunk.readSlice(length), rowCount));
      } else if (isSkipping) {
        chunk.skipBytes(length);
      } else {
        socket.appendRetained(chunk.readRetainedSlice(length));
      }
      chunkRowCount -= rowCount;
      runRowCount += rowCount;
      stream.stopReadTimer();
      if (chunkRowCount == 0) {
        releaseChunk();
      }
    }
    stream.startReadTimer(() -> 0);
    return Progress.LIMIT_REACHED;
  }

  /** Drops the rows that were taken from the stream but not sent. */
  void releaseChunk() {
    chunk.release();
    chunk = Unpooled.EMPTY_BUFFER;
    chunkRowCount = 0;
  }

  /** Returns whether a chunk was available. Describes the result once that has rows or ends. */
  private boolean takeChunk(MessageWriter writer) {
    try {
      if (stream.pollChunk() instanceof ResultStream.Rows rows) {
        chunk = rows.bytes();
        chunkRowCount = rows.rowCount();
      }
    } catch (QueryException e) {
      throw source == null ? e : source.relocateError(e);
    }

    if ((chunkRowCount > 0 || stream.isComplete())
        && (isDescriptionPending || expectedColumns != null)) {
      List<Column> columns = Objects.requireNonNull(stream.getColumns());
      checkColumns(columns);
      if (isDescriptionPending) {
        isDescriptionPending = false;
        if (copyWriter != null) {
          copyWriter.beginCopy(columns);
        } else {
          writer.writeRowDescription(columns, format, true);
        }
      }
    }
    if (chunkRowCount > 0 && !oidArrayColumns.isEmpty()) {
      OidArrays.convertChunk(chunk, oidArrayColumns);
    }
    return chunkRowCount > 0;
  }

  /** Fails if the files' schema changed so that the client would decode rows with wrong types. */
  private void checkColumns(List<Column> columns) {
    List<Column> expected = expectedColumns;
    expectedColumns = null;
    if (expected == null || expected == columns) {
      return;
    }
    boolean isSame = expected.size() == columns.size();
    for (int index = 0; isSame && index < columns.size(); index++) {
      isSame =
          expected.get(index).name().equals(columns.get(index).name())
              && PostgresType.findOid(expected.get(index).type())
                  == PostgresType.findOid(columns.get(index).type());
    }
    if (!isSame) {
      QueryException error =
          new QueryException(SqlState.FEATURE_NOT_SUPPORTED, MessageWriter.CHANGED_RESULT_MESSAGE);
      releaseChunk();
      stream.cancelQuery(error);
      throw error;
    }
  }

  private int countBytes(int rowCount) {
    int length = 0;
    for (int row = 0; row < rowCount; row++) {
      length += 1 + chunk.getInt(chunk.readerIndex() + length + 1);
    }
    return length;
  }
}
