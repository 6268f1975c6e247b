package io.sluice.server.postgres;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.session.SessionSettings;
import io.sluice.server.session.Setting;
import io.sluice.sql.ast.Statement;
import io.sluice.sql.ast.Statement.TransactionModes;
import org.jspecify.annotations.Nullable;

/** Runs the statements that only change a session and complete at once. */
record SessionCommands(Session session) {

  /** Runs {@code statement} and returns its command tag. */
  String runCommand(Statement statement) {
    Transaction transaction = session.transaction;
    return switch (statement) {
      case Statement.SetSetting(String name, String value, boolean local) -> {
        changeSetting(name, value, local);
        yield "SET";
      }
      case Statement.ResetSetting reset -> resetSetting(reset.name());
      case Statement.SetTransaction(TransactionModes modes, boolean sessionDefault) -> {
        applyModes(modes, sessionDefault);
        yield "SET";
      }
      case Statement.Begin(TransactionModes modes, boolean spelledStart) -> {
        beginBlock(modes);
        yield spelledStart ? "START TRANSACTION" : "BEGIN";
      }
      case Statement.Commit _ -> endBlock(transaction.getStatus() != Transaction.Status.FAILED);
      case Statement.Rollback _ -> endBlock(false);
      case Statement.Savepoint(String name) -> {
        transaction.addSavepoint(name, session.objects.getCreatedCount());
        yield "SAVEPOINT";
      }
      case Statement.ReleaseSavepoint(String name) -> {
        transaction.releaseSavepoint(name);
        yield "RELEASE";
      }
      case Statement.RollbackToSavepoint(String name) -> {
        session.objects.closePortalsCreatedAfter(transaction.rollBackToSavepoint(name));
        yield "ROLLBACK";
      }
      case Statement.Discard(String target) -> discardState(target);
      case Statement.Deallocate deallocate -> deallocateStatement(deallocate.name());
      case Statement.Unlisten _ -> "UNLISTEN";
      case Statement.CloseCursor close -> closeCursor(close.name());
      default -> throw new IllegalArgumentException("not a session command: " + statement);
    };
  }

  private void changeSetting(String key, @Nullable String value, boolean isLocal) {
    SessionSettings settings =
        session
            .transaction
            .getSettings()
            .withValue(key, value, isLocal || key.startsWith("transaction_"));
    if (isLocal && key.equals(Setting.TENANT) && !session.transaction.acceptsLocalTenant()) {
      session.transaction.requireBlock("SET LOCAL " + key);
    }
    if (key.equals(Setting.TRANSACTION_ISOLATION)) {
      session.transaction.changeIsolation(settings);
    } else {
      session.transaction.setSettings(settings);
    }
  }

  private String resetSetting(@Nullable String key) {
    if (key == null) {
      session.transaction.setSettings(session.transaction.getSettings().withStartupValues());
    } else {
      changeSetting(key, null, false);
    }
    return "RESET";
  }

  private void applyModes(TransactionModes modes, boolean isSessionDefault) {
    String prefix = isSessionDefault ? "default_" : "";
    if (modes.isolationLevel() != null) {
      changeSetting(prefix + Setting.TRANSACTION_ISOLATION, modes.isolationLevel(), false);
    }
    if (modes.readOnly() != null) {
      changeSetting(prefix + Setting.TRANSACTION_READ_ONLY, modes.readOnly().toString(), false);
    }
  }

  private void beginBlock(TransactionModes modes) {
    if (session.transaction.getStatus() != Transaction.Status.IDLE) {
      session.writer.writeWarning(
          SqlState.ACTIVE_SQL_TRANSACTION.getCode(), "there is already a transaction in progress");
    }
    session.transaction.beginBlock();
    applyModes(modes, false);
  }

  private String endBlock(boolean isCommit) {
    if (session.transaction.getStatus() == Transaction.Status.IDLE) {
      session.writer.writeWarning(
          SqlState.NO_ACTIVE_SQL_TRANSACTION.getCode(), "there is no transaction in progress");
    }
    session.endTransaction(isCommit);
    return isCommit ? "COMMIT" : "ROLLBACK";
  }

  private String discardState(String target) {
    if (target.equals("ALL")) {
      if (session.transaction.getStatus() != Transaction.Status.IDLE) {
        throw new QueryException(
            SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
      }
      session.objects.closeAll();
      resetSetting(null);
      // As in PostgreSQL, a later error must not restore the settings of a pool's previous user.
      session.endTransaction(true);
    }
    return "DISCARD " + target;
  }

  private String deallocateStatement(@Nullable String name) {
    if (name == null) {
      session.objects.closeAllStatements();
      return "DEALLOCATE ALL";
    }
    session.objects.getStatement(name);
    session.objects.closeStatement(name);
    return "DEALLOCATE";
  }

  private String closeCursor(@Nullable String name) {
    if (name == null) {
      session.objects.closeNamedPortals();
      return "CLOSE CURSOR ALL";
    }
    session.objects.getPortal(name);
    session.objects.closePortal(name);
    return "CLOSE CURSOR";
  }
}
