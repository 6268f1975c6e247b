package io.sluice.ingest.table;

import io.sluice.ingest.file.FileStore;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.Storage;
import io.sluice.storage.iceberg.RestCatalogClient;
import io.sluice.storage.store.RoutingObjectStore;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.Executor;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;

/** The tables of one data location. Calls block, and are thread-safe. */
public interface Warehouse extends AutoCloseable {
  /** Returns the tables at a value of {@code --data}. The executor may drop its tasks. */
  static Warehouse openWarehouse(
      String location, RoutingObjectStore objects, FileStore files, Executor cleanupExecutor) {
    return location.startsWith(RestCatalogClient.SCHEME_PREFIX)
        ? new RestWarehouse(location, objects.getS3Config(), files)
        : new DirectoryWarehouse(
            Storage.normalizeLocation(location), objects, files, cleanupExecutor);
  }

  static QueryException createMissingTableError(String name) {
    return new QueryException(
        SqlState.UNDEFINED_TABLE,
        "there is no writable table \"%s\"; 'sluice table create' creates one".formatted(name));
  }

  /** Returns the names of all tables, writable or not. */
  Collection<String> listTableNames();

  /** Returns the log of a table, which need not exist. Does not block. */
  TableLog openLog(String name);

  /** Creates an empty table, unless the name is taken. Returns whether it did. */
  boolean createTable(String name, Schema schema, SortOrder order, Map<String, String> properties);

  @Override
  default void close() {}
}
