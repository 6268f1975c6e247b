package io.sluice.execution.spill;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.IoFuture;
import io.sluice.runtime.io.TemporaryStorage;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.Waker;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Creates the spill files of one query and enforces its limit. Thread-safe. */
public final class SpillContext {
  private final SpillSpace space;
  private final QueryMemory memory;
  private final @Nullable TaskGroup group;
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();

  SpillContext(SpillSpace space, QueryMemory memory, @Nullable TaskGroup group, long limitBytes) {
    this.space = space;
    this.memory = memory;
    this.group = group;
    this.limitBytes = limitBytes;
  }

  /**
   * Creates a file, which touches the disk only when it is first written.
   *
   * @param waker called when the file becomes writable again, or a write fails
   */
  public SpillFile createFile(Waker waker) {
    return new SpillFile(this, waker, 0);
  }

  /** Returns the bytes that the query has spilled on this node so far, before compression. */
  public long getWrittenBytes() {
    return writtenBytes.get();
  }

  MemoryAccount createAccount() {
    return memory.createAccount();
  }

  TemporaryStorage getStorage() {
    return space.getStorage();
  }

  void executeIo(Runnable operation) {
    space.getIoExecutor().execute(group, operation);
  }

  <T> IoFuture<T> submitIo(Callable<T> operation, Waker onCompletion) {
    return space.getIoExecutor().submit(group, operation, onCompletion);
  }

  void reserveSpace(long bytes, long encodedBytes) {
    if (usedBytes.get() + bytes > limitBytes) {
      throw new QueryException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "query exceeds max_query_spill_bytes=%d: used_bytes=%d, requested_bytes=%d"
              .formatted(limitBytes, usedBytes.get(), bytes));
    }
    space.reserveBytes(bytes);
    usedBytes.addAndGet(bytes);
    writtenBytes.addAndGet(encodedBytes);
  }

  void releaseSpace(long bytes) {
    usedBytes.addAndGet(-bytes);
    space.releaseBytes(bytes);
  }
}
