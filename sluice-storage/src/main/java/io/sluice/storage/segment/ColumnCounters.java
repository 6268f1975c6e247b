package io.sluice.storage.segment;

import java.util.concurrent.atomic.LongAdder;

/** The uses in this process of the paths that columns choose by their data. */
public final class ColumnCounters {
  /** Batches of compressed strings, which are decompressed only on demand. */
  public static final LongAdder DEFERRED_STRINGS = new LongAdder();

  /** Batches of a sorted column that is filtered or wide, which are decoded only on demand. */
  public static final LongAdder DEFERRED_SORTED_ROWS = new LongAdder();

  /** Filters for {@code <>} that search the dictionary for their operand. */
  public static final LongAdder EXCLUDED_ENTRY_LOOKUPS = new LongAdder();

  /** Source chunks whose slices are the runs of their tenants, so that no row is moved. */
  public static final LongAdder SORTED_CHUNKS = new LongAdder();

  private ColumnCounters() {}
}
