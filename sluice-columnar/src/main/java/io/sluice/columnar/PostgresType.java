package io.sluice.columnar;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The PostgreSQL types that clients may name. Several map to one {@link DataType}; results report
 * the first of them.
 */
public enum PostgresType {
  BOOL(16, 1000, 1, 'B', DataType.BOOLEAN),
  BYTEA(17, 1001, -1, 'U', DataType.BYTEA),
  INT8(20, 1016, 8, 'N', DataType.BIGINT),
  INT2(21, 1005, 2, 'N', DataType.SMALLINT),
  INT4(23, 1007, 4, 'N', DataType.INTEGER),
  TEXT(25, 1009, -1, 'S', DataType.TEXT),
  JSON(114, 199, -1, 'U', DataType.JSON),
  FLOAT4(700, 1021, 4, 'N', DataType.REAL),
  FLOAT8(701, 1022, 8, 'N', DataType.DOUBLE),
  UNKNOWN(705, 0, -2, 'X', DataType.UNKNOWN),
  DATE(1082, 1182, 4, 'D', DataType.DATE),
  TIME(1083, 1183, 8, 'D', DataType.TIME),
  TIMESTAMP(1114, 1115, 8, 'D', DataType.TIMESTAMP),
  TIMESTAMPTZ(1184, 1185, 8, 'D', DataType.TIMESTAMPTZ),
  INTERVAL(1186, 1187, 16, 'T', DataType.INTERVAL),
  NUMERIC(1700, 1231, -1, 'N', DataType.NUMERIC),
  UUID(2950, 2951, 16, 'U', DataType.UUID),
  JSONB(3802, 3807, -1, 'U', DataType.JSONB),
  CHAR(18, 1002, 1, 'Z', DataType.TEXT, "\"char\""),
  NAME(19, 1003, 64, 'S', DataType.TEXT, "name"),
  OID(26, 1028, 4, 'N', DataType.BIGINT, "oid"),
  BPCHAR(1042, 1014, -1, 'S', DataType.TEXT, "character"),
  VARCHAR(1043, 1015, -1, 'S', DataType.TEXT, "character varying"),
  TIMETZ(1266, 1270, 12, 'D', DataType.createScalar(TypeKind.TIMETZ)),
  REGCLASS(2205, 2210, 4, 'N', DataType.createScalar(TypeKind.REGCLASS)),
  REGTYPE(2206, 2211, 4, 'N', DataType.createScalar(TypeKind.REGTYPE)),
  REGNAMESPACE(4089, 4090, 4, 'N', DataType.createScalar(TypeKind.REGNAMESPACE));

  /** The names other than the internal and SQL ones. */
  public static final Map<String, PostgresType> ALIASES =
      Map.of("int", INT4, "float", FLOAT8, "decimal", NUMERIC, "dec", NUMERIC);

  /** The bytes of a variable-length header, which a type modifier includes. */
  private static final int HEADER_LENGTH = 4;

  /** The types of casts and parameters. */
  private static final List<PostgresType> TYPES =
      Stream.of(values()).filter(type -> !type.dataType.kind().isResultOnly()).toList();

  private static final Map<TypeKind, PostgresType> TYPES_BY_KIND = new EnumMap<>(TypeKind.class);

  static {
    TYPES_BY_KIND.put(TypeKind.DECIMAL, NUMERIC);
    for (PostgresType type : values()) {
      TYPES_BY_KIND.putIfAbsent(type.dataType.kind(), type);
    }
  }

  private final int oid;
  private final int arrayOid;
  private final int length;
  private final char category;

  @SuppressWarnings("ImmutableEnumChecker") // DataType is a record of immutable components.
  private final DataType dataType;

  private final String sqlName;

  PostgresType(int oid, int arrayOid, int length, char category, DataType dataType) {
    this(oid, arrayOid, length, category, dataType, dataType.kind().getSqlName());
  }

  PostgresType(
      int oid, int arrayOid, int length, char category, DataType dataType, String sqlName) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.length = length;
    this.category = category;
    this.dataType = dataType;
    this.sqlName = sqlName;
  }

  /** Returns the type that represents {@code type} or, for an array, its innermost elements. */
  public static PostgresType findBaseType(DataType type) {
    PostgresType baseType = type.isBlankPadded() ? BPCHAR : TYPES_BY_KIND.get(type.kind());
    return baseType != null ? baseType : findBaseType(type.getElementType());
  }

  /** Returns the OID that describes {@code type} to clients. */
  public static int findOid(DataType type) {
    return type.kind() == TypeKind.ARRAY ? findBaseType(type).arrayOid : findBaseType(type).oid;
  }

  /** Returns the {@code typlen} of {@code type}: its size in bytes, or negative if that varies. */
  public static int findLength(DataType type) {
    return type.kind() == TypeKind.ARRAY ? -1 : findBaseType(type).length;
  }

  /** Returns the {@code atttypmod} of {@code type}, which is -1 except for decimals. */
  public static int findModifier(DataType type) {
    return type.kind() == TypeKind.DECIMAL
        ? ((type.precision() << 16) | type.scale()) + HEADER_LENGTH
        : -1;
  }

  /** Returns the type of a base or array {@code oid}, UNKNOWN for 0, or null if there is none. */
  public static @Nullable DataType findDataType(int oid) {
    if (oid == 0) {
      return DataType.UNKNOWN;
    }
    for (PostgresType type : TYPES) {
      if (type.oid == oid || type.arrayOid == oid) {
        return type.oid == oid ? type.dataType : DataType.createArray(type.dataType);
      }
    }
    return null;
  }

  /** Returns the type with the internal name, SQL name or alias {@code name}, or null. */
  public static @Nullable PostgresType findByName(String name) {
    for (PostgresType type : TYPES) {
      if (type.getTypeName().equals(name) || type.sqlName.equals(name)) {
        return type;
      }
    }
    return ALIASES.get(name);
  }

  /** Returns the internal name, {@code pg_type.typname}. */
  public String getTypeName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the name that {@code format_type} reports. */
  public String getSqlName() {
    return sqlName;
  }

  public int getOid() {
    return oid;
  }

  /** Returns the OID of the array of this type, or 0 if there is none. */
  public int getArrayOid() {
    return arrayOid;
  }

  public int getLength() {
    return length;
  }

  /** Returns {@code pg_type.typcategory}. */
  public char getCategory() {
    return category;
  }

  public DataType getDataType() {
    return dataType;
  }
}
