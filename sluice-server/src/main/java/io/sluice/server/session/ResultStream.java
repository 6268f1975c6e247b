package io.sluice.server.session;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.EventExecutor;
import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.api.QueryListener;
import io.sluice.cluster.api.QueryTimeouts;
import io.sluice.columnar.Column;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.Durations;
import io.sluice.server.net.ClientWaits;
import io.sluice.server.net.ReservedBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries one query's result from the threads that produce it to a connection's event loop.
 *
 * <p>The consumer polls. After a poll that found nothing, the next chunk, end or error submits the
 * wake-up action exactly once, so a small result costs one thread hand-off. A chunk is requested
 * for each one taken, which bounds the queue. The stream reports its end only if the chunks that it
 * handed out add up to the end marker. Each chunk stays reserved until the consumer releases its
 * bytes.
 */
public final class ResultStream implements QueryListener {
  /** Receives the outcome of each query once, on the event loop. */
  interface Observer {
    void recordOutcome(QueryHandle handle, long rowCount, @Nullable QueryException error);
  }

  /** Consecutive whole rows. Whoever takes them from the stream releases {@code bytes}. */
  public record Rows(ByteBuf bytes, int rowCount, long checksum) {}

  private final ClientMemory.Account memory;
  private final EventExecutor eventLoop;
  private final Runnable wakeUpAction;
  private final Duration readTimeout;
  private final Observer observer;

  @GuardedBy("this")
  private final ArrayDeque<Rows> chunks = new ArrayDeque<>(QueryHandle.INITIAL_DEMAND + 1);

  @GuardedBy("this")
  private @Nullable List<Column> columns;

  @GuardedBy("this")
  private @Nullable QueryException error;

  @GuardedBy("this")
  private boolean hasEnded;

  @GuardedBy("this")
  private long queuedRowCount;

  @GuardedBy("this")
  private long queuedChecksum;

  @GuardedBy("this")
  private boolean isConsumerWaiting;

  @GuardedBy("this")
  private boolean isSchemaAwaited;

  // Confined to the event loop.
  private @Nullable QueryHandle handle;
  private final ReadTimer readTimer;
  private long rowCount;
  private long checksum;
  private boolean isComplete;
  private boolean isClosed;
  private boolean isCloseDeferred;
  private long reservedBytes;
  private ByteBuf withheldBytes = Unpooled.EMPTY_BUFFER;

  ResultStream(
      EventExecutor eventLoop,
      Runnable wakeUpAction,
      Duration readTimeout,
      ClientWaits readWaits,
      ClientMemory.Account memory,
      Observer observer) {
    this.memory = memory;
    this.eventLoop = eventLoop;
    this.wakeUpAction = wakeUpAction;
    this.readTimeout = readTimeout;
    this.readTimer = new ReadTimer(eventLoop, readTimeout, readWaits, this::failUnreadQuery);
    this.observer = observer;
  }

  void setHandle(QueryHandle handle) {
    this.handle = handle;
  }

  /** Returns the query's id, or null for a result that the session computed itself. */
  public @Nullable String getQueryId() {
    return handle == null ? null : handle.getQueryId();
  }

  /** Returns the result's columns, which are known before its first chunk, or null until then. */
  public synchronized @Nullable List<Column> getColumns() {
    return columns;
  }

  /** Makes the arrival of the schema alone wake the consumer. */
  public synchronized void awaitSchema() {
    isSchemaAwaited = true;
  }

  /**
   * Returns the next non-empty chunk, or null if the result {@linkplain #isComplete is complete} or
   * the consumer must wait for its wake-up action.
   *
   * @throws QueryException if the query failed or was canceled
   */
  public @Nullable Rows pollChunk() {
    stopReadTimer();
    Rows chunk;
    QueryException failure;
    boolean isProducing;
    synchronized (this) {
      failure = error;
      chunk = chunks.poll();
      isProducing = !hasEnded;
      isConsumerWaiting = chunk == null && isProducing;
    }
    if (failure != null) {
      // The query still runs if a chunk did not fit.
      cancelQuery(failure);
      throw failure;
    }
    if (chunk != null) {
      rowCount += chunk.rowCount();
      checksum += chunk.checksum();
      if (isProducing && handle != null) {
        handle.requestChunk();
      }
    } else if (!isProducing) {
      isComplete = true;
      if (!isCloseDeferred) {
        closeStream(null);
      }
    }
    return chunk;
  }

  /** Returns a buffer for converted rows, which is reserved like the result, or throws 53200. */
  public ByteBuf allocateBuffer(int capacity) {
    return ReservedBuffer.allocateBuffer(memory, capacity);
  }

