package io.sluice.execution.operator;

import java.util.EnumSet;

/** Counts each {@link FastPath} once for its owner, which spares batches the atomic update. */
public final class UsedPaths {
  private final EnumSet<FastPath> paths = EnumSet.noneOf(FastPath.class);

  public void recordUse(FastPath path) {
    if (paths.add(path)) {
      path.recordUse();
    }
  }
}
