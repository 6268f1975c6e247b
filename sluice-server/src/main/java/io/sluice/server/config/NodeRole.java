package io.sluice.server.config;

import java.util.Locale;

/** What a node does: accept client queries, execute stages, or both. */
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

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
