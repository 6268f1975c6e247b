package io.sluice.storage.iceberg;

import io.sluice.storage.store.ObjectStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;

/**
 * One namespace of an Iceberg REST catalog, at {@code iceberg+https://host/path?namespace=NAME}.
 * Other query parameters are catalog properties. Secrets come from {@code ICEBERG_TOKEN} or {@code
 * ICEBERG_CREDENTIAL}, to keep them out of command lines. Calls block.
 */
public final class RestCatalogClient implements AutoCloseable {
  public static final String SCHEME_PREFIX = "iceberg+";

  private static final String TIMEOUT_MILLIS = "10000";

  private final String uri;
  private final Namespace namespace;
  private final RESTSessionCatalog catalog;
  private final SessionCatalog.SessionContext session = SessionCatalog.SessionContext.createEmpty();

  public RestCatalogClient(String location, ObjectStore store) {
    String[] parts = location.substring(SCHEME_PREFIX.length()).split("\\?", 2);
    Map<String, String> properties = new HashMap<>();
    properties.put("rest.client.connection-timeout-ms", TIMEOUT_MILLIS);
    properties.put("rest.client.socket-timeout-ms", TIMEOUT_MILLIS);
    if (parts.length > 1) {
      properties.putAll(RESTUtil.decodeFormData(parts[1]));
    }
    properties.put(CatalogProperties.URI, parts[0]);
    properties.computeIfAbsent("token", _ -> System.getenv("ICEBERG_TOKEN"));
    properties.computeIfAbsent("credential", _ -> System.getenv("ICEBERG_CREDENTIAL"));
    this.uri = parts[0];
    this.namespace = Namespace.of(properties.getOrDefault("namespace", "default").split("\\."));
    this.catalog =
        new RESTSessionCatalog(
            config ->
                HTTPClient.builder(config)
                    .uri(config.get(CatalogProperties.URI))
                    .withHeaders(RESTUtil.configHeaders(config))
                    .build(),
            (_, _) -> new StoreFileIo(store));
    try {
      catalog.initialize("sluice", properties);
    } catch (RuntimeException failure) {
      throw ObjectStore.createIoError(uri, failure);
    }
  }

  /** Returns the current metadata file of each table, by name. */
  public Map<String, String> listMetadataLocations() {
    Map<String, String> locations = new HashMap<>();
    try {
      for (TableIdentifier table : catalog.listTables(session, namespace)) {
        try {
          HasTableOperations loaded = (HasTableOperations) catalog.loadTable(session, table);
          locations.put(table.name(), loaded.operations().current().metadataFileLocation());
        } catch (NoSuchTableException _) {
          // The table was dropped after it was listed.
        }
      }
    } catch (RuntimeException failure) {
      throw ObjectStore.createIoError(uri, failure);
    }
    return locations;
  }

  @Override
  public void close() {
    try {
      catalog.close();
    } catch (IOException failure) {
      throw ObjectStore.createIoError(uri, failure);
    }
  }
}
