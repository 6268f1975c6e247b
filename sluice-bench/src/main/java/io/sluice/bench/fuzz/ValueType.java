package io.sluice.bench.fuzz;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The type of a generated expression. Its symbol in the grammar is its name in lower case. */
enum ValueType {
  INT("integer"),
  BIG("bigint"),
  DEC("decimal(18, 2)"),
  DBL("double precision"),
  TEXT("text"),
  BOOL("boolean"),
  DATE("date"),
  TS("timestamp"),
  TSTZ("timestamptz"),
  /** Text that holds a JSON document. */
  JSON("text"),
  /** A number on whose last digits engines may differ. */
  APPROX("double precision");

  /** The types of random expressions, each as often as it is chosen. */
  static final List<ValueType> WEIGHTED_TYPES =
      List.of(INT, INT, INT, BIG, BIG, DEC, DBL, TEXT, TEXT, BOOL, DATE, TS, TSTZ);

  private final String sqlName;

  ValueType(String sqlName) {
    this.sqlName = sqlName;
  }

  static @Nullable ValueType findBySymbol(String symbol) {
    return Stream.of(values())
        .filter(type -> type.name().equalsIgnoreCase(symbol))
        .findFirst()
        .orElse(null);
  }

  String getSqlName() {
    return sqlName;
  }

  String getSymbol() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean isNumeric() {
    return compareTo(DBL) <= 0 || this == APPROX;
  }
}
