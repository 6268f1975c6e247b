package io.sluice.plan.catalog;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The tables at one moment. Immutable. */
public interface CatalogMetadata {
  /**
   * Returns the table with exactly this name, or null.
   *
   * @throws QueryException if the table exists, but none of its files gives it a schema
   */
  @Nullable TableMetadata findTable(String name);

  /**
   * Returns why the names of the tables of {@code schema} are unknown, or null if they are known.
   */
  default @Nullable String findListingError(String schema) {
    return null;
  }

  /**
   * Returns why {@code schema}, which is empty for the default one, may have had further tables for
   * longer than the maximum staleness, or null if its list of tables is recent.
   */
  default @Nullable String findExpiryError(String schema) {
    return null;
  }

  /**
   * Returns whether {@code schema}, which is empty for the default one, has further tables for
   * which there is no memory.
   */
  default boolean lacksTables(String schema) {
    return false;
  }

  /** Returns the tables in the order of their names. */
  List<? extends TableMetadata> listTables();

  /**
   * Returns the position of the column by whose hash a large tenant's rows of the table are divided
   * into shards, or -1 if they are not divided.
   */
  int getShardKeyIndex(String tableName);

  /** Returns the position of the table's shard key among the {@code columns} of a scan, or -1. */
  default int findShardKey(String tableName, List<Column> columns) {
    int keyIndex = getShardKeyIndex(tableName);
    return keyIndex < 0
        ? -1
        : columns.indexOf(Objects.requireNonNull(findTable(tableName)).getColumns().get(keyIndex));
  }

  /** Returns a hash of all table names, columns and shard keys. */
  long getSchemaVersion();
}
