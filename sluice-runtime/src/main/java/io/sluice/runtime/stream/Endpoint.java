package io.sluice.runtime.stream;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.NodeAddress;
import java.util.ArrayDeque;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What senders and receivers share: the set of open streams, failure, and deferred calls.
 *
 * <p>State changes under the endpoint's monitor. Messages and callbacks must keep the order of
 * those changes but run without the monitor, because delivery within a node is synchronous. They
 * are therefore queued under it, and one thread at a time runs the queue afterwards.
 */
abstract sealed class Endpoint permits FrameSender, FrameReceiver {
  final StreamService service;
  final ChannelEnd end;

  /** The peers whose streams are open. Guarded by this, like the fields that follow. */
  final BitSet openPeers;

  final MemoryAccount memory;
  final LoanBudget.Loan loan;

  /** Whether the endpoint has failed or was closed, so that it ignores messages. */
  boolean stopped;

  private final ArrayDeque<Runnable> deferredCalls = new ArrayDeque<>(0);
  private boolean runningCalls;

  Endpoint(StreamService service, ChannelEnd end) {
    this.service = service;
    this.end = end;
    this.memory = end.memory().createAccount();
    this.loan = service.getLoanBudget().new Loan(end);
    this.openPeers = new BitSet(end.peers().size());
    openPeers.set(0, end.peers().size());
    if (end.omittedIndex() >= 0) {
      openPeers.clear(end.omittedIndex());
    }
  }

  /** Applies {@code message}. The caller calls {@link #runDeferredCalls} afterwards. */
  abstract void acceptMessage(StreamMessage message);

  abstract StreamId createStreamId(int peerIndex);

  final void handleLinkFailure(NodeAddress peer, String reason) {
    synchronized (this) {
      int peerIndex = end.peers().indexOf(peer);
      if (peerIndex >= 0 && openPeers.get(peerIndex)) {
        failEndpoint(
            new QueryException(
                SqlState.CONNECTION_FAILURE, "the link to node " + peer + " failed: " + reason));
      }
    }
    runDeferredCalls();
  }

  final synchronized void failEndpoint(QueryException failure) {
    if (!stopped) {
      stopped = true;
      deferCall(() -> end.failureHandler().accept(failure));
    }
  }

  /** The caller holds the monitor. */
  final void deferCall(Runnable call) {
    deferredCalls.add(call);
  }

  /** The caller holds the monitor. */
  final void deferFlowMessage(FlowMessage.Kind kind, int peerIndex, long offset) {
    NodeAddress peer = end.peers().get(peerIndex);
    Message message = new FlowMessage(kind, createStreamId(peerIndex), offset);
    deferCall(() -> service.getTransport().send(peer, message));
  }

  /** Runs the queued calls, unless another call of this method is doing so. */
  final void runDeferredCalls() {
    for (Runnable call = takeCall(false); call != null; call = takeCall(true)) {
      try {
        call.run();
      } catch (RuntimeException | Error failure) {
        failEndpoint(QueryException.wrapFailure(failure));
      }
    }
  }

  private synchronized @Nullable Runnable takeCall(boolean isRunner) {
    if (runningCalls && !isRunner) {
      return null;
    }
    Runnable call = deferredCalls.poll();
    runningCalls = call != null;
    return call;
  }
}
