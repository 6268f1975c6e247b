package io.sluice.runtime.memory;

/** The order in which queries get memory. The last ones lose it first. */
public enum MemoryPriority {
  /** Expected to end within a second, which its CPU time and its age have not disproved. */
  LIGHT,
  // The other running attempts, by their cost class.
  SHORT,
  MEDIUM,
  LONG,
  UNBOUNDED,
  /** A service of the node. Its memory is never revoked, and it revokes none. */
  SERVICE,
  /** Its client reads more slowly than it produces rows. */
  CLIENT_BLOCKED;

  boolean isHigherThan(MemoryPriority other) {
    return compareTo(other) < 0;
  }

  /** Returns whether this is the priority of an attempt that its client waits for. */
  boolean isRunning() {
    return isHigherThan(SERVICE);
  }
}
