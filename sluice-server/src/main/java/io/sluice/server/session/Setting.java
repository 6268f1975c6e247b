package io.sluice.server.session;

import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.api.TraceParent;
import io.sluice.columnar.time.ZoneDatabase;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.Durations;
import io.sluice.sql.PlannerSettings;
import io.sluice.sql.catalog.CatalogSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a session setting.
 *
 * @param name the spelling that SHOW and ParameterStatus use
 * @param normalizer returns the canonical form of a value or throws {@link
 *     IllegalArgumentException}; null if the setting is read-only
 */
public record Setting(
    String name, String defaultValue, @Nullable UnaryOperator<String> normalizer) {
  public static final String PARTITION_COUNT = "sluice.partition_count";
  public static final String TENANT = "sluice.tenant";
  public static final String STATEMENT_TIMEOUT = "statement_timeout";
  public static final String TIME_ZONE = "timezone";
  public static final String SESSION_AUTHORIZATION = "session_authorization";

  /** The settings of applications: two or more identifiers, of which the first is not ours. */
  private static final Pattern CUSTOM_NAME =
      Pattern.compile("(?U)(?!sluice\\.)[\\w$]+(\\.[\\w$]+)+");

  public static final String CLIENT_MIN_MESSAGES = "client_min_messages";
  public static final String TRANSACTION_ISOLATION = "transaction_isolation";
  public static final String REPEATABLE_READ = "repeatable read";
  public static final String TRANSACTION_READ_ONLY = "transaction_read_only";

  /** The settings whose changes the PostgreSQL protocol reports to the client. */
  public static final List<String> REPORTED_KEYS =
      List.of(
          "application_name",
          "client_encoding",
          "datestyle",
          "default_transaction_read_only",
          "in_hot_standby",
          "integer_datetimes",
          "intervalstyle",
          "is_superuser",
          "server_encoding",
          "server_version",
          SESSION_AUTHORIZATION,
          "standard_conforming_strings",
          TIME_ZONE);

  private static final int MAX_PARTITION_COUNT = 1024;
  private static final int MAX_VALUE_LENGTH = 1024;
  private static final Map<String, Setting> DEFINITIONS = new HashMap<>();

  static {
    define(PARTITION_COUNT, "0", acceptInteger(0, MAX_PARTITION_COUNT));
    define(SessionState.REUSE_SETTING, "on", Setting::normalizeBoolean);
    define(PlannerSettings.REWRITES, "on", Setting::normalizeBoolean);
    define(TENANT, "", Setting::acceptTenant);
    define(TraceParent.SETTING, "", Setting::acceptTraceParent);
    define(STATEMENT_TIMEOUT, "0", Setting::normalizeDuration);
    define("TimeZone", "UTC", TimeZoneSetting::normalizeName);
    define("extra_float_digits", "1", acceptInteger(-15, 3));
    define("application_name", "", value -> value);
    define(
        CLIENT_MIN_MESSAGES,
        "notice",
        acceptOneOf(
            "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice",
            "warning", "error"));
    for (String prefix : List.of("", "default_")) {
      define(prefix + TRANSACTION_ISOLATION, "read committed", Setting::acceptIsolationLevel);
      define(prefix + TRANSACTION_READ_ONLY, "off", Setting::normalizeBoolean);
      define(prefix + "transaction_deferrable", "off", Setting::normalizeBoolean);
    }

    // Settings that would change the text of values accept only what Sluice implements.
    define("client_encoding", "UTF8", Setting::normalizeEncoding);
    define("DateStyle", "ISO, MDY", Setting::normalizeDateStyle);
    define("IntervalStyle", "postgres", acceptOneOf("postgres"));
    define("bytea_output", "hex", acceptOneOf("hex"));
    define(
        "standard_conforming_strings",
        "on",
        text -> acceptOneOf("on").apply(normalizeBoolean(text)));

    define(
        "search_path",
        "\"$user\", public",
        value -> {
          var _ = CatalogSettings.parseSearchPath(value);
          return value;
        });

    // Settings that clients commonly send and that have no effect.
    define("role", "none", acceptOneOf("none"));
    define("work_mem", "4MB", value -> value);
    define("jit", "off", Setting::normalizeBoolean);
    define("row_security", "on", Setting::normalizeBoolean);
    define("lock_timeout", "0", Setting::normalizeDuration);
    define("idle_in_transaction_session_timeout", "0", Setting::normalizeDuration);
    define("idle_session_timeout", "0", Setting::normalizeDuration);

    define("server_version", "16.0", null);
    define("server_version_num", "160000", null);
    define("server_encoding", "UTF8", null);
    define("integer_datetimes", "on", null);
    define("is_superuser", "off", null);
    define("in_hot_standby", "off", null);
    define(SESSION_AUTHORIZATION, "", null);
    define("max_identifier_length", "63", null);
    define("max_index_keys", "32", null);
    define("default_table_access_method", "parquet", null);
    define("sluice.tzdata_version", ZoneDatabase.readVersion(), null);
    define("lc_collate", "C", null);
    define("lc_ctype", "C.UTF-8", null);
  }

  /**
   * Returns the setting with the lowercase {@code key}. As in PostgreSQL, a name with a dot is an
   * application's own setting, unless it is in Sluice's namespace.
   */
  public static Setting findSetting(String key) {
    Setting setting = DEFINITIONS.get(key);
    if (setting != null) {
      return setting;
    } else if (key.length() <= 128 && CUSTOM_NAME.matcher(key).matches()) {
      return new Setting(key, "", value -> value);
    }
    throw createUnknownSettingError(key);
  }

  static QueryException createUnknownSettingError(String key) {
    return new QueryException(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + key + "\"");
  }

  /** Returns the default of every built-in setting, by lowercase name. */
  static Map<String, String> createDefaults() {
    Map<String, String> defaults = new HashMap<>();
    DEFINITIONS.forEach((key, setting) -> defaults.put(key, setting.defaultValue));
    return defaults;
  }

  /** Returns the canonical form of {@code value}, or throws if it cannot be assigned. */
  String normalizeValue(String value) {
    if (normalizer == null) {
      throw new QueryException(
          SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + name + "\" cannot be changed");
    }
    if (value.length() > MAX_VALUE_LENGTH) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "value of parameter \"%s\" has %d characters; the limit is %d"
              .formatted(name, value.length(), MAX_VALUE_LENGTH));
    }
    try {
      return normalizer.apply(value);
    } catch (IllegalArgumentException e) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\": %s".formatted(name, value, e.getMessage()));
    }
  }

  private static void define(
      String name, String defaultValue, @Nullable UnaryOperator<String> normalizer) {
    DEFINITIONS.put(name.toLowerCase(Locale.ROOT), new Setting(name, defaultValue, normalizer));
  }

  private static UnaryOperator<String> acceptOneOf(String... choices) {
    return text -> {
      String value = text.toLowerCase(Locale.ROOT);
      if (!List.of(choices).contains(value)) {
        throw new IllegalArgumentException("expected " + String.join(", ", choices));
      }
      return value;
    };
  }

  /** Tables refresh independently, so a snapshot of several need not be serializable. */
  private static String acceptIsolationLevel(String text) {
    String level =
        acceptOneOf("read committed", "read uncommitted", REPEATABLE_READ, "serializable")
            .apply(text);
    if (level.equals("serializable")) {
      throw QueryException.createUnsupported("isolation level " + level);
    }
    return level;
  }

  /** An application's missing tenant must not become access to all tenants. */
  private static String acceptTenant(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException("expected a tenant; RESET removes the restriction");
    }
    return text;
  }

  private static String acceptTraceParent(String text) {
    if (!text.isEmpty() && !TraceParent.isValid(text)) {
      throw new IllegalArgumentException("expected a traceparent of W3C Trace Context");
    }
    return text;
  }

  private static UnaryOperator<String> acceptInteger(int minimum, int maximum) {
    return text -> {
      if (text.strip().matches("[+-]?\\d{1,9}")) {
        int value = Integer.parseInt(text.strip());
        if (value >= minimum && value <= maximum) {
          return Integer.toString(value);
        }
      }
      throw new IllegalArgumentException(
          "expected an integer from %d to %d".formatted(minimum, maximum));
    };
  }

  private static String normalizeBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "on", "true", "yes", "1", "t" -> "on";
      case "off", "false", "no", "0", "f" -> "off";
      default -> throw new IllegalArgumentException("expected on or off");
    };
  }

  private static String normalizeDuration(String text) {
    return Durations.formatDuration(Durations.parseDuration(text));
  }

  /** SQL_ASCII asks for no conversion; psql requests it in the C locale. */
  private static String normalizeEncoding(String text) {
    return switch (text.replaceAll("[^A-Za-z0-9]", "").toUpperCase(Locale.ROOT)) {
      case "UTF8", "UNICODE" -> "UTF8";
      case "SQLASCII" -> "SQL_ASCII";
      default -> throw new IllegalArgumentException("expected UTF8");
    };
  }

  private static String normalizeDateStyle(String text) {
    List<String> words = List.of(text.toUpperCase(Locale.ROOT).split("[, ]+"));
    if (!Set.of("ISO", "MDY", "US").containsAll(words)) {
      throw new IllegalArgumentException("expected ISO, MDY");
    }
    return "ISO, MDY";
  }
}
