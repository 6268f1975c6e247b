package io.sluice.ingest.table;

import io.sluice.ingest.file.FileStore;
import io.sluice.ingest.file.RoutingFileStore;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.S3Config;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/** The warehouses of all schemas, in which a table is {@code NAME} or {@code SCHEMA.NAME}. */
public final class DataLocations implements AutoCloseable {
  /** The name is part of paths and URLs. */
  static final Pattern TABLE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,62}");

  private static final String DEFAULT_PREFIX = "public.";

  private final RoutingObjectStore objects;
  private final FileStore files;
  private final Map<String, Warehouse> warehousesByPrefix = new HashMap<>();

  /** Opens no connection yet. The executor deletes files, and may drop its tasks. */
  public DataLocations(
      String dataLocation,
      Map<String, String> schemaLocations,
      S3Config s3Config,
      Executor cleanupExecutor) {
    this.objects = new RoutingObjectStore(List.of(), s3Config);
    this.files = new RoutingFileStore(objects);
    warehousesByPrefix.put(
        "", Warehouse.openWarehouse(dataLocation, objects, files, cleanupExecutor));
    schemaLocations.forEach((schema, location) ->
        warehousesByPrefix.put(
            schema + ".", Warehouse.openWarehouse(location, objects, files, cleanupExecutor)));
  }

  /** Returns the name by which the catalog of queries knows a table. */
  public static String normalizeName(String name) {
    return name.startsWith(DEFAULT_PREFIX) && name.lastIndexOf('.') == DEFAULT_PREFIX.length() - 1
        ? name.substring(DEFAULT_PREFIX.length())
        : name;
  }

  public FileStore getFiles() {
    return files;
  }

  /** Returns the log of a table, or throws 42P01 if none can have {@code name}. Does not block. */
  public TableLog openLog(String name) {
    int prefixLength = name.indexOf('.') + 1;
    Warehouse warehouse = warehousesByPrefix.get(name.substring(0, prefixLength));
    if (warehouse == null || !TABLE_NAME.matcher(name.substring(prefixLength)).matches()) {
      throw Warehouse.createMissingTableError(name);
    }
    return warehouse.openLog(name.substring(prefixLength));
  }

  Warehouse getDefaultWarehouse() {
    return Objects.requireNonNull(warehousesByPrefix.get(""));
  }

  /** Returns the names of all tables that {@link #openLog} accepts. Blocks. */
  public Set<String> listTableNames() {
    Set<String> names = new HashSet<>();
    warehousesByPrefix.forEach((prefix, warehouse) ->
        warehouse.listTableNames().stream()
            .filter(TABLE_NAME.asMatchPredicate())
            .forEach(name -> names.add(prefix + name)));
    return names;
  }

  @Override
  public void close() {
    warehousesByPrefix.values().forEach(Warehouse::close);
    objects.close();
  }
}
