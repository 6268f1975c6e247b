package io.sluice.cluster.coordinator;

import io.netty.buffer.ByteBuf;
import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.ChunkMessage;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.execution.result.ResultChunk;
import io.sluice.execution.result.ResultEncoder;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.HeapRegions;
import io.sluice.runtime.memory.MemoryPool;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Verifies and buffers the result of one attempt, and decides its credit. Confined to the mailbox.
 *
 * <p>A window of ordinary chunks is reserved when the first one arrives, so that a result that has
 * begun does not run out of memory. Larger chunks are reserved one by one, and the next is sent
 * only when the client has begun to take the previous one. Until the window has filled or the
 * result has ended, the buffer holds its chunks back, and the attempt can be replaced without the
 * client's notice.
 *
 * <p>Once it is spooling, the oldest chunks move to a {@link ResultSpool} and return their credit.
 */
final class ResultBuffer {
  private static final int FULL_WINDOW_CHUNKS = AttemptControlMessage.MAX_WINDOW_CREDIT;

  /**
   * The chunks that a client's connection holds: those that it has demanded, and the current one.
   */
  private static final int CONNECTION_CHUNK_COUNT = QueryHandle.INITIAL_DEMAND + 1;

  private static final int MAX_ORDINARY_CHUNK_BYTES = 2 * ResultEncoder.TARGET_CHUNK_BYTES;

  /** A result of large chunks is held back up to this size, so that a retry can replace it. */
  private static final int MAX_SMALL_RESULT_BYTES = 2 << 20;

  private final MemoryPool pool;

  private final ClientMemory.Account memory;
  private final ArrayDeque<ResultChunk> chunks = new ArrayDeque<>(0);
  private ResultTotals totals;

  private @Nullable ResultSpool spool;

  /** The chunk that has been read back, which precedes those in the spool and in {@code chunks}. */
  private @Nullable ResultChunk restoredChunk;

  private int windowChunkCount;
  private long windowBytes;

  /** The bytes of the chunks that the buffer holds, the unfinished and the last one included. */
  private long heldBytes;

  private byte @Nullable [] unfinishedChunk;
  private int receivedBytes;
  private long receivedCost;
  private long takenCost;

  /** The cost of the chunks that are held back outside the window. */
  private long extensionCost;

  /**
   * The cost of the large chunk that waits in the client's connection, which is not yet returned as
   * credit.
   */
  private long deferredCost;

  private long grantedChunkCount = AttemptControlMessage.INITIAL_CREDIT;
  private EndMessage.@Nullable Completed completion;

  ResultBuffer(MemoryPool pool, ClientMemory.Account memory, ResultTotals deliveredPrefix) {

    this.pool = pool;
    this.memory = memory;
    this.totals = deliveredPrefix;
  }

  /**
   * Adds a part of a chunk, and returns whether the chunk is complete. Throws if the part is out of
   * sequence or there is no memory for the chunk.
   */
  boolean addPart(ChunkMessage part) {
    if (part.sequence() != totals.chunkCount() || part.offset() != receivedBytes) {
      throw createStreamError(
          "sequence=%d offset=%d, expected sequence=%d offset=%d"
              .formatted(part.sequence(), part.offset(), totals.chunkCount(), receivedBytes));
    }
    ByteBuf content = part.content();
    byte[] data = unfinishedChunk;
    if (data == null) {
      if (windowChunkCount == 0) {
        reserveWindow(part.chunkBytes() + part.chunkBytes() / 8);
      }
      boolean isWhole = content.readableBytes() == part.chunkBytes();
      reserveBytes(HeapRegions.measureArray(isWhole ? content.array().length : part.chunkBytes()));
      data = isWhole ? content.array() : new byte[part.chunkBytes()];
    }
    if (data != content.array()) {
      content.getBytes(0, data, receivedBytes, content.readableBytes());
    }
    receivedBytes += content.readableBytes();
    if (receivedBytes < part.chunkBytes()) {
      unfinishedChunk = data;
      return false;
    }
    unfinishedChunk = null;
    receivedBytes = 0;
    chunks.add(new ResultChunk(data, part.chunkBytes(), part.rowCount(), part.checksum()));
    totals = totals.addChunk(chunks.getLast());
    receivedCost += AttemptControlMessage.computeCost(part.chunkBytes());
    return true;
  }

  /** Ends the result, or throws if the chunks do not add up to its totals. */
  void completeResult(EndMessage.Completed end) {
    ResultTotals received = totals.addChunk(end.lastChunk());
    if (!received.equals(end.totals())) {
      throw createStreamError("received=" + received + ", expected=" + end.totals());
    }
    reserveBytes(end.lastChunk().measureHeapBytes());
    completion = end;
  }

  /**
   * Returns whether the buffer can hold further chunks back, before any is taken. It extends its
   * window for the large chunks of a small result.
   */
  boolean tryHoldBack() {
    if (completion != null
        || chunks.size() >= windowChunkCount
        || heldBytes > MAX_SMALL_RESULT_BYTES) {
      return false;
    } else if (receivedCost - extensionCost < windowChunkCount) {
      return true;
    } else if (memory.hasSpareBytes(MAX_SMALL_RESULT_BYTES)) {
      extensionCost = receivedCost;
      return true;
    }
    return false;
  }

