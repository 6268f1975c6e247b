package io.sluice.execution.reuse;

import io.sluice.columnar.Column;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.scan.BlockIndex;
import io.sluice.storage.scan.RowRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One attempt's access to its worker's {@link BlockIndex}es. A query service. Thread-safe. */
public final class BlockIndexLookup implements BlockIndex.Cache {
  /** Hashing a column costs about as much as searching it this many times. */
  private static final int MIN_REQUEST_COUNT = 8;

  /** An index is one array. */
  private static final long MAX_INDEX_BYTES = 64 << 20;

  private static final FragmentKey FRAGMENT =
      new FragmentKey(
          FragmentDefinition.BLOCK_INDEXES, -1, List.of(), FormatSettings.DEFAULT, List.of());

  record CachedIndex(BlockIndex index, int rowCount) implements CachedResult {
    @Override
    public long getSourceRowCount() {
      return rowCount;
    }

    @Override
    public long getRetainedBytes() {
      return BlockIndex.estimateBytes(rowCount);
    }

    @Override
    public boolean isRejected() {
      return false;
    }
  }

  private final StateCache cache;
  private final String tenant;

  public BlockIndexLookup(StateCache cache, String tenant) {
    this.cache = cache;
    this.tenant = tenant;
  }

  @Override
  public @Nullable BlockIndex findIndex(RowRun run, Column column) {
    Object identity = run.getIdentity();
    int rowCount = run.getSegmentRowCount();
    if (identity == null
        || BlockIndex.estimateBytes(rowCount)
            > Math.min(MAX_INDEX_BYTES, cache.getMaxStateBytes())) {
      return null;
    }
    StateKey key =
        new StateKey(
            FRAGMENT, 0, List.of(new StateKey.Rows(List.of(identity, column), 0, 0, rowCount)));
    CachedResult found =
        cache.findOrAdmitResult(
            key,
            MIN_REQUEST_COUNT,
            () -> new CachedIndex(new BlockIndex(rowCount), rowCount),
            tenant);
    return found == null ? null : ((CachedIndex) found).index();
  }
}
