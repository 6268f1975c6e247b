package io.sluice.cluster.cache;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.FragmentCreditMessage;
import io.sluice.cluster.protocol.PeerDirectory;
import io.sluice.execution.StageCompiler;
import io.sluice.execution.reuse.Precomputer;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.transport.Transport;
import java.util.function.Supplier;

/**
 * Sends a worker's recurring fragments to the other owners of their rows, so that a failover finds
 * their states.
 */
public final class FragmentAnnouncer {
  /** A fragment with larger parameters stays on its worker. */
  private static final int MAX_FRAGMENT_BYTES = 64 << 10;

  private FragmentAnnouncer() {}

  /** Connects {@code precomputer} to those of the workers in {@code peers}. */
  public static void registerHandlers(
      NodeRuntime runtime, Precomputer precomputer, Supplier<PeerDirectory> peers) {
    Transport transport = runtime.transport();
    transport.registerHandler(
        FragmentCreditMessage.TYPE,
        (_, message) ->
            runtime
                .planningExecutor()
                .execute(() ->
                    precomputer.addRemoteCredit(
                        message.decodeFragment(), message.rowCount(), StageCompiler::compileNode)));
    precomputer.setCreditListener((fragment, rowCount) ->
        peers
            .get()
            .streamOwners(fragment.placementKey(), false)
            .filter(owner -> !owner.equals(transport.getLocalAddress()))
            .forEach(owner -> {
              var message = new FragmentCreditMessage(fragment, rowCount);
              if (message.encodedFragment().length <= MAX_FRAGMENT_BYTES) {
                transport.send(owner, PriorityLevels.LOWEST, message);
              }
            }));
  }
}
