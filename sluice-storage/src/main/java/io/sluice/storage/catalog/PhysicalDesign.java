package io.sluice.storage.catalog;

import java.util.Map;

/**
 * The columns that the configuration declares, each by table name. Those of other tables are
 * inferred.
 */
public record PhysicalDesign(Map<String, String> timeColumns, Map<String, String> shardKeys) {
  public static final PhysicalDesign INFERRED = new PhysicalDesign(Map.of(), Map.of());
}
