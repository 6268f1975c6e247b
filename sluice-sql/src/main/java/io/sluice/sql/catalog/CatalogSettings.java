package io.sluice.sql.catalog;

import java.util.Map;
import java.util.Set;

/**
 * What the configuration adds to the data's tables.
 *
 * @param sharedTables the tables without a tenant column that sessions with a tenant may read
 * @param views by name
 */
public record CatalogSettings(Set<String> sharedTables, Map<String, View> views) {
  public static final CatalogSettings DEFAULT = new CatalogSettings(Set.of(), Map.of());
}
