package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.MemoryPool;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Verifies and buffers the result of one attempt, and decides its credit. Confined to the mailbox.
 *
 * <p>The window is reserved when the first chunk arrives, so a result that fits in the end message
 * reserves nothing. Until the window has filled or the result has ended, the buffer holds its
 * chunks back, and the attempt can be replaced without the client's notice.
 */
final class ResultBuffer {
  private static final int FULL_WINDOW_CHUNKS = 8;

  private final MemoryPool pool;
  private final ArrayDeque<ResultChunk> chunks = new ArrayDeque<>(0);
  private ResultTotals totals;
  private @Nullable MemoryAccount memory;
  private int windowChunkCount;
  private long chunkBytes;
  private long takenChunkCount;
  private long grantedChunkCount = AttemptControlMessage.INITIAL_CREDIT;
  private EndMessage.@Nullable Completed completion;

  ResultBuffer(MemoryPool pool, ResultTotals deliveredPrefix) {
    this.pool = pool;
    this.totals = deliveredPrefix;
  }

  /** Adds a chunk, or throws if it is out of sequence or there is no memory for it. */
  void addChunk(long sequence, ResultChunk chunk) {
    if (sequence != totals.chunkCount()) {
      throw createStreamError("sequence=" + sequence + ", expected=" + totals.chunkCount());
    }
    if (chunk.length() > chunkBytes) {
      reserveWindow(chunk.length() + chunk.length() / 8);
    }
    totals = totals.addChunk(chunk);
    chunks.add(chunk);
  }

  /** Ends the result, or throws if the chunks do not add up to its totals. */
  void completeResult(EndMessage.Completed end) {
    ResultTotals received = totals.addChunk(end.lastChunk());
    if (!received.equals(end.totals())) {
      throw createStreamError("received=" + received + ", expected=" + end.totals());
    }
    completion = end;
  }

  /** Returns whether the buffer can hold no more back. */
  boolean mustDeliver() {
    return completion != null || chunks.size() >= windowChunkCount;
  }

  @Nullable ResultChunk pollChunk() {
    ResultChunk chunk = chunks.poll();
    if (chunk != null) {
      takenChunkCount++;
    }
    return chunk;
  }

  /** Returns the verified end of the result once all chunks before it are taken, or else null. */
  EndMessage.@Nullable Completed findCompletion() {
    return chunks.isEmpty() ? completion : null;
  }

  /** Returns the new cumulative credit if half of the window is free, and otherwise 0. */
  long takeCredit() {
    long credit = takenChunkCount + windowChunkCount;
    if (completion != null || credit - grantedChunkCount < Math.max(1, windowChunkCount / 2)) {
      return 0;
    }
    grantedChunkCount = credit;
    return credit;
  }

  void releaseMemory() {
    chunks.clear();
    if (memory != null) {
      memory.releaseAll();
    }
  }

  /** The reservation also covers the chunks that the client's connection holds. */
  private void reserveWindow(long newChunkBytes) {
    chunkBytes = newChunkBytes;
    if (memory == null) {
      memory = pool.createQueryMemory().createAccount();
      boolean isMemoryPressureLow = pool.getQueryBytes() < pool.getCapacityBytes() / 4;
      long fullBytes = chunkBytes * (FULL_WINDOW_CHUNKS + QueryHandle.INITIAL_DEMAND);
      windowChunkCount =
          isMemoryPressureLow && memory.tryReserve(fullBytes) ? FULL_WINDOW_CHUNKS : 1;
    }
    memory.resizeReservation(chunkBytes * (windowChunkCount + QueryHandle.INITIAL_DEMAND));
  }

  /** Messages are lost only with a link, so another attempt may succeed. */
  private static QueryException createStreamError(String detail) {
    return new QueryException(
        SqlState.CONNECTION_FAILURE, "the result stream does not verify: " + detail);
  }
}
