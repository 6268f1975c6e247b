package io.sluice.sql.catalog;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import java.util.List;
import java.util.Objects;

/**
 * A table as one session sees it.
 *
 * @param restrictedColumnIndex the column that must equal the session's tenant, or -1
 */
public record CatalogTable(
    String schemaName, String name, List<Column> columns, int restrictedColumnIndex) {
  /** Returns whether the coordinator supplies the rows. */
  public boolean isVirtual() {
    return !schemaName.equals(VisibleCatalog.DATA_SCHEMA)
        && VisibleCatalog.BUILT_IN_SCHEMA_OIDS.containsKey(schemaName);
  }

  /** Returns the type that SQL gives the column at {@code index} of a table, not of a view. */
  public DataType getSqlType(int index) {
    Column column = columns.get(index);
    return Objects.requireNonNullElseGet(
            column.nestedType(), () -> NestedType.createPlain(column.type()))
        .getSqlType();
  }

  public String getQualifiedName() {
    return schemaName + "." + name;
  }

  /** Returns the name in the storage layer and in the configuration. */
  public String getStoredName() {
    return formatStoredName(schemaName, name);
  }

  static String formatStoredName(String schemaName, String name) {
    return schemaName.equals(VisibleCatalog.DATA_SCHEMA) ? name : schemaName + "." + name;
  }
}
