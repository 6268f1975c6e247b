package io.sluice.storage.segment;

import io.sluice.storage.store.MemoryBudget;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Supplies the rows of a file group to one load. Calls block. Not thread-safe. */
public abstract sealed class RowSource permits FileRowSource, ExtractRowSource {
  /** Returns the tenant buckets whose rows the source supplies. */
  public abstract BitSet getBuckets();

  /** Passes on the tenants of at least the rows of {@code keys}, or of all rows if it is null. */
  abstract void readTenants(
      @Nullable Collection<SegmentKey> keys, TenantConsumer consumer, MemoryBudget budget);

  /** Announces that the following calls for columns concern only the rows of {@code keys}. */
  void selectKeys(Collection<SegmentKey> keys) {}

  /** Hints that a column of {@code keys} will be read first. */
  public void prefetchColumn(Collection<SegmentKey> keys, int columnIndex) {}

  /**
   * Returns a column of exactly {@code rows} if the source has it in a suitable encoding, or else
   * null. See {@link ColumnTarget} for the flags.
   */
  @Nullable EncodedColumn findEncodedColumn(
      SourceRows rows, int columnIndex, boolean requiresDictionary, boolean hasDictionaries) {
    return null;
  }

  /**
   * Stages {@code rows} of a column.
   *
   * @param hasDictionaries whether other segments of the column have them, whatever these values
   *     are
   */
  abstract StagedColumn stageColumn(
      int columnIndex, boolean hasDictionaries, RowPlacement rows, MemoryBudget budget);
}
