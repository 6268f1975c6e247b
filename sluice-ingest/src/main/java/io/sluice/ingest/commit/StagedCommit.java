package io.sluice.ingest.commit;

import io.sluice.ingest.file.IcebergFileIo;
import io.sluice.ingest.table.TableFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.relocated.com.google.common.util.concurrent.MoreExecutors;

/**
 * The next version of a table while it is being built. The operations of {@link #getTable} write
 * their manifests, but change only the metadata in this object, so the library never retries them
 * on a version that the caller has not seen.
 */
public final class StagedCommit {
  private static final ExecutorService CALLING_THREAD = MoreExecutors.newDirectExecutorService();

  private final TableMetadata base;
  private final IcebergFileIo io;
  private final Table table;
  private final Queue<String> writtenLocations = new ConcurrentLinkedQueue<>();
  private final List<String> obsoleteLocations = new ArrayList<>();
  private volatile TableMetadata metadata;

  public StagedCommit(String name, TableMetadata base, IcebergFileIo io) {
    this.base = base;
    this.metadata = base;
    this.io = io.withWriteListener(writtenLocations::add);
    this.table = new BaseTable(new StagingOperations(), name, _ -> {});
  }

  public TableMetadata getBase() {
    return base;
  }

  /** Returns the base with all staged changes. */
  public TableMetadata getMetadata() {
    return metadata;
  }

  public Table getTable() {
    return table;
  }

  /** Returns the access to files that belong to this attempt alone, and go if it is lost. */
  public IcebergFileIo getIo() {
    return io;
  }

  /** Stages {@code update} of {@link #getTable} on this thread. The library polls its own pool. */
  public void addSnapshot(SnapshotUpdate<?> update) {
    update.scanManifestsWith(CALLING_THREAD);
    update.writeManifestsWith(CALLING_THREAD, 1);
    update.commit();
  }

  public void setProperty(String key, String value) {
    metadata = TableMetadata.buildFrom(metadata).setProperties(Map.of(key, value)).build();
  }

  /** Has a file deleted once this attempt is known to be committed. */
  void markObsolete(String location) {
    obsoleteLocations.add(location);
  }

  List<String> listObsoleteLocations() {
    return List.copyOf(obsoleteLocations);
  }

  List<String> listWrittenLocations() {
    return List.copyOf(writtenLocations);
  }

  private final class StagingOperations implements TableOperations {
    @Override
    public TableMetadata current() {
      return metadata;
    }

    @Override
    public TableMetadata refresh() {
      return metadata;
    }

    @Override
    public void commit(TableMetadata previous, TableMetadata updated) {
      if (previous != metadata) {
        throw new IllegalStateException("an operation has not seen an earlier staged change");
      }
      metadata = updated;
    }

    @Override
    public FileIO io() {
      return io;
    }

    @Override
    public String metadataFileLocation(String fileName) {
      return TableFormat.createLocation(base, TableFormat.FileKind.MANIFEST, fileName);
    }

    @Override
    public LocationProvider locationProvider() {
      return LocationProviders.locationsFor(base.location(), Map.of());
    }
  }
}
