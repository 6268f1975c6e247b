package io.sluice.cluster.coordinator;

import io.sluice.cluster.placement.PlanVariant;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the result of one query to its client, across attempts. Confined to the query's mailbox.
 *
 * <p>Invariant: the client receives chunks only from the <em>committed</em> attempt, which is then
 * the only live one. A later attempt first verifies that it reproduces {@code deliveredTotals}.
 */
final class ResultDelivery {
  private record Commitment(
      Attempt attempt, ClientMonitor monitor, Consumer<QueryException> failureHandler) {}

  private final CoordinatorContext context;
  private final QueryExecution execution;
  private @Nullable Commitment commitment;
  private ResultTotals deliveredTotals = ResultTotals.EMPTY;
  private @Nullable PlanVariant deliveredVariant;

  ResultDelivery(CoordinatorContext context, QueryExecution execution) {
    this.context = context;
    this.execution = execution;
  }

  boolean isCommitted() {
    return commitment != null;
  }

  ResultTotals getDeliveredTotals() {
    return deliveredTotals;
  }

  /** Returns the variant that has produced the delivered rows, or null while there are none. */
  @Nullable PlanVariant getDeliveredVariant() {
    return deliveredVariant;
  }

  boolean hasDeliveredRows() {
    return deliveredVariant != null;
  }

  /** Returns whether a further attempt can continue the result. */
  boolean canResume() {
    return deliveredVariant == null || deliveredVariant.isRepeatable();
  }

  /** Commits to {@code attempt}, whose spool reports a failure to {@code failureHandler}. */
  void commitAttempt(Attempt attempt, Consumer<QueryException> failureHandler) {
    ClientMonitor monitor =
        new ClientMonitor(context.runtime().clock(), execution, attempt::reportDelivery);
    commitment = new Commitment(attempt, monitor, failureHandler);
    attempt.reportDelivery(false);
  }

  /** Ends the commitment, if there is one, because its attempt stops. */
  void releaseAttempt() {
    if (commitment != null) {
      commitment.monitor().stopMonitor();
      commitment = null;
    }
  }

  /** Lets the committed attempt run ahead of its client, so that it ends and frees its memory. */
  void startSpooling() {
    Objects.requireNonNull(commitment)
        .attempt()
        .getResult()
        .startSpooling(context.spoolSpace(), execution.getMailbox(), context.runtime().eventLoop());
    commitment.monitor().startReportingProgress();
    deliverResult();
  }

  /** Passes buffered chunks to the client while it has demand, and then the end of the result. */
  void deliverResult() {
    if (!(commitment instanceof Commitment(var attempt, var monitor, var failureHandler))) {
      return;
    }
    ResultBuffer result = attempt.getResult();
    Consumer<ResultChunk> receiver =
        chunk -> {
          deliveredTotals = deliveredTotals.addChunk(chunk);
          deliveredVariant = attempt.getPlacement().variant();
          execution.deliverChunk(chunk);
        };
    while (checkDemand(result) && result.transferChunk(receiver)) {
      // Each iteration delivers one chunk.
    }

    EndMessage.Completed completion = result.findCompletion();
    if (completion != null) {
      result.transferBytes(
          completion.lastChunk(), () -> execution.completeQuery(attempt, completion));
      return;
    }
    attempt.sendResultCredit();
    monitor.recordState(result.hasChunks() || !execution.hasFullDemand());
    result.advanceSpool(checkDemand(result), this::deliverResult, failureHandler);
  }

  /** Returns whether the client's connection may be given a further chunk of {@code result}. */
  private boolean checkDemand(ResultBuffer result) {
    if (execution.hasFullDemand()) {
      result.returnDeferredCredit();
    }
    return execution.hasDemand() && !result.isSpoolingBehindLargeChunk();
  }
}
