package io.sluice.ingest.table;

import io.sluice.ingest.file.FileStore;
import io.sluice.ingest.file.LocalFileStore;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.RoutingObjectStore;
import java.nio.file.Files;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;

/** A directory or S3 prefix with one table in each subdirectory. */
record DirectoryWarehouse(
    String location, RoutingObjectStore objects, FileStore files, Executor cleanupExecutor)
    implements Warehouse {
  @Override
  public Collection<String> listTableNames() {
    return objects.listDirectories(location).stream()
        .filter(name -> !ObjectStore.isHiddenName(name))
        .toList();
  }

  @Override
  public DirectoryTableLog openLog(String name) {
    return new DirectoryTableLog(files, name, location + "/" + name, cleanupExecutor);
  }

  /** Metadata beside plain Parquet files would hide their rows, so any file takes the name. */
  @Override
  public boolean createTable(
      String name, Schema schema, SortOrder order, Map<String, String> properties) {
    String tableLocation = location + "/" + name;
    return !hasFiles(tableLocation)
        && openLog(name)
            .createTable(
                TableMetadata.newTableMetadata(
                    schema, PartitionSpec.unpartitioned(), order, tableLocation, properties));
  }

  private boolean hasFiles(String directory) {
    if (RoutingObjectStore.isLocal(directory)
        && Files.notExists(LocalFileStore.parsePath(directory))) {
      return false;
    }
    AtomicBoolean hasFile = new AtomicBoolean();
    files.visitFiles(
        directory, file -> hasFile.compareAndSet(false, !ObjectStore.isHiddenName(file.name())));
    return hasFile.get()
        || objects.listDirectories(directory).stream()
            .anyMatch(child -> hasFiles(directory + "/" + child));
  }
}
