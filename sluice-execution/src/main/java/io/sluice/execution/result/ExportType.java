package io.sluice.execution.result;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Maps SQL types to those that a file format holds exactly. All others become their text. */
final class ExportType {
  static final Set<TypeKind> PARQUET_KINDS =
      Set.of(
          TypeKind.BOOLEAN,
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.REAL,
          TypeKind.DOUBLE,
          TypeKind.DECIMAL,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.UUID,
          TypeKind.TEXT,
          TypeKind.BYTEA,
          TypeKind.JSON,
          TypeKind.JSONB);

  /** Parquet's own interval has neither a sign nor microseconds. */
  static final Set<TypeKind> ARROW_KINDS =
      Stream.concat(PARQUET_KINDS.stream(), Stream.of(TypeKind.INTERVAL))
          .collect(Collectors.toUnmodifiableSet());

  private ExportType() {}

  static DataType mapType(DataType type, Set<TypeKind> nativeKinds) {
    DataType scalar = type.getScalarType();
    return nativeKinds.contains(scalar.kind()) && !scalar.isBlankPadded()
        ? type
        : type.withScalarType(DataType.TEXT);
  }

  static QueryException createRangeError(String value) {
    return new QueryException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "the result's format cannot represent %s; cast the column to text".formatted(value));
  }
}
