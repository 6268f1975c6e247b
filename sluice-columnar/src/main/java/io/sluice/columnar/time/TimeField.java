package io.sluice.columnar.time;

import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A unit or field of dates, times and intervals, with the names that PostgreSQL accepts. */
public enum TimeField {
  MICROSECOND("microsecond microseconds us usec usecs usecond useconds", 1, 0),
  MILLISECOND("millisecond milliseconds ms msec msecs msecond mseconds", 1_000, 0),
  SECOND("second seconds s sec secs", Dates.MICROS_PER_SECOND, 0),
  MINUTE("minute minutes m min mins", Dates.MICROS_PER_MINUTE, 0),
  HOUR("hour hours h hr hrs", Dates.MICROS_PER_HOUR, 0),
  DAY("day days d", Dates.MICROS_PER_DAY, 0),
  WEEK("week weeks w", 7 * Dates.MICROS_PER_DAY, 0),
  MONTH("month months mon mons", 0, 1),
  QUARTER("quarter qtr", 0, 3),
  YEAR("year years y yr yrs", 0, 12),
  DECADE("decade decades dec decs", 0, 120),
  CENTURY("century centuries c cent", 0, 1_200),
  MILLENNIUM("millennium millennia millenniums mil mils", 0, 12_000),
  EPOCH("epoch", 0, 0),
  DAY_OF_WEEK("dow", 0, 0),
  ISO_DAY_OF_WEEK("isodow", 0, 0),
  DAY_OF_YEAR("doy", 0, 0),
  ISO_YEAR("isoyear", 0, 0),
  JULIAN("julian j", 0, 0),
  TIMEZONE("timezone", 0, 0),
  TIMEZONE_HOUR("timezone_hour timezone_h", 0, 0),
  TIMEZONE_MINUTE("timezone_minute timezone_m", 0, 0);

  private static final Map<String, TimeField> BY_NAME = new HashMap<>();

  static {
    for (TimeField field : values()) {
      for (String name : field.names.split(" ")) {
        BY_NAME.put(name, field);
      }
    }
  }

  private final String names;
  private final long micros;
  private final int months;

  TimeField(String names, long micros, int months) {
    this.names = names;
    this.micros = micros;
    this.months = months;
  }

  public static @Nullable TimeField findField(String name) {
    return BY_NAME.get(name.toLowerCase(Locale.ROOT));
  }

  /** Returns the field called {@code name}, or throws 22023. */
  public static TimeField parseField(String name) {
    TimeField field = findField(name);
    if (field == null) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "unit \"" + name + "\" not recognized");
    }
    return field;
  }

  /** Returns the length of a unit up to a week, and 0 for every other field. */
  public long getMicros() {
    return micros;
  }

  /** Returns the length of a unit from a month up, and 0 for every other field. */
  public int getMonths() {
    return months;
  }

  public QueryException createUnsupportedError(DataType type) {
    return QueryException.createUnsupported(
        "unit \"%s\" for type %s".formatted(names.split(" ")[0], type));
  }
}
