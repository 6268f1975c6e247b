package io.sluice.plan.catalog;

import io.sluice.runtime.error.QueryException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables at one moment. Immutable. */
public interface CatalogMetadata {
  /**
   * Returns the table with exactly this name, or null.
   *
   * @throws QueryException if the table exists, but none of its files gives it a schema
   */
  @Nullable TableMetadata findTable(String name);

  /** Returns the tables in the order of their names. */
  List<? extends TableMetadata> listTables();

  /**
   * Returns the position of the column by whose hash a large tenant's rows of the table are divided
   * into shards, or -1 if they are not divided.
   */
  int getShardKeyIndex(String tableName);

  /** Returns a hash of all table names, columns and shard keys. */
  long getSchemaVersion();
}
