package io.sluice.server.postgres;

import io.sluice.cluster.api.SessionState;
import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.session.SessionSettings;
import io.sluice.server.session.Setting;
import io.sluice.sql.ast.Statement;
import io.sluice.sql.session.StatementContext;
import io.sluice.storage.catalog.CatalogSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the query of a portal reads from its transaction, and the settings that it changes. */
final class PortalContext implements StatementContext {
  private final SessionSettings settings;
  private final TransactionSnapshot snapshot;
  private final Supplier<List<OpenCursor>> cursorLister;
  private final List<Statement.SetSetting> stagedChanges = new ArrayList<>(0);

  private @Nullable String warning;

  PortalContext(
      SessionSettings settings,
      TransactionSnapshot snapshot,
      Supplier<List<OpenCursor>> cursorLister) {
    this.cursorLister = cursorLister;
    this.settings = settings;
    this.snapshot = snapshot;
  }

  long estimateRetainedBytes() {
    return settings.estimateChangedBytes();
  }

  TransactionSnapshot getSnapshot() {
    return snapshot;
  }

  SessionState createState() {
    return settings.getState().withStatement(this);
  }

  /** Throws if a session that has {@code tenant} by now may not read the portal's rows. */
  synchronized void checkTenant(@Nullable String tenant) {
    // A query that changes settings reads no table.
    if (tenant != null && !tenant.equals(settings.getState().tenant()) && stagedChanges.isEmpty()) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "the cursor or portal was opened with another value of sluice.tenant");
    }
  }

  synchronized List<Statement.SetSetting> listStagedChanges() {
    return List.copyOf(stagedChanges);
  }

  /** Returns the warning that the client has yet to receive, if there is one. */
  synchronized @Nullable String takeWarning() {
    String message = warning;
    warning = null;
    return message;
  }

  /** Returns the result of {@link #takeWarning} without clearing it. */
  synchronized @Nullable String getWarning() {
    return warning;
  }

  @Override
  public List<OpenCursor> listCursors() {
    return cursorLister.get();
  }

  @Override
  public synchronized void reportWarning(String message) {
    warning = message;
  }

  @Override
  public long getTransactionStartMicros(long statementStartMicros) {
    return snapshot.fixStartMicros(statementStartMicros);
  }

  @Override
  public CatalogMetadata selectSnapshot(CatalogMetadata latest) {
    return pinsSnapshot() ? snapshot.pinSnapshot((CatalogSnapshot) latest) : latest;
  }

  @Override
  public boolean pinsSnapshot() {
    return settings.getValue(Setting.TRANSACTION_ISOLATION).equals(Setting.REPEATABLE_READ);
  }

  @Override
  public synchronized String stageSetting(String key, @Nullable String value, boolean isLocal) {
    // An application's missing tenant is an error, not a reset.
    String newValue = value == null && key.equals(Setting.TENANT) ? "" : value;
    String result = settings.withValue(key, newValue, isLocal).getValue(key);
    stagedChanges.add(new Statement.SetSetting(key, newValue, isLocal));
    return result;
  }
}
