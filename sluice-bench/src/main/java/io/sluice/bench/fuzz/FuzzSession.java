package io.sluice.bench.fuzz;

import io.sluice.bench.client.ClientSettings;
import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.QueryClient;
import io.sluice.bench.client.Target;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.result.JdbcRows;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The connections of one thread, which checks queries on the target against the oracles. */
final class FuzzSession implements AutoCloseable {
  private static final int MAX_RESULT_BYTES = 1 << 28;
  private static final int TIMEOUT_SECONDS = 30;
  private static final int LARGE_TIMEOUT_SECONDS = 300;

  /** How the check of one query ended. */
  enum Verdict {
    MATCHES_DUCKDB,
    MATCHES_POSTGRES,
    /** The rows depend on ties, and all of the target's plans return the same ones. */
    CONSISTENT,
    /** Every plan and the oracle raise an error, which has the same SQLSTATE in PostgreSQL. */
    REJECTED,
    /** No oracle could run the query. Its results on the target agree with each other. */
    UNCHECKED,
    /** The target refused the query with SQLSTATE 0A000. */
    UNSUPPORTED,
    /** The target refused a large query with SQLSTATE 53200, and its other results are right. */
    OUT_OF_MEMORY,
    MISMATCH;

    boolean isConfirmed() {
      return compareTo(UNCHECKED) < 0;
    }
  }

  record Outcome(Verdict verdict, String detail) {}

  private final Map<Map<String, String>, QueryClient> clientsBySettings = new HashMap<>();
  private final String url;
  private final List<Map<String, String>> variants;
  private final DuckDb database;
  private final boolean isLarge;
  private final @Nullable Connection postgres;

  /** Creates a session that runs each query once with each of the settings in {@code variants}. */
  FuzzSession(
      String url,
      List<Map<String, String>> variants,
      DuckDb database,
      @Nullable String postgresUrl,
      boolean isLarge)
      throws IOException, SQLException {
    this.url = url;
    this.isLarge = isLarge;
    this.variants = variants;
    this.database = database;
    postgres = postgresUrl == null ? null : DriverManager.getConnection(postgresUrl);
    if (postgres != null) {

      FuzzData.copyTables(database, postgres);
    }
  }

  Outcome checkQuery(FuzzQuery query) {
    QueryResult first = null;
    Outcome refusal = null;
    int rejectedCount = 0;
    for (Map<String, String> variant : variants) {
      try {
        QueryResult result =
            getClient(variant, query.timeZone()).executeQuery(query.sql(), MAX_RESULT_BYTES);
        first = first == null ? result : first;
        if (query.ordered()
            ? result.orderedDigest() != first.orderedDigest()
            : result.checksum() != first.checksum()) {
          return new Outcome(
              Verdict.MISMATCH,
              "the bytes change with %s: %s"
                  .formatted(variant, query.findDifference(first, result)));
        }
      } catch (SQLException exception) {
        refusal = judgeFailure(query, variant, exception);
        if (refusal.verdict() == Verdict.MISMATCH) {
          return refusal;
        }
        rejectedCount += refusal.verdict() == Verdict.OUT_OF_MEMORY ? 0 : 1;
      }
    }
    if (first == null) {
      return Objects.requireNonNull(refusal);
    } else if (refusal != null && rejectedCount > 0) {
      return new Outcome(Verdict.MISMATCH, "only some plans fail: " + refusal.detail());
    }
    Outcome outcome =
        query.reference() == FuzzQuery.Reference.NONE
            ? new Outcome(Verdict.CONSISTENT, "")
            : compareWithOracles(query, first);
    return refusal != null && outcome.verdict().isConfirmed() ? refusal : outcome;
  }

  /** Returns the plan of {@code query} with the first variant's settings. */
  String explainQuery(FuzzQuery query) throws SQLException {
    return getClient(variants.getFirst(), query.timeZone())
        .executeQuery("EXPLAIN " + query.sql(), MAX_RESULT_BYTES)
        .decodeRows()
        .stream()
        .map(row -> String.valueOf(row[0]))
        .collect(Collectors.joining("\n"));
  }

  @Override
  public void close() throws SQLException {
    for (QueryClient client : clientsBySettings.values()) {
      client.close();
    }
    if (postgres != null) {
      postgres.close();
    }
  }