  /** Lets {@link #advanceSpool} move chunks to {@code space} from now on. */
  void startSpooling(SpoolSpace space, Mailbox mailbox, Timer timer) {
    if (spool == null) {
      spool = new ResultSpool(space, mailbox, timer);
    }
  }

  /**
   * Reads the next spooled chunk if the client {@code hasDemand}, and otherwise spools a chunk of
   * an incomplete result. Runs {@code progressAction} or {@code failureHandler} when that has
   * ended.
   */
  void advanceSpool(
      boolean hasDemand, Runnable progressAction, Consumer<QueryException> failureHandler) {
    if (spool == null) {
      return;
    }
    if (hasDemand && spool.getReadableLength() >= 0) {
      reserveBytes(HeapRegions.measureArray(spool.getReadableLength()));
      spool.startRead(
          chunk -> {
            restoredChunk = chunk;
            progressAction.run();
          },
          failureHandler);
    } else if (completion == null && chunks.peek() instanceof ResultChunk chunk) {
      spool.startWrite(
          chunk,
          isWritten -> {
            if (isWritten) {
              chunks.remove();
              takenCost += AttemptControlMessage.computeCost(chunk.length());
              reserveBytes(-chunk.measureHeapBytes());
            }
            progressAction.run();
          });
    }
  }

  /** Returns whether the buffer or its spool has a chunk that the client has not taken. */
  boolean hasChunks() {
    return !chunks.isEmpty() || restoredChunk != null || (spool != null && !spool.isEmpty());
  }

  /**
   * Passes the next chunk and its reservation to {@code receiver}; returns whether there was one.
   */
  boolean transferChunk(Consumer<ResultChunk> receiver) {
    if (restoredChunk instanceof ResultChunk restored) {
      restoredChunk = null;
      deferCredit(restored);
      transferBytes(restored, () -> receiver.accept(restored));
      return true;
    }
    ResultChunk chunk = spool == null || spool.isEmpty() ? chunks.poll() : null;
    if (chunk != null) {
      takenCost += AttemptControlMessage.computeCost(chunk.length());
      deferCredit(chunk);
      transferBytes(chunk, () -> receiver.accept(chunk));
    }
    return chunk != null;
  }

  /** Passes the reservation of {@code chunk} to {@code receiver}. */
  void transferBytes(ResultChunk chunk, Runnable receiver) {
    heldBytes -= chunk.measureHeapBytes();

    memory.transferBytes(chunk.measureHeapBytes(), receiver);
  }

  /** Returns the verified end of the result once all chunks before it are taken, or else null. */
  EndMessage.@Nullable Completed findCompletion() {
    return hasChunks() ? null : completion;
  }

  /** Notes that the client's connection has begun to send every chunk that it was given. */
  void returnDeferredCredit() {
    deferredCost = 0;
  }

  /**
   * Returns whether further chunks belong in the spool because a large one waits in the connection.
   * Without a spool, they get no credit.
   */
  boolean isSpoolingBehindLargeChunk() {
    return spool != null && deferredCost > 0;
  }

  /** Returns the new cumulative credit if half of the window is free, and otherwise 0. */
  long takeCredit() {
    long credit =
        Math.max(takenCost - (spool == null ? deferredCost : 0), extensionCost) + windowChunkCount;
    if (completion != null || credit - grantedChunkCount < Math.max(1, windowChunkCount / 2)) {
      return 0;
    }
    grantedChunkCount = credit;
    return credit;
  }

  void releaseMemory() {
    chunks.clear();
    unfinishedChunk = null;
    completion = null;
    restoredChunk = null;
    if (spool != null) {
      spool.closeSpool();
      spool = null;
    }
    if (heldBytes + windowBytes > 0) {
      memory.addBytes(-heldBytes);
      memory.addMinimumBytes(-windowBytes);
      heldBytes = 0;
      windowBytes = 0;
    }
  }

  private void deferCredit(ResultChunk chunk) {
    int cost = AttemptControlMessage.computeCost(chunk.length());
    deferredCost += cost > 1 ? cost : 0;
  }

  private void reserveBytes(long byteCount) {
    memory.addBytes(byteCount);
    heldBytes += byteCount;
  }

  private void reserveWindow(long chunkBytes) {
    long fullBytes = chunkBytes * (FULL_WINDOW_CHUNKS + CONNECTION_CHUNK_COUNT);
    boolean isMemoryPressureLow =
        pool.getQueryBytes() < pool.getCapacityBytes() / 4 && memory.hasSpareBytes(fullBytes);
    windowChunkCount = isMemoryPressureLow ? FULL_WINDOW_CHUNKS : 1;
    long byteCount =
        Math.min(chunkBytes, MAX_ORDINARY_CHUNK_BYTES)
            * (windowChunkCount + CONNECTION_CHUNK_COUNT);
    memory.addMinimumBytes(byteCount);
    windowBytes = byteCount;
  }

  /** Messages are lost only with a link, so another attempt may succeed. */
  private static QueryException createStreamError(String detail) {
    return new QueryException(
        SqlState.CONNECTION_FAILURE, "the result stream does not verify: " + detail);
  }
}
