package io.sluice.storage.segment;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.DataType;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Requests the slices of a list of parts, a bounded number ahead of one reader. */
final class SliceWindow implements AutoCloseable {
  private static final int MAX_REQUEST_COUNT = 32;
  private static final long MAX_WINDOW_BYTES = 4 << 20;

  private final SliceSource source;
  private final RowGroupIndex index;
  private final Iterator<SetPart> parts;
  private final Function<SetPart, SliceRequest> requestFactory;
  private final ScopedBudget budget;
  private final Deque<PendingSlice> window = new ArrayDeque<>();
  private long windowBytes;

  /** A part and its slice, which is null if the reader has to decode the part itself. */
  record Slice(SetPart part, @Nullable Batch batch) {}

  private record PendingSlice(
      SliceRequest request, long byteCount, CompletableFuture<Optional<byte[]>> content) {}

  SliceWindow(
      SliceSource source,
      RowGroupIndex index,
      BitSet rowGroups,
      Function<SetPart, SliceRequest> requestFactory,
      MemoryBudget budget) {
    this.source = source;
    this.index = index;
    this.parts = SetPart.listParts(index, rowGroups).iterator();
    this.requestFactory = requestFactory;
    this.budget = new ScopedBudget(budget);
  }

  boolean hasNextSlice() {
    return !window.isEmpty() || parts.hasNext();
  }

  /** Returns the slice of the next part. Blocks. */
  Slice takeSlice() {
    while (parts.hasNext() && window.size() < MAX_REQUEST_COUNT && windowBytes < MAX_WINDOW_BYTES) {
      SliceRequest request = requestFactory.apply(parts.next());
      long byteCount = estimateBytes(request);
      windowBytes += byteCount;
      // A slice exists in encoded and in decoded form.
      budget.reserveAtLeast(2 * windowBytes);
      window.add(new PendingSlice(request, byteCount, source.requestSlice(request)));
    }
    PendingSlice next = window.remove();
    windowBytes -= next.byteCount();
    DataType type = index.getLayout().getType(next.request().getColumnIndex(index.getLayout()));
    List<DataType> types =
        next.request() instanceof SliceRequest.ColumnValues
            ? List.of(type)
            : List.of(type, DataType.BIGINT);
    return new Slice(
        next.request().part(),
        next.content()
            .join()
            .map(content -> BatchCodec.decodeBatch(ByteBuffer.wrap(content), types))
            .orElse(null));
  }

  @Override
  public void close() {
    budget.close();
  }

  private long estimateBytes(SliceRequest request) {
    int partRowCount = request.part().getRowCount(index);
    int rowCount =
        switch (request) {
          case SliceRequest.TenantCounts _ -> partRowCount / TenantBuckets.COUNT;
          case SliceRequest.TenantRows(_, BitSet buckets) ->
              partRowCount / TenantBuckets.COUNT * buckets.cardinality();
          case SliceRequest.ColumnValues values -> values.sourceRows().length;
        };
    return 2L * Long.BYTES * rowCount
        + index.estimateFileBytes(request.getColumnIndex(index.getLayout()), rowCount);
  }
}
