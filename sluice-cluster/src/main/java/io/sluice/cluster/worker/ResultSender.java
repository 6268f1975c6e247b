package io.sluice.cluster.worker;

import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.AttemptDefinition;
import io.sluice.cluster.protocol.ChunkMessage;
import io.sluice.cluster.protocol.CompiledPlan;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.execution.result.ResultChunk;
import io.sluice.execution.result.ResultEncoder;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.Waker;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends the chunks of one attempt's result to its coordinator, under cumulative credit. The final
 * stage's instance is the only caller, except of {@link #grantCredit} and {@link #getCompletion}.
 *
 * <p>An attempt that resumes a result computes the delivered chunks again and drops them. It
 * continues only if their row count and checksum equal those that the client has received.
 */
final class ResultSender {
  private final CoordinatorSession session;
  private final AttemptDefinition attempt;
  private final ResultDefinition result;
  private final TaskGroup taskGroup;
  private final AtomicLong queuedBytes = new AtomicLong();
  private ResultTotals totals = ResultTotals.EMPTY;
  private volatile long chunkCredit = AttemptControlMessage.INITIAL_CREDIT;
  private volatile @Nullable Waker creditWaker;
  private volatile EndMessage.@Nullable Completed completion;

  ResultSender(
      CoordinatorSession session,
      AttemptDefinition attempt,
      ResultDefinition result,
      TaskGroup taskGroup) {
    this.session = session;
    this.attempt = attempt;
    this.result = result;
    this.taskGroup = taskGroup;
  }

  ResultEncoder createEncoder() {
    CompiledPlan plan = Objects.requireNonNull(attempt.plan().findCompiledPlan());
    return new ResultEncoder(plan.resultTypes(), result.format(), attempt.formatSettings());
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
    return totals.chunkCount() - result.deliveredPrefix().chunkCount() < chunkCredit;
  }

  void sendChunk(ResultChunk chunk) {
    long sequence = totals.chunkCount();
    totals = totals.addChunk(chunk);
    if (sequence >= result.deliveredPrefix().chunkCount()) {
      queuedBytes.addAndGet(chunk.length());
      session.sendMessage(
          taskGroup.getPriority(),
          new ChunkMessage(
              attempt.attemptId(), sequence, chunk, () -> queuedBytes.addAndGet(-chunk.length())));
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
    completion = new EndMessage.Completed(lastChunk, totals.addChunk(lastChunk));
  }

  /** Returns the end of the result, or null if the final stage has not reached it. */
  EndMessage.@Nullable Completed getCompletion() {
    return completion;
  }

  /** Returns the bytes of the chunks that the transport still holds. */
  long getQueuedBytes() {
    return queuedBytes.get();
  }

  private QueryException createResumeError() {
    return new QueryException(
        SqlState.SERIALIZATION_FAILURE,
        "a worker failed after row_count=%d rows were delivered, and the retry returned other rows"
            .formatted(result.deliveredPrefix().rowCount()));
  }
}
