package io.sluice.ingest.table;

import io.sluice.ingest.file.FileStore;
import io.sluice.ingest.file.IcebergFileIo;
import io.sluice.storage.iceberg.RestCatalogClient;
import io.sluice.storage.store.S3Config;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;
import org.jspecify.annotations.Nullable;

/**
 * One namespace of an Iceberg REST catalog. The catalog accepts a commit with a snapshot only while
 * the branch {@code main} is unchanged, and merges other changes.
 */
final class RestWarehouse implements Warehouse {
  private final Map<String, String> properties;
  private final Namespace namespace;
  private final IcebergFileIo io;
  private final SessionCatalog.SessionContext session = SessionCatalog.SessionContext.createEmpty();

  /** Opened on first use, and again after its token was rejected. Guarded by this object. */
  private @Nullable RESTSessionCatalog catalog;

  RestWarehouse(String location, S3Config s3Config, FileStore files) {
    this.properties = RestCatalogClient.createProperties(location, s3Config);
    // The outcome of a commit without a reply is read from the history.
    properties.put("snapshot-loading-mode", "all");
    properties.put("rest-metrics-reporting-enabled", "false");
    this.namespace = RestCatalogClient.getNamespace(properties);
    this.io = new IcebergFileIo(files);
  }

  @Override
  public Collection<String> listTableNames() {
    return callCatalog(current -> current.listTables(session, namespace)).stream()
        .map(TableIdentifier::name)
        .toList();
  }

  @Override
  public TableLog openLog(String name) {
    return () -> loadHead(name);
  }

  @Override
  public boolean createTable(
      String name, Schema schema, SortOrder order, Map<String, String> tableProperties) {
    try {
      var _ =
          callCatalog(current ->
              current
                  .buildTable(session, TableIdentifier.of(namespace, name), schema)
                  .withSortOrder(order)
                  .withProperties(tableProperties)
                  .create());
      return true;
    } catch (AlreadyExistsException _) {
      return false;
    }
  }

  @Override
  public synchronized void close() {
    if (catalog != null) {
      discardCatalog(catalog);
    }
  }

  private TableLog.Head loadHead(String name) {
    try {
      TableOperations operations =
          ((HasTableOperations)
                  callCatalog(
                      current -> current.loadTable(session, TableIdentifier.of(namespace, name))))
              .operations();
      TableMetadata base = operations.current();
      return new TableLog.Head(base, updated -> operations.commit(base, updated));
    } catch (NoSuchTableException _) {
      throw Warehouse.createMissingTableError(name);
    }
  }

  /** iceberg-core never renews a token again once a renewal has failed. */
  private <T> T callCatalog(Function<RESTSessionCatalog, T> call) {
    RESTSessionCatalog current = getCatalog();
    try {
      return call.apply(current);
    } catch (RESTException failure) {
      if (!RestCatalogClient.isTokenRejected(failure)) {
        throw failure;
      }
      discardCatalog(current);
      return call.apply(getCatalog());
    }
  }

  private synchronized RESTSessionCatalog getCatalog() {
    if (catalog == null) {
      RESTSessionCatalog opened =
          new RESTSessionCatalog(
              config ->
                  HTTPClient.builder(config)
                      .uri(config.get(CatalogProperties.URI))
                      .withHeaders(RESTUtil.configHeaders(config))
                      .build(),
              // The library tracks each instance until its table is collected.
              (_, _) -> io.withWriteListener(_ -> {}));
      catalog = opened;
      try {
        opened.initialize("sluice", properties);
      } catch (RuntimeException failure) {
        discardCatalog(opened);
        throw failure;
      }
      return opened;
    }
    return catalog;
  }

  private synchronized void discardCatalog(RESTSessionCatalog discarded) {
    if (catalog == discarded) {
      catalog = null;
      try {
        discarded.close();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
