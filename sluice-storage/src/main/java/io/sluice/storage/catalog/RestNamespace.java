package io.sluice.storage.catalog;

import io.sluice.storage.iceberg.ManifestListProbe;
import io.sluice.storage.iceberg.RestCatalogClient;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;

/** A namespace of an Iceberg REST catalog. */
record RestNamespace(String namePrefix, RestCatalogClient client) implements TableNamespace {
  @Override
  public Set<String> listTableNames() {
    return client.listTableNames();
  }

  @Override
  public String getTableLocation(String name) {
    return namePrefix + name;
  }

  @Override
  public Supplier<TableState> createReader(String name, TableContext context) {

    Supplier<TableMetadata> loader =
        client.createLoader(
            name, context.footers().getParseMemory(), context.reservation()::setMetadataBytes);
    // It has one entry. The files that are known under another scope would keep that one.
    Map<String, IcebergTable> tablesByScope = new HashMap<>();
    ManifestListProbe probe = new ManifestListProbe(context.footers().getStore(), context.clock());
    return () -> {
      TableMetadata metadata = loader.get();
      String scope = client.computeCredentialScope(metadata);
      probe.checkSnapshot(metadata, scope);
      tablesByScope.keySet().retainAll(Set.of(scope));
      return tablesByScope
          .computeIfAbsent(scope, _ -> new IcebergTable(context, false, scope))
          .refreshState(metadata);
    };
  }

  @Override
  public void close() {
    client.close();
  }
}
