package io.sluice.columnar;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's built-in scalar types, as clients identify them. Several may share a {@link
 * TypeKind}; results use the first of those.
 */
public enum PostgresType {
  BOOL(16, 1000, 1, TypeKind.BOOLEAN),
  BYTEA(17, 1001, -1, TypeKind.BYTEA),
  INT8(20, 1016, 8, TypeKind.BIGINT),
  INT2(21, 1005, 2, TypeKind.SMALLINT),
  INT4(23, 1007, 4, TypeKind.INTEGER),
  TEXT(25, 1009, -1, TypeKind.TEXT),
  JSON(114, 199, -1, TypeKind.JSON),
  FLOAT4(700, 1021, 4, TypeKind.REAL),
  FLOAT8(701, 1022, 8, TypeKind.DOUBLE),
  DATE(1082, 1182, 4, TypeKind.DATE),
  TIME(1083, 1183, 8, TypeKind.TIME),
  TIMESTAMP(1114, 1115, 8, TypeKind.TIMESTAMP),
  TIMESTAMPTZ(1184, 1185, 8, TypeKind.TIMESTAMPTZ),
  INTERVAL(1186, 1187, 16, TypeKind.INTERVAL),
  NUMERIC(1700, 1231, -1, TypeKind.DECIMAL),
  UUID(2950, 2951, 16, TypeKind.UUID),
  JSONB(3802, 3807, -1, TypeKind.JSONB),
  CHAR(18, 1002, 1, TypeKind.TEXT),
  NAME(19, 1003, 64, TypeKind.TEXT),
  OID(26, 1028, 4, TypeKind.BIGINT),
  BPCHAR(1042, 1014, -1, TypeKind.TEXT),
  VARCHAR(1043, 1015, -1, TypeKind.TEXT);

  /** PostgreSQL's type modifiers include the length of a variable-length value's header. */
  private static final int MODIFIER_HEADER_LENGTH = 4;

  private static final Map<TypeKind, PostgresType> BY_KIND = new EnumMap<>(TypeKind.class);
  private static final PostgresType[] TYPES = values();

  static {
    for (PostgresType type : TYPES) {
      BY_KIND.putIfAbsent(type.kind, type);
    }
  }

  private final int oid;
  private final int arrayOid;
  private final int length;
  private final TypeKind kind;

  PostgresType(int oid, int arrayOid, int length, TypeKind kind) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.length = length;
    this.kind = kind;
  }

  /** Returns the type of {@code type}'s values, or of its innermost elements. UNKNOWN is text. */
  public static PostgresType findScalarType(DataType type) {
    return type.kind() == TypeKind.ARRAY
        ? findScalarType(type.getElementType())
        : BY_KIND.getOrDefault(type.kind(), TEXT);
  }

  /** Returns the type that has {@code oid} as its own or its array type's OID, or null. */
  public static @Nullable PostgresType findByOid(int oid) {
    for (PostgresType type : TYPES) {
      if (type.oid == oid || type.arrayOid == oid) {
        return type;
      }
    }
    return null;
  }

  /** Returns the OID with which clients see a value of {@code type}. */
  public static int getTypeOid(DataType type) {
    PostgresType scalarType = findScalarType(type);
    return type.kind() == TypeKind.ARRAY ? scalarType.arrayOid : scalarType.oid;
  }

  /** Returns {@code pg_type.typlen} of {@code type}: its size in bytes, or -1 if that varies. */
  public static int getTypeLength(DataType type) {
    return type.kind() == TypeKind.ARRAY ? -1 : findScalarType(type).length;
  }

  /** Returns {@code pg_attribute.atttypmod} of {@code type}: a decimal's digits, otherwise -1. */
  public static int getTypeModifier(DataType type) {
    return type.kind() == TypeKind.DECIMAL
        ? (type.precision() << 16 | type.scale()) + MODIFIER_HEADER_LENGTH
        : -1;
  }

  /** Returns {@code pg_type.typname}. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int getOid() {
    return oid;
  }

  public int getArrayOid() {
    return arrayOid;
  }

  public int getLength() {
    return length;
  }

  public TypeKind getKind() {
    return kind;
  }
}
