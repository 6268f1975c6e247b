package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.segment.PartColumn;
import io.sluice.storage.segment.SetPart;
import io.sluice.storage.source.SourceData;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A decoded column that this worker keeps until the other workers have taken their slices. */
final class CachedPart extends CacheItem {
  record Key(long setId, SetPart part, int columnIndex) {}

  private final Key key;
  private final Consumer<CachedPart> onEviction;

  @GuardedBy("this")
  private @Nullable PartColumn column;

  CachedPart(Key key, Consumer<CachedPart> onEviction) {
    this.key = key;
    this.onEviction = onEviction;
  }

  /** Returns the column of this pinned item, which the first caller decodes. Blocks. */
  synchronized PartColumn loadColumn(SourceData data, EvictionQueue queue, LoadBudget budget) {
    if (column == null) {
      try {
        column = new PartColumn(data, key.part(), key.columnIndex(), budget);
      } catch (RuntimeException failure) {
        removeFromOwner();
        throw failure;
      }
      budget.transferBytes(column.getRetainedBytes(), this);
      queue.addTransientItem(this, column.getRetainedBytes());
    }
    return column;
  }

  @Override
  boolean isObsolete(LongPredicate setIds) {
    return setIds.test(key.setId());
  }

  @Override
  void removeFromOwner() {
    onEviction.accept(this);
  }
}