  private int getTimeoutSeconds() {
    return isLarge ? LARGE_TIMEOUT_SECONDS : TIMEOUT_SECONDS;
  }

  private QueryClient getClient(Map<String, String> variant, String timeZone) {
    Map<String, String> settings = new HashMap<>(variant);
    settings.put("TimeZone", timeZone);
    return clientsBySettings.computeIfAbsent(
        settings,
        _ ->
            new Target(
                    List.of(url),
                    null,
                    new ClientSettings(
                        ClientSettings.DEFAULT_USER,
                        settings,
                        Duration.ofSeconds(getTimeoutSeconds()),
                        0,
                        true,
                        Credentials.NONE))
                .createClient(0, null));
  }

  /** An error is a mismatch unless it is a user error that the last oracle raises too. */
  private Outcome judgeFailure(
      FuzzQuery query, Map<String, String> variant, SQLException exception) {
    String state = String.valueOf(exception.getSQLState());
    String detail = "%s sqlstate=%s %s".formatted(variant, state, exception.getMessage());
    if (state.equals("0A000")) {
      return new Outcome(Verdict.UNSUPPORTED, detail);
    }
    if (isLarge && state.equals("53200")) {
      return new Outcome(Verdict.OUT_OF_MEMORY, detail);
    }
    if (!state.startsWith("22") && !state.startsWith("42")) {
      return new Outcome(Verdict.MISMATCH, detail);
    } else if (postgres == null) {
      return new Outcome(queryDuckDb(query) == null ? Verdict.REJECTED : Verdict.MISMATCH, detail);
    }
    try {
      readResult(postgres, query);
      return new Outcome(Verdict.MISMATCH, detail);
    } catch (SQLException expected) {
      return new Outcome(
          state.equals(expected.getSQLState()) ? Verdict.REJECTED : Verdict.MISMATCH,
          detail + "; PostgreSQL has sqlstate=" + expected.getSQLState());
    }
  }

  /** PostgreSQL decides, and DuckDB only if PostgreSQL is absent or cannot run the query. */
  private Outcome compareWithOracles(FuzzQuery query, QueryResult actual) {
    String reason = "no oracle accepts the query";
    if (postgres != null) {
      try {
        return compareResults(query, readResult(postgres, query), actual, Verdict.MATCHES_POSTGRES);
      } catch (SQLException error) {
        reason = "PostgreSQL has sqlstate=%s %s".formatted(error.getSQLState(), error.getMessage());
        if (query.reference() == FuzzQuery.Reference.POSTGRES_WITH_ERRORS) {
          return new Outcome(Verdict.MISMATCH, reason);
        }
      }
    }
    QueryResult expected =
        query.reference() == FuzzQuery.Reference.DUCKDB_OR_POSTGRES ? queryDuckDb(query) : null;
    return expected == null
        ? new Outcome(Verdict.UNCHECKED, reason)
        : compareResults(query, expected, actual, Verdict.MATCHES_DUCKDB);
  }

  private static Outcome compareResults(
      FuzzQuery query, QueryResult expected, QueryResult actual, Verdict match) {
    String difference = query.findDifference(expected, actual);
    return difference == null
        ? new Outcome(match, "")
        : new Outcome(
            Verdict.MISMATCH,
            (match == Verdict.MATCHES_DUCKDB ? "DuckDB: " : "PostgreSQL: ") + difference);
  }

  private @Nullable QueryResult queryDuckDb(FuzzQuery query) {
    try (Connection connection = database.openPostgresCompatibleConnection()) {
      return readResult(connection, query);
    } catch (SQLException _) {
      return null;
    }
  }

  private QueryResult readResult(Connection connection, FuzzQuery query) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(getTimeoutSeconds());
      if (connection == postgres) {
        statement.execute("SET TimeZone = '" + query.timeZone() + "'");
      }
      try (ResultSet rows =
          statement.executeQuery(connection == postgres ? query.buildPostgresSql() : query.sql())) {
        var builder = new ResultBuilder(MAX_RESULT_BYTES);
        if (connection == postgres) {
          JdbcRows.copyWireText(rows, builder);
        } else {
          JdbcRows.convertValues(rows, builder);
        }
        return builder.buildResult(query.types().size(), null, false);
      }
    }
  }
}
