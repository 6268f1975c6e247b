package io.sluice.storage.cache.group;

import io.sluice.storage.cache.dictionary.DictionarySets;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The tables of one worker, with one entry for each schema and shard. Thread-safe. */
public final class CachedTables {
  private final Map<Long, CachedTable> tables = new ConcurrentHashMap<>();
  private final CacheResources resources;
  private final DictionarySets dictionarySets;
  private final Ownership ownership;
  private final GroupMaintenance maintenance;

  public CachedTables(
      CacheResources resources,
      DictionarySets dictionarySets,
      Ownership ownership,
      GroupMaintenance maintenance) {
    this.resources = resources;
    this.dictionarySets = dictionarySets;
    this.ownership = ownership;
    this.maintenance = maintenance;
  }

  public CachedTable getTable(TableDefinition definition) {
    CachedTable table = tables.get(definition.getId());
    return table != null
        ? table
        : tables.computeIfAbsent(
            definition.getId(),
            _ ->
                new CachedTable(
                    definition,
                    resources,
                    column -> dictionarySets.getDictionarySet(definition.getLayout(), column),
                    this));
  }

  public Stream<CachedTable> streamTables() {
    return tables.values().stream();
  }

  /**
   * Deletes the records of {@code groupIds}, after removing the groups in use from them. Blocks.
   */
  public void deleteStoredGroups(Set<Long> groupIds) {
    groupIds.removeIf(groupId -> !resources.storedGroups().hasGroup(groupId));
    if (!groupIds.isEmpty()) {
      tables
          .values()
          .forEach(table -> table.listGroups().forEach(group -> groupIds.remove(group.getId())));
      resources.storedGroups().deleteGroups(groupIds);
    }
  }

  /**
   * Returns {@code manifest} in each shard that this worker owns or has recently scanned, and last
   * in the whole table.
   */
  public List<Manifest> listActiveShards(Manifest manifest) {
    Stream<ShardFilter> scannedShards =
        tables.values().stream()
            .filter(table ->
                table.getDefinition().selectShard(null).getId() == manifest.table().getId()
                    && !table.listUsedBuckets(false).isEmpty())
            .flatMap(table -> Stream.ofNullable(table.getDefinition().getLayout().shardFilter()));
    return Stream.concat(
            Stream.concat(ownership.listShards(manifest.table()), scannedShards)
                .distinct()
                .map(manifest::selectShard),
            Stream.of(manifest))
        .toList();
  }

  public GroupMaintenance getMaintenance() {
    return maintenance;
  }
}
