package io.sluice.storage.segment;

import org.jspecify.annotations.Nullable;

/**
 * Receives one column of each segment of a load, and says how to encode it. Different segments may
 * be passed concurrently.
 */
public interface ColumnTarget {
  /** Returns whether other segments of the column have dictionaries. */
  boolean hasDictionaries();

  /** Returns whether a segment's column gets a dictionary even if its values do not repeat. */
  boolean requiresDictionary(int segmentIndex);

  /** Returns whether a segment's column may keep its codes of {@code domain}. */
  boolean acceptsDomain(int segmentIndex, DictionaryDomain domain);

  /**
   * Adds the values of {@code column} to an accepted {@code domain}, and returns the column with
   * its codes. Returns null if the domain does not take them.
   */
  @Nullable EncodedColumn adoptValues(
      int segmentIndex, EncodedColumn column, int rowCount, DictionaryDomain domain);

  /** Takes a column, and reserves the memory that it retains. */
  void addColumn(int segmentIndex, EncodedColumn column);
}
