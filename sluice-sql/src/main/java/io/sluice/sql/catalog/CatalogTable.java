package io.sluice.sql.catalog;

import io.sluice.columnar.Column;
import java.util.List;

/**
 * A table as one session sees it.
 *
 * @param restrictedColumnIndex the column that must equal the session's tenant, or -1
 */
public record CatalogTable(
    String schemaName, String name, List<Column> columns, int restrictedColumnIndex) {
  /** Returns whether the coordinator supplies the rows. */
  public boolean isVirtual() {
    return !schemaName.equals(VisibleCatalog.DATA_SCHEMA);
  }

  public String getQualifiedName() {
    return schemaName + "." + name;
  }

  /** Returns whether the name needs no schema. */
  boolean isOnSearchPath() {
    return !isVirtual() || schemaName.equals(VisibleCatalog.SYSTEM_SCHEMA);
  }
}
