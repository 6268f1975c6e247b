package io.sluice.runtime.stream;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.transport.NodeAddress;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * One node's end of a channel.
 *
 * @param peers the nodes at the other end, in the same order on all nodes of this end
 * @param ownIndex the position of this node in the other end's {@code peers}
 * @param omittedIndex a position in {@code peers} that has no stream, or -1
 * @param memory backs the frames that this end holds
 * @param bufferBytes returns the bytes at which a sender stops being writable, or a receiver stops
 *     granting credit, without a {@link LoanBudget.Loan}. One frame always passes, whatever its
 *     size
 * @param failureHandler called at most once, without locks, if a link fails, a stream does not
 *     verify or memory runs out
 */
public record ChannelEnd(
    ChannelId id,
    List<NodeAddress> peers,
    int ownIndex,
    int omittedIndex,
    QueryMemory memory,
    IntSupplier bufferBytes,
    Consumer<QueryException> failureHandler) {

  /**
   * Creates an end of a channel that has one sender and one receiver, which may be the same node.
   */
  public static ChannelEnd createSingle(
      ChannelId id,
      NodeAddress peer,
      QueryMemory memory,
      int bufferBytes,
      Consumer<QueryException> failureHandler) {
    return new ChannelEnd(id, List.of(peer), 0, -1, memory, () -> bufferBytes, failureHandler);
  }
}
