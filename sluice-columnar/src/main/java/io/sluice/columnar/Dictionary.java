package io.sluice.columnar;

/**
 * An immutable list of values that {@link DictionaryVector}s index, shared between batches, threads
 * and queries. NULL is an ordinary entry. Operators cache results per code for as long as they see
 * the same dictionary instance.
 */
public final class Dictionary {
  private final FlatVector values;
  private final boolean distinct;

  /**
   * Creates a dictionary over {@code values}, which nobody may modify afterwards.
   *
   * @param distinct whether different codes always have different values
   */
  public Dictionary(FlatVector values, boolean distinct) {
    this.values = values;
    this.distinct = distinct;
  }

  public FlatVector getValues() {
    return values;
  }

  public int getEntryCount() {
    return values.getRowCount();
  }

  public boolean isDistinct() {
    return distinct;
  }
}
