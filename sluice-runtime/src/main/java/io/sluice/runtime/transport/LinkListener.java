package io.sluice.runtime.transport;

/** Observes link failures. */
@FunctionalInterface
public interface LinkListener {
  /**
   * Reports that messages to or from {@code peer} may have been lost: the connection could not be
   * opened, was closed, carried a corrupt frame, or missed its heartbeats. Must not block.
   */
  void handleLinkFailure(NodeAddress peer, String reason);
}
