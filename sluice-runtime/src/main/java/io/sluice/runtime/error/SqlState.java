package io.sluice.runtime.error;

/** The error codes that Sluice reports, with PostgreSQL's names and SQLSTATE values. */
public enum SqlState {
  FEATURE_NOT_SUPPORTED("0A000", false),
  CONNECTION_FAILURE("08006", true),
  PROTOCOL_VIOLATION("08P01", false),
  CARDINALITY_VIOLATION("21000", false),
  DATA_EXCEPTION("22000", false),
  NUMERIC_VALUE_OUT_OF_RANGE("22003", false),
  NULL_VALUE_NOT_ALLOWED("22004", false),
  INVALID_DATETIME_FORMAT("22007", false),
  DATETIME_FIELD_OVERFLOW("22008", false),
  SUBSTRING_ERROR("22011", false),
  DIVISION_BY_ZERO("22012", false),
  INVALID_PRECEDING_OR_FOLLOWING_SIZE("22013", false),
  INVALID_REGULAR_EXPRESSION("2201B", false),
  INVALID_ARGUMENT_FOR_LOGARITHM("2201E", false),
  INVALID_ARGUMENT_FOR_POWER_FUNCTION("2201F", false),
  INVALID_ROW_COUNT_IN_LIMIT_CLAUSE("2201W", false),
  INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE("2201X", false),
  CHARACTER_NOT_IN_REPERTOIRE("22021", false),
  INVALID_PARAMETER_VALUE("22023", false),
  INVALID_ESCAPE_SEQUENCE("22025", false),
  INVALID_TEXT_REPRESENTATION("22P02", false),
  INVALID_BINARY_REPRESENTATION("22P03", false),
  READ_ONLY_SQL_TRANSACTION("25006", false),
  NO_ACTIVE_SQL_TRANSACTION("25P01", false),
  IN_FAILED_SQL_TRANSACTION("25P02", false),
  INVALID_SQL_STATEMENT_NAME("26000", false),
  INVALID_AUTHORIZATION_SPECIFICATION("28000", false),
  INVALID_PASSWORD("28P01", false),
  INVALID_CURSOR_NAME("34000", false),
  INVALID_CATALOG_NAME("3D000", false),
  INVALID_SCHEMA_NAME("3F000", false),
  SERIALIZATION_FAILURE("40001", true),
  INSUFFICIENT_PRIVILEGE("42501", false),
  SYNTAX_ERROR("42601", false),
  DUPLICATE_COLUMN("42701", false),
  AMBIGUOUS_COLUMN("42702", false),
  UNDEFINED_COLUMN("42703", false),
  UNDEFINED_OBJECT("42704", false),
  DUPLICATE_ALIAS("42712", false),
  AMBIGUOUS_FUNCTION("42725", false),
  GROUPING_ERROR("42803", false),
  DATATYPE_MISMATCH("42804", false),
  WRONG_OBJECT_TYPE("42809", false),
  CANNOT_COERCE("42846", false),
  UNDEFINED_FUNCTION("42883", false),
  UNDEFINED_TABLE("42P01", false),
  UNDEFINED_PARAMETER("42P02", false),
  DUPLICATE_CURSOR("42P03", false),
  DUPLICATE_PREPARED_STATEMENT("42P05", false),
  INVALID_COLUMN_REFERENCE("42P10", false),
  INDETERMINATE_DATATYPE("42P18", false),
  WINDOWING_ERROR("42P20", false),
  INSUFFICIENT_RESOURCES("53000", true),
  DISK_FULL("53100", false),
  OUT_OF_MEMORY("53200", false),
  TOO_MANY_CONNECTIONS("53300", true),
  CONFIGURATION_LIMIT_EXCEEDED("53400", false),
  PROGRAM_LIMIT_EXCEEDED("54000", false),
  STATEMENT_TOO_COMPLEX("54001", false),
  CANT_CHANGE_RUNTIME_PARAM("55P02", false),
  QUERY_CANCELED("57014", false),
  ADMIN_SHUTDOWN("57P01", true),
  CANNOT_CONNECT_NOW("57P03", true),
  IO_ERROR("58030", false),
  UNDEFINED_FILE("58P01", true),
  CONFIG_FILE_ERROR("F0000", false),
  INTERNAL_ERROR("XX000", false),
  DATA_CORRUPTED("XX001", false);

  private final String code;
  private final boolean retryable;

  SqlState(String code, boolean retryable) {
    this.code = code;
    this.retryable = retryable;
  }

  /** Returns the five-character SQLSTATE. */
  public String getCode() {
    return code;
  }

  /** Returns whether the same statement may succeed when it is submitted again. */
  public boolean isRetryable() {
    return retryable;
  }
}
