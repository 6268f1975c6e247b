package io.sluice.function;

import java.util.regex.Pattern;

/**
 * PostgreSQL's names that Sluice does not implement. They fail as unsupported, not as undefined.
 */
public final class MissingFeatures {
  private static final String RANGES = "(int[48]|num|date|ts|tstz)(multi)?range";

  private static final Pattern TYPES =
      Pattern.compile(
          RANGES
              + "|bit|bit varying|varbit|cidr|inet|macaddr8?|money|timetz|xml|jsonpath|tsquery|tsvector"
              + "|box|circle|line|lseg|path|point|polygon|pg_lsn|record"
              + "|cardinal_number|time_stamp|yes_or_no");

  private static final Pattern FUNCTIONS =
      Pattern.compile(
          RANGES
              + "|(pg|lo|ts|inet|txid|xml|range|uuid)_\\w+|xml\\w+|\\w+_to_xml\\w*|\\w*to_ts(query|vector)"
              + "|jsonb?_(path_\\w+|populate_\\w+|each|each_text|to_record|to_recordset|object|insert|set_lax)"
              + "|json_(array|arrayagg|objectagg|scalar|serialize|strip_nulls|table)"
              + "|(sin|cos|tan|cot|asin|acos|atan|atan2)d|a(sin|cos|tan)h|erfc?|l?gamma"
              + "|array_(sample|shuffle)|bit_count|[gs]et_bit|set_byte|hash\\w+|casefold|to_ascii|unistr"
              + "|random_normal|setseed|timeofday|uuidv7|convert|point|current_query|(next|curr|last|set)val");

  private MissingFeatures() {}

  public static boolean isType(String name) {
    return TYPES.matcher(name).matches();
  }

  static boolean isFunction(String name) {
    return FUNCTIONS.matcher(name).matches();
  }
}
