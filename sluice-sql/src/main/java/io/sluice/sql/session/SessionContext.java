package io.sluice.sql.session;

import io.sluice.columnar.text.FormatSettings;
import java.time.ZoneId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a client's session that planning reads. Implementations are immutable records. */
public interface SessionContext {
  /** The tenant after a rollback has undone its assignment. It matches no rows and no queries. */
  String UNDETERMINED_TENANT = "";

  String user();

  /** Returns the only tenant whose rows the session may see, or null for all. */
  @Nullable String tenant();

  /** Returns whether the user is bound to its tenant and cannot change it. */
  boolean tenantBound();

  ZoneId timeZone();

  default FormatSettings formatSettings() {
    int extraFloatDigits = Integer.parseInt(settings().getOrDefault("extra_float_digits", "1"));
    return new FormatSettings(
        timeZone(), settings().getOrDefault("timezone", "UTC"), Math.min(extraFloatDigits, 1));
  }

  /** Returns the value of {@code pg_backend_pid()}. */
  int processId();

  /** Returns the values of {@code current_setting}, by lowercase name. */
  Map<String, String> settings();

  default StatementContext statement() {
    return StatementContext.STANDALONE;
  }
}
