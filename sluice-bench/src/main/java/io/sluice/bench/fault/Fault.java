package io.sluice.bench.fault;

/** What happens to one worker. Each fault ends with the worker running again. */
public enum Fault {
  /** SIGKILL, then a start. */
  KILL,
  /** SIGSTOP, then SIGCONT. */
  PAUSE,
  /** SIGTERM, which drains the worker, then a start. */
  RESTART,
  /** SIGKILL, then a start with an empty disk cache. */
  WIPE,
  /** SIGKILL, then a start with one changed byte in each file of the disk cache. */
  DAMAGE
}
