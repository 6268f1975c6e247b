package io.sluice.server.postgres;

import io.sluice.cluster.api.ClientMemory;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.ClientLimits;
import io.sluice.server.net.ReservedBytes;
import io.sluice.server.session.RequestSizes;
import io.sluice.sql.session.StatementContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's prepared statements and portals. The empty name is replaced by each Parse or Bind.
 * Named objects reserve their size from the node's limit on session memory, and unnamed ones from
 * its limit on requests.
 */
final class NamedObjects {
  private static final long MAX_SESSION_BYTES = 16L << 20;
  private static final int COLUMN_BYTES = 32;

  /** What a suspended portal retains of its query, and of its copy of the settings' map. */
  private static final int QUERY_BYTES = 3 << 10;

  /** A named object, its reservation, and the number of objects that were created before it. */
  private record Entry<T>(T object, ClientMemory.Account memory, long byteCount, long sequence) {}

  private final ClientLimits limits;
  private final Supplier<String> memoryOwner;
  private final Map<String, Entry<PreparedStatement>> statements = new HashMap<>();
  private final Map<String, Entry<Portal>> portals = new ConcurrentHashMap<>();
  private final Supplier<List<StatementContext.OpenCursor>> cursorLister =
      createCursorLister(portals);
  private final ReservedBytes unnamedStatementMemory;
  private final ReservedBytes unnamedPortalMemory;
  private @Nullable PreparedStatement unnamedStatement;
  private @Nullable Portal unnamedPortal;
  private long reservedBytes;
  private long createdCount;

  NamedObjects(ClientLimits limits, Supplier<String> memoryOwner) {
    this.limits = limits;
    this.memoryOwner = memoryOwner;
    this.unnamedStatementMemory = new ReservedBytes(limits.getRequestMemory());
    this.unnamedPortalMemory = new ReservedBytes(limits.getRequestMemory());
  }

  PreparedStatement getStatement(String name) {
    PreparedStatement statement = name.isEmpty() ? unnamedStatement : findObject(statements, name);
    if (statement == null) {
      throw new QueryException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  void addStatement(String name, PreparedStatement statement) {
    if (name.isEmpty()) {
      unnamedStatementMemory.resizeReservation(
          memoryOwner.get(), estimateStatementBytes(statement));
      unnamedStatement = statement;
    } else if (statements.containsKey(name)) {
      throw new QueryException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    } else {
      statements.put(name, createEntry(name, statement, estimateStatementBytes(statement)));
    }
  }

  /** Removes a statement if it exists. */
  void closeStatement(String name) {
    if (name.isEmpty()) {
      unnamedStatement = null;
      unnamedStatementMemory.releaseReservation();
    } else if (statements.remove(name) instanceof Entry<PreparedStatement> entry) {
      releaseEntry(entry);
    }
  }

  void closeAllStatements() {
    List.copyOf(statements.keySet()).forEach(this::closeStatement);
  }

  /**
   * Returns a thread-safe source of the named portals, which retains nothing of a closed session.
   */
  Supplier<List<StatementContext.OpenCursor>> getCursorLister() {
    return cursorLister;
  }

  Portal getPortal(String name) {
    Portal portal = name.isEmpty() ? unnamedPortal : findObject(portals, name);
    if (portal == null) {
      throw new QueryException(
          SqlState.INVALID_CURSOR_NAME, "portal or cursor \"" + name + "\" does not exist");
    }
    return portal;
  }

  void addPortal(String name, Portal portal) {
    // A portal can outlast its statement.
    long byteCount = estimateStatementBytes(portal.getPrepared()) + portal.estimateRetainedBytes();
    if (name.isEmpty()) {
      closePortal(name);
      unnamedPortalMemory.resizeReservation(memoryOwner.get(), byteCount);
      unnamedPortal = portal;
    } else if (portals.containsKey(name)) {
      throw new QueryException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    } else {
      portals.put(name, createEntry(name, portal, QUERY_BYTES + byteCount));
    }
  }

  /** Replaces the unnamed portal with one of a simple query, which reserves its own text. */
  void addSimplePortal(Portal portal) {
    closePortal("");
    unnamedPortal = portal;
  }

  /** Removes a portal if it exists, and stops its query. */
  void closePortal(String name) {
    if (name.isEmpty() && unnamedPortal != null) {
      unnamedPortal.closePortal();
      unnamedPortal = null;
      unnamedPortalMemory.releaseReservation();
    } else if (portals.remove(name) instanceof Entry<Portal> entry) {
      entry.object().closePortal();
      releaseEntry(entry);
    }
  }

  /** Returns the number of named objects that the session has created. */
  long getCreatedCount() {
    return createdCount;
  }

  /**
   * Closes the named portals that did not exist when {@link #getCreatedCount} was {@code count}.
   */
  void closePortalsCreatedAfter(long count) {
    Map.copyOf(portals)
        .forEach((name, entry) -> {
          if (entry.sequence() >= count) {
            closePortal(name);
          }
        });
  }

  void closeNamedPortals() {
    closePortalsCreatedAfter(0);
  }

  /** Closes the portals that end with a transaction. */
  void endTransaction(boolean isCommit) {
    closePortal("");
    if (!portals.isEmpty()) {
      for (String name : List.copyOf(portals.keySet())) {
        if (!getPortal(name).endTransaction(isCommit)) {
          closePortal(name);
        }
      }
    }
  }

  /** Stops the unfinished queries of all portals. */
  void cancelQueries(QueryException reason) {
    if (unnamedPortal != null) {
      unnamedPortal.cancelQuery(reason);
    }
    portals.values().forEach(entry -> entry.object().cancelQuery(reason));
  }

  void closeAll() {
    closePortal("");
    closeNamedPortals();
    closeAllStatements();
  }

  private static Supplier<List<StatementContext.OpenCursor>> createCursorLister(
      Map<String, Entry<Portal>> portals) {
    return () ->
        portals.entrySet().stream()
            .map(entry -> entry.getValue().object().describeCursor(entry.getKey()))
            .toList();
  }

  private static <T> @Nullable T findObject(Map<String, Entry<T>> entries, String name) {
    Entry<T> entry = entries.get(name);
    return entry == null ? null : entry.object();
  }

  private static long estimateStatementBytes(PreparedStatement statement) {
    // The statement's own estimate is of two copies of a text with one byte for each character.
    return statement.estimateRetainedBytes()
        + 2 * (RequestSizes.estimateTextBytes(statement.sql()) - statement.sql().length())
        + (statement.columns() == null ? 0 : (long) COLUMN_BYTES * statement.columns().size());
  }

  private <T> Entry<T> createEntry(String name, T object, long objectBytes) {
    long byteCount = RequestSizes.estimateTextBytes(name) + objectBytes;
    if (reservedBytes + byteCount > MAX_SESSION_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the session's prepared statements and portals need %d bytes; the limit is %d"
              .formatted(reservedBytes + byteCount, MAX_SESSION_BYTES));
    }
    ClientMemory.Account memory = limits.getSessionMemory().createAccount(memoryOwner.get());
    memory.addBytes(byteCount);
    reservedBytes += byteCount;
    return new Entry<>(object, memory, byteCount, createdCount++);
  }

  private void releaseEntry(Entry<?> entry) {
    entry.memory().addBytes(-entry.byteCount());
    reservedBytes -= entry.byteCount();
  }
}
