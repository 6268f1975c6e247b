package io.sluice.storage.cache;

import io.sluice.columnar.Column;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TableLayout;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The column families of one worker. Thread-safe. */
final class ColumnFamilies {
  /** One generation of one dictionary, in memory or on disk. */
  record DictionaryReference(ColumnFamily family, SharedDictionary.Key key) {}

  private final CacheResources resources;
  private final Map<RecordKey.Family, ColumnFamily> families = new ConcurrentHashMap<>();

  /** Continues each stored dictionary with its latest generation. Blocks. */
  ColumnFamilies(CacheResources resources) {
    this.resources = resources;
    listDictionaries().forEach(stored -> stored.family().advanceGeneration(stored.key()));
  }

  /** Each range of keys has dictionaries of its own, and all other rows share those of scope 0. */
  ColumnFamily getFamily(TableLayout layout, Column column) {
    long scopeId = layout.findShard() instanceof Shard.KeyRange range ? range.getPlacementKey() : 0;
    return getFamily(new RecordKey.Family(scopeId, column.name(), column.type()));
  }

  /** Returns the dictionaries in memory and on disk. Blocks. */
  Set<DictionaryReference> listDictionaries() {
    Set<DictionaryReference> references = new LinkedHashSet<>();
    for (ColumnFamily family : families.values()) {
      family
          .listResidentKeys()
          .forEach(key -> references.add(new DictionaryReference(family, key)));
    }
    if (resources.diskTier() instanceof DiskTier diskTier) {
      for (RecordKey recordKey : diskTier.selectRecords(tag -> tag < 0).readAllKeys()) {
        RecordKey.Dictionary stored = recordKey.decodeDictionary();
        references.add(
            new DictionaryReference(
                getFamily(stored.family()),
                new SharedDictionary.Key(stored.segmentKey(), stored.generation())));
      }
    }
    return references;
  }

  boolean hasResidentDictionaries() {
    return families.values().stream().anyMatch(ColumnFamily::hasDictionaries);
  }

  private ColumnFamily getFamily(RecordKey.Family name) {
    return families.computeIfAbsent(name, _ -> new ColumnFamily(name, resources));
  }
}
