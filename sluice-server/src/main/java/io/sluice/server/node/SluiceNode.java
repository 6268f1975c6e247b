package io.sluice.server.node;

import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.NodeOptions;

/** One running node. */
public final class SluiceNode {
  private SluiceNode() {}

  public static SluiceNode startNode(NodeOptions options) {
    if (options.threadCount == 0) {
      return new SluiceNode();
    }
    throw new ConfigurationException("this build cannot run --role=" + options.role);
  }

  public void drainAndClose() {}
}
