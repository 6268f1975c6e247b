package io.sluice.storage.cache.load;

/** Why a load runs, which decides whether it may evict. */
public enum LoadCause {
  /** A selective scan or a merge needs the segments. */
  DEMAND,
  /** The files are new, so all workers load them at the same time. */
  ARRIVAL,
  /** The segments are loaded for the disk tier. */
  OVERFLOW,
  /** The segments may be of use, and take only free memory. */
  SPECULATION,

  /** The same, and no query waits for them. */
  PRELOAD,

  /** Another worker copies the segments. The load is refused unless the disk tier has them. */
  EXPORT;

  boolean mayEvict() {
    return this != SPECULATION && this != PRELOAD;
  }

  /** Returns whether the segments are needed only until they have been written or sent. */
  boolean isTransient() {
    return this == OVERFLOW || this == EXPORT;
  }

  boolean isBackground() {
    return this == OVERFLOW || this == PRELOAD;
  }
}
