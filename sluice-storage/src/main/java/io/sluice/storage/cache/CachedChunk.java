package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.segment.DecodedChunk;
import io.sluice.storage.segment.DeleteRequest;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.segment.SourceChunk;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.ScopedBudget;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A decoded chunk, or deleted rows, that this worker keeps until the others have requested them.
 */
final class CachedChunk extends CacheItem {
  private final Consumer<CachedChunk> onEviction;

  @GuardedBy("this")
  private @Nullable DecodedChunk decoded;

  @GuardedBy("this")
  private long retainedBytes;

  @GuardedBy("this")
  private byte @Nullable [] deleteReply;

  CachedChunk(Consumer<CachedChunk> onEviction) {
    this.onEviction = onEviction;
  }

  /** Returns an extract of this pinned chunk. The first request for a column decodes it. Blocks. */
  synchronized byte[] encodeExtract(
      ExtractRequest request, FooterCache footers, LoadBudget budget) {
    SourceChunk chunk = request.chunk();
    DecodedChunk current =
        decoded != null
            ? decoded
            : new DecodedChunk(chunk, chunk.table().openParts(chunk.parts(), footers));
    // After a failure, columns that are not accounted for must not remain.
    decoded = null;
    byte[] content;
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      content = current.encodeExtract(request, scratch);
    }
    budget.reserveForItem(current.getRetainedBytes() - retainedBytes, this);
    retainedBytes = current.getRetainedBytes();
    decoded = current;
    return content;
  }

  /** Returns the reply to {@code request}, which only the first call computes. Blocks. */
  synchronized byte[] encodeDeletes(DeleteRequest request, FooterCache footers, LoadBudget budget) {
    if (deleteReply == null) {
      byte[] reply = request.computeReply(footers);
      budget.reserveForItem(reply.length, this);
      deleteReply = reply;
    }
    return deleteReply;
  }

  @Override
  long detachItem() {
    onEviction.accept(this);
    return 0;
  }
}
