package io.sluice.storage.cache.dictionary;

import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.TableDefinition;

/** Cached rows of one segment key, whose columns may have the codes of shared dictionaries. */
public interface DictionaryHolder {
  SegmentKey getKey();

  int getRowCount();

  TableDefinition getTableDefinition();

  /** Returns whether the columns keep private dictionaries. */
  boolean isSelfContained();

  /**
   * Returns whether more rows of the key follow soon, so that a dictionary keeps its hash index.
   */
  boolean expectsMoreRows();

  /** Takes over one pin of {@code dictionary} until the rows are evicted, and returns it. */
  SharedDictionary attachDictionary(SharedDictionary dictionary);
}
