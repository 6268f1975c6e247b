package io.sluice.server.postgres;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.ClientLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A session's prepared statements and portals. The empty name is replaced by each Parse or Bind.
 * Named objects reserve their size from the node's limit on session memory.
 */
final class NamedObjects {
  private static final long MAX_SESSION_BYTES = 16L << 20;

  private final ClientLimits limits;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();
  private @Nullable PreparedStatement unnamedStatement;
  private @Nullable Portal unnamedPortal;
  private long reservedBytes;

  NamedObjects(ClientLimits limits) {
    this.limits = limits;
  }

  PreparedStatement getStatement(String name) {
    PreparedStatement statement = name.isEmpty() ? unnamedStatement : statements.get(name);
    if (statement == null) {
      throw new QueryException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  void addStatement(String name, PreparedStatement statement) {
    if (name.isEmpty()) {
      unnamedStatement = statement;
    } else if (statements.containsKey(name)) {
      throw new QueryException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    } else {
      reserveBytes(name.length() + statement.estimateRetainedBytes());
      statements.put(name, statement);
    }
  }

  /** Removes a statement if it exists. */
  void closeStatement(String name) {
    if (name.isEmpty()) {
      unnamedStatement = null;
      return;
    }
    PreparedStatement statement = statements.remove(name);
    if (statement != null) {
      releaseBytes(name.length() + statement.estimateRetainedBytes());
    }
  }

  void closeAllStatements() {
    List.copyOf(statements.keySet()).forEach(this::closeStatement);
  }

  Portal getPortal(String name) {
    Portal portal = name.isEmpty() ? unnamedPortal : portals.get(name);
    if (portal == null) {
      throw new QueryException(
          SqlState.INVALID_CURSOR_NAME, "portal or cursor \"" + name + "\" does not exist");
    }
    return portal;
  }

  void addPortal(String name, Portal portal) {
    if (name.isEmpty()) {
      closePortal(name);
      unnamedPortal = portal;
    } else if (portals.containsKey(name)) {
      throw new QueryException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    } else {
      reserveBytes(name.length() + portal.estimateRetainedBytes());
      portals.put(name, portal);
    }
  }

  /** Removes a portal if it exists, and stops its query. */
  void closePortal(String name) {
    Portal portal = name.isEmpty() ? unnamedPortal : portals.remove(name);
    if (portal == null) {
      return;
    }
    portal.closePortal();
    if (name.isEmpty()) {
      unnamedPortal = null;
    } else {
      releaseBytes(name.length() + portal.estimateRetainedBytes());
    }
  }

  void closeNamedPortals() {
    List.copyOf(portals.keySet()).forEach(this::closePortal);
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

  void closeAll() {
    closePortal("");
    closeNamedPortals();
    closeAllStatements();
  }

  private void reserveBytes(long byteCount) {
    if (reservedBytes + byteCount > MAX_SESSION_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the session's prepared statements and portals need %d bytes; the limit is %d"
              .formatted(reservedBytes + byteCount, MAX_SESSION_BYTES));
    }
    limits.reserveSessionBytes(byteCount);
    reservedBytes += byteCount;
  }

  private void releaseBytes(long byteCount) {
    limits.releaseSessionBytes(byteCount);
    reservedBytes -= byteCount;
  }
}
