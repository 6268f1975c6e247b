package io.sluice.server.net;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/** The errors with which the unfinished queries of closed connections end. Thread-safe. */
public final class CloseReasons {
  private static final AttributeKey<QueryException> KEY = AttributeKey.valueOf("closeReason");

  private CloseReasons() {}

  /** Records why the server is about to close {@code channel}. The first reason counts. */
  public static void setReason(Channel channel, QueryException reason) {
    channel.attr(KEY).setIfAbsent(reason);
  }

  /** Returns the recorded reason, or else that the client has disconnected. */
  public static QueryException getReason(Channel channel) {
    QueryException reason = channel.attr(KEY).get();
    return reason != null
        ? reason
        : new QueryException(
            SqlState.QUERY_CANCELED, "canceling statement because the client disconnected");
  }
}
