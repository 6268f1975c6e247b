package io.sluice.server.session;

import io.sluice.cluster.api.SessionState;
import io.sluice.columnar.time.TimeZones;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.Durations;
import io.sluice.server.security.User;
import io.sluice.sql.session.SessionContext;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A session's settings. Immutable, so a transaction or savepoint rolls back by keeping an earlier
 * instance. No instance of a tenant-bound user's session has another tenant.
 */
public final class SessionSettings {
  private static final int MAX_SETTING_COUNT = 128;
  private static final Map<String, String> DEFAULT_VALUES = Map.copyOf(Setting.createDefaults());

  /** The key of a value that is present while a rollback has left the tenant undetermined. */
  private static final String TENANT_UNDETERMINED = "sluice.tenant_undetermined";

  private final User user;
  private final Map<String, String> startupValues;
  private final Map<String, String> sessionValues;
  private final SessionState state;
  private long changedBytes = -1;

  /**
   * @param startupValues what RESET restores
   * @param sessionValues the values that outlast the transaction
   * @param values the values in effect: {@code sessionValues} with those of SET LOCAL
   */
  private SessionSettings(
      User user,
      int processId,
      Map<String, String> startupValues,
      Map<String, String> sessionValues,
      Map<String, String> values) {
    this.user = user;
    this.startupValues = startupValues;
    this.sessionValues = sessionValues;
    String tenant = getValue(values, Setting.TENANT);
    this.state =
        new SessionState(
            user.name(),
            values.containsKey(TENANT_UNDETERMINED)
                ? SessionContext.UNDETERMINED_TENANT
                : tenant.isEmpty() ? null : tenant,
            user.tenant() != null,
            TimeZones.parseZone(getValue(values, Setting.TIME_ZONE)),
            Integer.parseInt(getValue(values, Setting.PARTITION_COUNT)),
            Durations.parseDuration(getValue(values, Setting.STATEMENT_TIMEOUT)).toMillis(),
            processId,
            values);
  }

