package io.sluice.storage.catalog;

import io.sluice.storage.iceberg.RestCatalogClient;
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
    IcebergTable table = new IcebergTable(context, false, client.computeCredentialScope(name));
    Supplier<TableMetadata> loader =
        client.createLoader(
            name, context.footers().getParseMemory(), context.reservation()::setMetadataBytes);
    return () -> table.refreshState(loader.get());
  }

  @Override
  public void close() {
    client.close();
  }
}
