package io.sluice.bench.history;

import io.sluice.server.launcher.NodeDefinition;
import java.util.List;

/**
 * A fault that has ended. Times are those of {@link System#nanoTime}.
 *
 * @param nodes the node, followed by the other end of a cut link
 * @param repairNanos when the outage ended, after which a stopped node was started
 * @param endNanos when the node answered again
 */
public record FaultEvent(
    Fault kind, List<NodeDefinition> nodes, long startNanos, long repairNanos, long endNanos) {
  /**
   * Returns whether the fault was in force at some time from {@code fromNanos} to {@code toNanos}.
   */
  public boolean overlapsInterval(long fromNanos, long toNanos) {
    return startNanos <= toNanos && fromNanos <= endNanos;
  }
}
