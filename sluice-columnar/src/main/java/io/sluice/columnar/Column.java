package io.sluice.columnar;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A named column of a table or a result.
 *
 * @param nestedType only for a table's column that contains structs or maps
 * @param catalogType only for a value of {@code pg_catalog}: PostgreSQL's type of it or its
 *     elements
 * @param path only for a derived column of a scan
 */
public record Column(
    String name,
    DataType type,
    @Nullable NestedType nestedType,
    @Nullable PostgresType catalogType,
    @Nullable ColumnPath path) {
  private static final Pattern IDENTIFIER_NAME =
      Pattern.compile("(?i:(.*_)?(id|key))|.*[a-z]I[dD]");

  public Column(
      String name,
      DataType type,
      @Nullable NestedType nestedType,
      @Nullable PostgresType catalogType) {
    this(name, type, nestedType, catalogType, null);
  }

  public Column(String name, DataType type, @Nullable NestedType nestedType) {
    this(name, type, nestedType, null);
  }

  public Column(String name, DataType type) {
    this(name, type, null);
  }

  /** Returns the OID that describes the column's type to clients. */
  public int findOid() {
    if (catalogType == null) {
      return PostgresType.findOid(type);
    }
    return type.kind() == TypeKind.ARRAY ? catalogType.getArrayOid() : catalogType.getOid();
  }

  public static Column createNested(String name, NestedType type) {
    return new Column(name, type.type(), type.containsObjects() ? type : null);
  }

  public static Column createDerived(String name, DataType type, ColumnPath path) {
    return new Column(name, type, null, null, path);
  }

  /** Returns whether {@code columnName} ends in the word "id" or "key". */
  public static boolean isIdentifierName(String columnName) {
    return IDENTIFIER_NAME.matcher(columnName).matches();
  }

  /** Returns the table's column that this one is, or is derived from. */
  public Column findBaseColumn() {
    return path == null ? this : path.base();
  }

  /**
   * Returns whether the values are parts of those of the base column, to which its statistics do
   * not apply.
   */
  public boolean selectsPart() {
    return path != null && !path.keys().isEmpty();
  }
}
