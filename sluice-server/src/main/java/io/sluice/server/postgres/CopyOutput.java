package io.sluice.server.postgres;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Column;
import java.util.List;

/** Converts one result's chunks to the messages of {@code COPY TO STDOUT}. */
interface CopyOutput {
  /** Writes CopyOutResponse, and what precedes the rows. */
  void beginCopy(List<Column> columns);

  /** Returns the CopyData for the chunk {@code input}, which stays the caller's. */
  ByteBuf convertRows(ByteBuf input, int rowCount);

  /**
   * Writes the next piece of what follows the rows. After the last, writes CopyDone and returns
   * true.
   */
  boolean endCopy();
}
