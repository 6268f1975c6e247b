package io.sluice.cluster.config;

import java.util.Locale;

/** The work that a node does. */
public enum NodeRole {
  COORDINATOR,
  WORKER,
  BOTH;

  public boolean isCoordinator() {
    return this != WORKER;
  }

  public boolean isWorker() {
    return this != COORDINATOR;
  }

  /** Returns the name that options and {@code system.nodes} use. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
