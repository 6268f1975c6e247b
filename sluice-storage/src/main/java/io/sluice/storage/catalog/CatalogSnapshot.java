package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.columnar.VectorHasher;
import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.ShardKeys;
import io.sluice.storage.source.TableDefects;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All tables at one moment. Immutable. */
public final class CatalogSnapshot implements CatalogMetadata {
  private final Map<String, TableSnapshot> tablesByName = new HashMap<>();
  private final List<TableSnapshot> tables;
  private final Map<String, TableDefects> defectsByTable;
  private final Map<String, SkipWarning> warningsByTable;
  private final Map<String, Integer> shardKeyIndexes;
  private final Map<String, String> listingErrorsBySchema;
  private final Map<String, String> expiryErrorsBySchema;
  private final Set<String> incompleteSchemas;
  private final long schemaVersion;

  public CatalogSnapshot(List<TableSnapshot> tables) {
    this(tables, Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Set.of());
  }

  CatalogSnapshot(
      List<TableSnapshot> tables,
      Map<String, TableDefects> defectsByTable,
      Map<String, SkipWarning> warningsByTable,
      Map<String, String> declaredShardKeys,
      Map<String, String> listingErrorsBySchema,
      Map<String, String> expiryErrorsBySchema,
      Set<String> incompleteSchemas) {
    this.expiryErrorsBySchema = expiryErrorsBySchema;
    this.incompleteSchemas = incompleteSchemas;
    this.listingErrorsBySchema = listingErrorsBySchema;
    this.warningsByTable = warningsByTable;
    this.defectsByTable = defectsByTable;
    this.tables = tables.stream().sorted(Comparator.comparing(TableSnapshot::getName)).toList();
    this.shardKeyIndexes = ShardKeySelector.selectKeys(this.tables, declaredShardKeys);
    long hash = listingErrorsBySchema.size();
    for (String schema : incompleteSchemas) {
      hash += VectorHasher.hashWords(1, schema.hashCode());
    }
    for (String schema : expiryErrorsBySchema.keySet()) {
      hash += VectorHasher.hashWords(2, schema.hashCode());
    }
    for (TableSnapshot table : this.tables) {
      tablesByName.put(table.getName(), table);
      hash = VectorHasher.hashWords(hash, table.getSchemaHash());
      hash = VectorHasher.hashWords(hash, getShardKeyIndex(table.getName()));
    }
    this.schemaVersion = hash;
  }

  @Override
  public @Nullable TableSnapshot findTable(String name) {
    TableSnapshot table = tablesByName.get(name);
    if (table != null && table.getColumns().isEmpty()) {
      table.checkReadable();
    }
    return table;
  }

  @Override
  public @Nullable String findListingError(String schema) {
    return listingErrorsBySchema.get(schema);
  }

  @Override
  public @Nullable String findExpiryError(String schema) {
    return expiryErrorsBySchema.get(schema);
  }

  @Override
  public boolean lacksTables(String schema) {
    return incompleteSchemas.contains(schema);
  }

  /** Returns whether any table may be absent or unreadable only because of an outage. */
  public boolean hasOutage() {
    return !listingErrorsBySchema.isEmpty()
        || !incompleteSchemas.isEmpty()
        || tables.stream().anyMatch(TableSnapshot::mayRecover);
  }

  /**
   * Returns the splits for a scan of {@code columns} of an existing table.
   *
   * @throws QueryException if the scan may need an unreadable file or column
   */
  public List<Split> selectSplits(
      String tableName, List<Column> columns, List<ColumnConstraint> constraints) {
    return selectSplits(tableName, columns, constraints, null);
  }

  /** The same, and reads from the segment store what {@code coverage}, if any, finds there. */
  public List<Split> selectSplits(
      String tableName,
      List<Column> columns,
      List<ColumnConstraint> constraints,
      @Nullable IndexCoverage coverage) {
    List<ColumnConstraint> prunable = new ArrayList<>(constraints);
    prunable.removeIf(constraint -> constraint.getColumn().selectsPart());
    defectsByTable.getOrDefault(tableName, TableDefects.NONE).checkScan(columns, prunable);
    return coverage != null
        ? coverage.selectSplits(prunable)
        : requireNonNull(tablesByName.get(tableName), tableName).selectSplits(prunable);
  }

  /** Returns whether a scan of the table may fail with 72000 that its next refresh would serve. */
  public boolean hasUncertainFiles(String tableName) {
    return defectsByTable.getOrDefault(tableName, TableDefects.NONE).hasUncertainFiles();
  }

  /** Returns the warnings for the queries of each table, by its name. */
  public Map<String, SkipWarning> getWarnings() {
    return warningsByTable;
  }

  @Override
  public List<TableSnapshot> listTables() {
    return tables;
  }

  @Override
  public int getShardKeyIndex(String tableName) {
    return shardKeyIndexes.getOrDefault(tableName, -1);
  }

  public ShardKeys collectShardKeys() {
    Map<TableDefinition, Integer> indexes = new HashMap<>();
    shardKeyIndexes.forEach((name, index) ->
        indexes.put(requireNonNull(tablesByName.get(name)).getDefinition(), index));
    return ShardKeys.fromIndexes(indexes);
  }

  @Override
  public long getSchemaVersion() {
    return schemaVersion;
  }
}
