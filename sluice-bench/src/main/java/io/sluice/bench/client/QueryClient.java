package io.sluice.bench.client;

import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import java.sql.SQLException;

/** One session, used by one thread. It connects on first use and again after a lost connection. */
public interface QueryClient extends AutoCloseable {
  /** Opens the session, if the protocol has one, so that the next query is timed without it. */
  default void openSession() throws SQLException {}

  /**
   * Runs {@code sql}, reads all rows and verifies the end marker. Of a result larger than {@code
   * maxRetainedBytes}, only the hashes are kept.
   *
   * @throws SQLException if the query or connection fails, or the end marker is wrong or missing
   */
  default QueryResult executeQuery(String sql, int maxRetainedBytes) throws SQLException {
    return executeQuery(sql, new ResultBuilder(maxRetainedBytes));
  }

  /** Does the same with the rows going to {@code builder}, which must be new. */
  QueryResult executeQuery(String sql, ResultBuilder builder) throws SQLException;

  /** Cancels the query that another thread is running in this session, if there is one. */
  void cancelQuery();

  @Override
  void close() throws SQLException;
}
