package io.sluice.server.session;

import io.sluice.cluster.api.SessionState;
import io.sluice.columnar.time.TimeZones;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.Durations;
import io.sluice.server.security.User;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A session's settings. Immutable, so a transaction or savepoint rolls back by keeping an earlier
 * instance. No instance of a tenant-bound user's session has another tenant.
 */
public final class SessionSettings {
  private static final int MAX_SETTING_COUNT = 128;

  private final User user;
  private final Map<String, String> startupValues;
  private final Map<String, String> sessionValues;
  private final SessionState state;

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
            tenant.isEmpty() ? null : tenant,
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
    String newValue = value == null ? startupValues.getOrDefault(key, "") : value;
    Map<String, String> values = copyWithValue(state.settings(), key, newValue);
    Map<String, String> newSessionValues = sessionValues;
    if (!isLocal) {
      newSessionValues = hasLocalValues() ? copyWithValue(sessionValues, key, newValue) : values;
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

  private Map<String, String> copyWithValue(Map<String, String> values, String key, String value) {
    Map<String, String> copy = new HashMap<>(values);
    putValue(copy, user, key, value);
    return Map.copyOf(copy);
  }

  private static void putValue(Map<String, String> values, User user, String key, String text) {
    String value = Setting.findSetting(key).normalizeValue(text);
    if (key.equals(Setting.TENANT) && user.tenant() != null && !user.tenant().equals(value)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "user \"%s\" is bound to a tenant and cannot change %s".formatted(user.name(), key));
    }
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