  /**
   * Reserves {@code byteCount} bytes until the stream ends, or cancels the query and throws 53200.
   */
  void reserveBytes(long byteCount) {
    if (isClosed) {
      return;
    }
    try {
      memory.addBytes(byteCount);
    } catch (QueryException e) {
      cancelQuery(e);
      throw e;
    }
    reservedBytes += byteCount;
  }

  /** Keeps the complete stream open and reserved until {@link #closeStream}, for a trailer. */
  void deferClose() {
    isCloseDeferred = true;
  }

  /** Returns whether the query's outcome is recorded, and nothing is left to cancel. */
  public boolean isClosed() {
    return isClosed;
  }

  /** Owns {@code bytes} until {@link #takeWithheldBytes}, and releases them if the query fails. */
  void withholdBytes(ByteBuf bytes) {
    withheldBytes = bytes;
  }

  ByteBuf takeWithheldBytes() {
    ByteBuf bytes = withheldBytes;
    withheldBytes = Unpooled.EMPTY_BUFFER;
    return bytes;
  }

  /** Returns whether a poll has reached the verified end of the result. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the number of rows in the chunks taken so far. */
  public long getRowCount() {
    return rowCount;
  }

  /** Returns the checksum of the chunks taken so far, as 16 hexadecimal digits. */
  public String formatChecksum() {
    return HexFormat.of().toHexDigits(checksum);
  }

  /**
   * Declares that the client takes no rows for now. The query fails unless it takes some in time,
   * or {@code progress} changes.
   */
  public void startReadTimer(LongSupplier progress) {
    if (!isClosed) {
      readTimer.startTimer(progress);
    }
  }

  /** Declares that the client has taken rows. */
  public void stopReadTimer() {
    readTimer.stopTimer();
  }

  @Override
  public long countClientProgress() {
    return readTimer.countProgress();
  }

  /** Stops the query and drops its unread rows. Later polls throw {@code reason}. */
  public void cancelQuery(QueryException reason) {
    takeWithheldBytes().release();
    if (isClosed) {
      return;
    }
    onError(reason);
    if (handle != null) {
      handle.cancelQuery(reason);
    }
    closeStream(reason);
  }

  @Override
  public void onSchema(List<Column> columns) {
    synchronized (this) {
      this.columns = columns;
      if (!isSchemaAwaited) {
        return;
      }
    }
    wakeConsumer();
  }

  @Override
  public void onChunk(ResultChunk chunk) {
    synchronized (this) {
      enqueueChunk(chunk);
    }
    wakeConsumer();
  }

  @Override
  public void onEnd(ResultChunk lastChunk, long rowCount, long checksum) {
    synchronized (this) {
      enqueueChunk(lastChunk);
      hasEnded = true;
      if (rowCount != queuedRowCount || checksum != queuedChecksum) {
        storeError(
            new QueryException(
                SqlState.DATA_CORRUPTED,
                "result has row_count=%d checksum=%016x, but its end has row_count=%d checksum=%016x"
                    .formatted(queuedRowCount, queuedChecksum, rowCount, checksum)));
      }
    }
    wakeConsumer();
  }

  @Override
  public void onError(QueryException error) {
    storeError(error);
    wakeConsumer();
  }

  @GuardedBy("this")
  private void enqueueChunk(ResultChunk chunk) {
    if (error == null && chunk.rowCount() > 0) {
      try {
        ByteBuf bytes = ReservedBuffer.wrapArray(memory, chunk.data(), chunk.length());
        chunks.add(new Rows(bytes, chunk.rowCount(), chunk.checksum()));
      } catch (QueryException e) {
        storeError(e);
      }
      queuedRowCount += chunk.rowCount();
      queuedChecksum += chunk.checksum();
    }
  }

  private synchronized void storeError(QueryException failure) {
    if (error == null) {
      error = failure;
      hasEnded = true;
      chunks.forEach(chunk -> chunk.bytes().release());
      chunks.clear();
    }
  }

  /** Wakes outside the monitor, for which the woken thread would otherwise spin. */
  private void wakeConsumer() {
    synchronized (this) {
      if (!isConsumerWaiting) {
        return;
      }
      isConsumerWaiting = false;
    }
    if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(wakeUpAction);
    }
  }

  private void failUnreadQuery() {
    cancelQuery(
        QueryTimeouts.createTimeout(
            "canceling statement because the client took no rows for client-read-timeout="
                + Durations.formatDuration(readTimeout)));
  }

  void closeStream(@Nullable QueryException failure) {
    stopReadTimer();
    if (!isClosed && handle != null) {
      observer.recordOutcome(handle, rowCount, failure);
    }
    isClosed = true;
    if (reservedBytes > 0) {
      memory.addBytes(-reservedBytes);
      reservedBytes = 0;
    }
  }
}
