package io.sluice.storage.segment;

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

  /** Takes a column, and reserves the memory that it retains. */
  void addColumn(int segmentIndex, EncodedColumn column);
}
