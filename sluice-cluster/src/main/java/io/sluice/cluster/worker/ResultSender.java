package io.sluice.cluster.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.AttemptDefinition;
import io.sluice.cluster.protocol.ChunkMessage;
import io.sluice.cluster.protocol.CompiledPlan;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.execution.result.ChunkEncoder;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.Waker;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends the chunks of one attempt's result to its coordinator, under cumulative credit. The final
 * stage's instance is the only caller, except of {@link #grantCredit}, {@link #getCompletion} and
 * {@link #releaseLastChunk}.
 *
 * <p>An attempt that resumes a result computes the delivered chunks again and drops them. It
 * continues only if their row count and checksum equal those that the client has received.
 */
final class ResultSender {
  private final CoordinatorSession session;
  private final AttemptDefinition attempt;
  private final ResultDefinition result;
  private final TaskGroup taskGroup;

  /**
   * Holds the chunks until the transport has written them, which may be after the attempt's end.
   */
  @GuardedBy("this")
  private final MemoryAccount queueMemory;

  private ResultTotals totals = ResultTotals.EMPTY;
  private long usedCredit;
  private volatile long chunkCredit = AttemptControlMessage.INITIAL_CREDIT;
  private volatile @Nullable Waker creditWaker;
  private volatile EndMessage.@Nullable Completed completion;

  ResultSender(
      CoordinatorSession session,
      AttemptDefinition attempt,
      ResultDefinition result,
      TaskGroup taskGroup,
      MemoryAccount queueMemory) {

    this.queueMemory = queueMemory;
    this.session = session;
    this.attempt = attempt;
    this.result = result;
    this.taskGroup = taskGroup;
  }

  ChunkEncoder createEncoder() {
    CompiledPlan plan = Objects.requireNonNull(attempt.plan().findCompiledPlan());
    return ChunkEncoder.create(plan.resultTypes(), result.format(), attempt.formatSettings());
  }

  void grantCredit(long newChunkCredit) {
    chunkCredit = newChunkCredit;
    Waker waker = creditWaker;
    if (waker != null) {
      waker.wake();
    }
  }

  /** Returns whether {@link #sendChunk} may be called; if not, wakes {@code waker} at a grant. */
  boolean hasCredit(Waker waker) {
    creditWaker = waker;
    return usedCredit < chunkCredit;
  }

  void sendChunk(ResultChunk chunk) {
    long sequence = totals.chunkCount();

    totals = totals.addChunk(chunk);
    if (sequence >= result.deliveredPrefix().chunkCount()) {
      reserveChunk(chunk);
      usedCredit += AttemptControlMessage.computeCost(chunk.length());
      for (ChunkMessage message :
          ChunkMessage.divideChunk(
              attempt.attemptId(), sequence, chunk, () -> releaseChunk(chunk))) {
        session.sendMessage(taskGroup.getPriority(), message);
      }
    } else if (totals.chunkCount() == result.deliveredPrefix().chunkCount()
        && !totals.equals(result.deliveredPrefix())) {
      throw createResumeError();
    }
  }

  /** Ends the result. Its last chunk needs no credit, and travels in the attempt's end message. */
  void completeResult(ResultChunk lastChunk) {
    if (totals.chunkCount() < result.deliveredPrefix().chunkCount()) {
      throw createResumeError();
    }
    reserveChunk(lastChunk);
    completion = new EndMessage.Completed(lastChunk, totals.addChunk(lastChunk));
  }

  /** Returns the end of the result, or null if the final stage has not reached it. */
  EndMessage.@Nullable Completed getCompletion() {
    return completion;
  }

  /** Releases the result's last chunk, if it has one, once the end message has left. */
  void releaseLastChunk() {
    if (completion instanceof EndMessage.Completed end) {
      releaseChunk(end.lastChunk());
    }
  }

  private synchronized void reserveChunk(ResultChunk chunk) {
    queueMemory.reserve(chunk.measureHeapBytes());
  }

  private synchronized void releaseChunk(ResultChunk chunk) {
    queueMemory.release(chunk.measureHeapBytes());
  }

  private QueryException createResumeError() {
    return new QueryException(
        SqlState.SERIALIZATION_FAILURE,
        "an attempt was lost after row_count=%d rows were delivered, and the retry returned other rows"
            .formatted(result.deliveredPrefix().rowCount()));
  }
}
