package io.sluice.cluster.api;

import io.sluice.columnar.Column;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import java.util.List;

/**
 * Receives one query's result: {@code onSchema onChunk* onEnd}, or any proper prefix of that and
 * then {@code onError}. Calls come from any thread, one at a time. They neither block nor throw,
 * and they do not call the service or the handle.
 */
public interface QueryListener {
  /** Called as soon as the statement is planned. A cached plan passes the same list instance. */
  void onSchema(List<Column> columns);

  /** Delivers one or more rows that {@link QueryHandle#requestChunk} asked for. */
  void onChunk(ResultChunk chunk);

  /**
   * Completes a verified result. It needs no demand, so a small result arrives in this one call.
   *
   * @param lastChunk the remaining rows, or {@link ResultChunk#EMPTY}
   * @param rowCount the rows of all chunks
   * @param checksum the sum of the checksums of all chunks
   */
  void onEnd(ResultChunk lastChunk, long rowCount, long checksum);

  /** Fails the query. It needs no demand. */
  void onError(QueryException error);

  /**
   * Returns a value that changes while the client reads, also within a chunk. It may be called at
   * any time.
   */
  default long countClientProgress() {
    return 0;
  }
}
