package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * The memory of all filters of one reader. They run one at a time, so they share their buffers, and
 * neither the number of filters nor the length of a value adds bytes that are not reserved.
 */
public final class FilterWorkspace {
  private final LongConsumer reserver;
  private final Map<Layout, ColumnBuffer> buffers = new EnumMap<>(Layout.class);
  private long[] keys = {};
  private long stateBytes;
  private long maxStateBytes;

  /** {@code reserver} receives each growth in bytes before it is allocated, and may throw. */
  public FilterWorkspace(LongConsumer reserver) {
    this.reserver = reserver;
  }

  /** Declares that the current filters have been discarded, with their state and their columns. */
  public void releaseFilters() {
    stateBytes = 0;
    buffers.values().forEach(ColumnBuffer::releaseColumn);
  }

  /** Reserves {@code byteCount} bytes that a filter keeps until {@link #releaseFilters}. */
  void reserveState(long byteCount) {
    stateBytes += byteCount;
    if (stateBytes > maxStateBytes) {
      reserver.accept(stateBytes - maxStateBytes);
      maxStateBytes = stateBytes;
    }
  }

  /** Returns the buffer for values of {@code layout}, which the next filter overwrites. */
  ColumnBuffer getBuffer(Layout layout) {
    ColumnBuffer buffer = buffers.get(layout);
    if (buffer == null) {
      FlatVector vector = layout.createVector();
      if (vector instanceof BytesVector strings) {
        strings.setGrowthListener((_, addedBytes) -> reserver.accept(addedBytes));
      }
      buffer = new ColumnBuffer(vector, new DictionaryVersions());
      buffers.put(layout, buffer);
    }
    return buffer;
  }

  /** Returns an array for the keys of {@code rowCount} rows of a block. */
  long[] getKeys(int rowCount) {
    if (keys.length < rowCount) {
      keys = new long[rowCount];
    }
    return keys;
  }
}
