package io.sluice.storage.cache.dictionary;

import io.sluice.columnar.Column;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TableLayout;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The dictionary sets of one worker. Thread-safe. */
public final class DictionarySets {
  /** One generation of one dictionary, in memory or on disk. */
  public record DictionaryReference(DictionarySet dictionarySet, SharedDictionary.Key key) {}

  private final CacheResources resources;
  private final Map<RecordKey.ColumnSignature, DictionarySet> dictionarySets =
      new ConcurrentHashMap<>();

  /** Continues each stored dictionary with its latest generation. Blocks. */
  public DictionarySets(CacheResources resources) {
    this.resources = resources;
    listDictionaries().forEach(stored -> stored.dictionarySet().advanceGeneration(stored.key()));
  }

  /** Each range of keys has dictionaries of its own, and all other rows share those of scope 0. */
  public DictionarySet getDictionarySet(TableLayout layout, Column column) {
    long scopeId = layout.findShard() instanceof Shard.KeyRange range ? range.getPlacementKey() : 0;
    return getDictionarySet(new RecordKey.ColumnSignature(scopeId, column.name(), column.type()));
  }

  /** Returns the dictionaries in memory and on disk. Blocks. */
  public Set<DictionaryReference> listDictionaries() {
    Set<DictionaryReference> references = new LinkedHashSet<>();
    for (DictionarySet dictionarySet : dictionarySets.values()) {
      dictionarySet
          .listResidentKeys()
          .forEach(key -> references.add(new DictionaryReference(dictionarySet, key)));
    }
    if (resources.diskTier() instanceof DiskTier diskTier) {
      for (RecordKey recordKey : diskTier.selectRecords(tag -> tag < 0).readAllKeys()) {
        RecordKey.Dictionary stored = recordKey.decodeDictionary();
        references.add(
            new DictionaryReference(
                getDictionarySet(stored.signature()),
                new SharedDictionary.Key(stored.segmentKey(), stored.generation())));
      }
    }
    return references;
  }

  public boolean hasResidentDictionaries() {
    return dictionarySets.values().stream().anyMatch(DictionarySet::hasDictionaries);
  }

  private DictionarySet getDictionarySet(RecordKey.ColumnSignature name) {
    return dictionarySets.computeIfAbsent(name, _ -> new DictionarySet(name, resources));
  }
}
