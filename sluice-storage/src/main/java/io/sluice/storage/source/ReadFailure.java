package io.sluice.storage.source;

import io.netty.buffer.ByteBufUtil;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.ObjectStore;

/**
 * Why a file is unreadable. An exception would also retain its causes and their stack traces.
 *
 * @param isDenial see {@link ObjectStore#isDenial}
 */
public record ReadFailure(SqlState sqlState, String message, boolean isDenial) {
  private static final int OVERHEAD_BYTES = 72;

  public static ReadFailure summarizeException(QueryException failure) {
    return new ReadFailure(
        failure.getSqlState(), failure.getMessage(), ObjectStore.isDenial(failure));
  }

  public QueryException createException() {
    return new QueryException(sqlState, message);
  }

  public long estimateRetainedBytes() {
    boolean isAscii = ByteBufUtil.utf8Bytes(message) == message.length();
    return OVERHEAD_BYTES + (long) message.length() * (isAscii ? 1 : Character.BYTES);
  }
}
