package io.sluice.columnar;

import org.jspecify.annotations.Nullable;

/**
 * An immutable list of values that {@link DictionaryVector}s index, shared between batches, threads
 * and queries. NULL is an ordinary entry. Operators cache results per code for as long as they see
 * the same dictionary instance.
 */
public final class Dictionary {
  public static final long NO_DOMAIN = 0;

  /** The cache that has reserved the memory of a dictionary. */
  @FunctionalInterface
  public interface Owner {
    Owner NONE = _ -> null;

    /**
     * Keeps the memory reserved until the returned action runs. Returns null if it no longer is.
     */
    @Nullable Runnable tryPin(Dictionary dictionary);
  }

  private final FlatVector values;
  private final Owner owner;
  private final long domainId;
  private final boolean distinct;
  private final @Nullable GrowingDictionary source;
  private final long @Nullable [] hashes;

  /** Negative until it is computed. Threads that race write the same value. */
  private int maxStringBytes = -1;

  /**
   * Creates a dictionary over {@code values}, which nobody may modify afterwards.
   *
   * @param distinct whether different codes always have different values
   */
  public Dictionary(FlatVector values, boolean distinct) {
    this(values, distinct, NO_DOMAIN);
  }

  /**
   * Creates a version of a growing list. In all versions with {@code domainId}, a code has one
   * value.
   */
  public Dictionary(FlatVector values, boolean distinct, long domainId) {
    this(values, distinct, domainId, Owner.NONE);
  }

  /** Creates such a version in the memory of {@code owner}. */
  public Dictionary(FlatVector values, boolean distinct, long domainId, Owner owner) {
    this.owner = owner;
    this.domainId = domainId;
    this.values = values;
    this.distinct = distinct;
    this.source = null;
    this.hashes = null;
  }

  /** Creates a version of {@code source}, with the hash of each entry. */
  Dictionary(BytesVector values, GrowingDictionary source, long[] hashes, int maxStringBytes) {
    this.owner = Owner.NONE;
    this.domainId = NO_DOMAIN;
    this.values = values;
    this.distinct = true;
    this.source = source;
    this.hashes = hashes;
    this.maxStringBytes = maxStringBytes;
  }

  /**
   * Returns whether this is a version of a {@link GrowingDictionary}. The memory of all versions is
   * reserved until their attempt ends.
   */
  public boolean isGrowing() {
    return source != null;
  }

  /**
   * Returns whether a code has the same value in both dictionaries. An operator that mixes their
   * codes decodes them with {@link #getLatestVersion}, and sizes nothing by one entry count.
   */
  public boolean sharesCodes(@Nullable Dictionary other) {
    return other == this || (source != null && other != null && other.source == source);
  }

  /** Returns a dictionary with every code that those that share its codes have had so far. */
  public Dictionary getLatestVersion() {
    return source == null ? this : source.getLatestVersion();
  }

  /** Returns the {@link VectorHasher#hashRow} of each entry, if they are known. */
  long @Nullable [] findHashes() {
    return hashes;
  }

  public FlatVector getValues() {
    return values;
  }

  public int getEntryCount() {
    return values.getRowCount();
  }

  /** Returns the length of the longest entry, or 0 if the entries have a fixed width. */
  public int getMaxStringBytes() {
    int maxLength = maxStringBytes;
    if (maxLength < 0) {
      maxLength = 0;
      if (values instanceof BytesVector strings) {
        int[] offsets = strings.getOffsets();
        for (int code = 0, count = strings.getRowCount(); code < count; code++) {
          maxLength = Math.max(maxLength, offsets[code + 1] - offsets[code]);
        }
      }
      maxStringBytes = maxLength;
    }
    return maxLength;
  }

  /** See {@link Owner#tryPin}. */
  public @Nullable Runnable tryPin() {
    return owner.tryPin(this);
  }

  public long getDomainId() {
    return domainId;
  }

  public boolean isDistinct() {
    return distinct;
  }
}