  /** Creates the settings of a new session from the defaults and the client's startup options. */
  public static SessionSettings createSettings(User user, Map<String, String> options) {
    Map<String, String> values = Setting.createDefaults();
    values.put(Setting.SESSION_AUTHORIZATION, user.name());
    values.put(Setting.TENANT, Objects.requireNonNullElse(user.tenant(), ""));
    options.forEach((name, value) -> putValue(values, user, name.toLowerCase(Locale.ROOT), value));
    options.forEach((name, value) -> {
      if (name.equalsIgnoreCase(Setting.TENANT) && !value.equals(values.get(Setting.TENANT))) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "%s is set to both \"%s\" and \"%s\""
                .formatted(Setting.TENANT, value, values.get(Setting.TENANT)));
      }
    });
    Map<String, String> frozenValues = Map.copyOf(values);
    return new SessionSettings(user, 0, frozenValues, frozenValues, frozenValues);
  }

  public SessionSettings withProcessId(int processId) {
    return new SessionSettings(user, processId, startupValues, sessionValues, state.settings());
  }

  /**
   * Returns these settings with one changed.
   *
   * @param value null for the value at the start of the session
   * @param isLocal whether the change ends with the transaction
   */
  public SessionSettings withValue(String key, @Nullable String value, boolean isLocal) {
    Map<String, String> values = copyWithValue(state.settings(), key, value);
    Map<String, String> newSessionValues = sessionValues;
    if (!isLocal) {
      newSessionValues = hasLocalValues() ? copyWithValue(sessionValues, key, value) : values;
    }
    return new SessionSettings(user, state.processId(), startupValues, newSessionValues, values);
  }

  public SessionSettings withStartupValues() {
    return new SessionSettings(
        user, state.processId(), startupValues, startupValues, startupValues);
  }

  /** Returns the settings that remain when the transaction commits. */
  public SessionSettings withoutLocalValues() {
    return hasLocalValues()
        ? new SessionSettings(user, state.processId(), startupValues, sessionValues, sessionValues)
        : this;
  }

  /**
   * Returns the settings after a rollback to {@code earlier}. If that undoes the assignment of a
   * tenant, the client may still rely on it, so the tenant becomes undetermined instead of
   * reverting to another tenant or to all.
   */
  public SessionSettings rollBackTo(SessionSettings earlier) {
    if (earlier == this) {
      return this;
    }
    Map<String, String> restored = restoreValues(sessionValues, earlier.sessionValues);
    return new SessionSettings(
        user,
        state.processId(),
        startupValues,
        restored,
        hasLocalValues() || earlier.hasLocalValues()
            ? restoreValues(state.settings(), earlier.state.settings())
            : restored);
  }

  private static Map<String, String> restoreValues(
      Map<String, String> current, Map<String, String> earlier) {
    String tenant = getValue(current, Setting.TENANT);
    if (!current.containsKey(TENANT_UNDETERMINED)
        && (tenant.isEmpty() || tenant.equals(earlier.get(Setting.TENANT)))) {
      return earlier;
    }
    Map<String, String> restored = new HashMap<>(earlier);
    restored.put(Setting.TENANT, "");
    restored.put(TENANT_UNDETERMINED, "on");
    return Map.copyOf(restored);
  }

  /** Returns the values in effect, sorted by key. */
  SortedMap<String, String> listValues() {
    SortedMap<String, String> values = new TreeMap<>(state.settings());
    values.remove(TENANT_UNDETERMINED);
    return values;
  }

  /** Returns the size of the values that differ from the defaults, which all sessions share. */
  public long estimateChangedBytes() {
    if (changedBytes < 0) {
      changedBytes =
          estimateChangedBytes(sessionValues)
              + (hasLocalValues() ? estimateChangedBytes(state.settings()) : 0)
              + (startupValues == sessionValues ? 0 : estimateChangedBytes(startupValues));
    }
    return changedBytes;
  }

  private static long estimateChangedBytes(Map<String, String> values) {
    long byteCount = 0;
    for (Map.Entry<String, String> entry : values.entrySet()) {
      if (!entry.getValue().equals(DEFAULT_VALUES.get(entry.getKey()))) {
        byteCount += RequestSizes.estimateSettingBytes(entry.getKey(), entry.getValue());
      }
    }
    return byteCount;
  }

  public User getUser() {
    return user;
  }

  public SessionState getState() {
    return state;
  }

  /** Returns the value in effect for the lowercase {@code key}, or throws 42704. */
  public String getValue(String key) {
    return getValue(state.settings(), key);
  }

  private static String getValue(Map<String, String> values, String key) {
    String value = values.get(key);
    if (value == null) {
      throw Setting.createUnknownSettingError(key);
    }
    return value;
  }

  private boolean hasLocalValues() {
    return sessionValues != state.settings();
  }

  private Map<String, String> copyWithValue(
      Map<String, String> values, String key, @Nullable String value) {
    Map<String, String> copy = new HashMap<>(values);
    if (key.equals(Setting.TENANT)) {
      copy.remove(TENANT_UNDETERMINED);
    }
    if (value == null && key.equals(Setting.TENANT)) {
      copy.put(key, getValue(startupValues, key));
    } else {
      putValue(copy, user, key, value == null ? startupValues.getOrDefault(key, "") : value);
    }
    return Map.copyOf(copy);
  }

  private static void putValue(Map<String, String> values, User user, String key, String text) {
    if (key.equals(Setting.TENANT) && user.tenant() != null && !user.tenant().equals(text)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "user \"%s\" is bound to a tenant and cannot change %s".formatted(user.name(), key));
    }
    if (key.equals(Setting.SESSION_AUTHORIZATION) && text.equals(user.name())) {
      // Connection pools reset it, although no session can have another user.
      return;
    }
    String value = Setting.findSetting(key).normalizeValue(text);
    values.put(key, value);
    if (key.startsWith("default_transaction_")) {
      values.put(key.substring("default_".length()), value);
    }
    if (values.size() > MAX_SETTING_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "parameter \"%s\" exceeds the limit of %d settings".formatted(key, MAX_SETTING_COUNT));
    }
  }
}
