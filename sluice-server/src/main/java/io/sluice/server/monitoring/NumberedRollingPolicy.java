package io.sluice.server.monitoring;

import ch.qos.logback.core.rolling.RollingPolicyBase;
import ch.qos.logback.core.rolling.RolloverFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Renames a full log to {@code FILE.1}, and each older one to the next number. Logback's own policy
 * takes a pattern, in which a path's {@code %} cannot be escaped.
 */
final class NumberedRollingPolicy extends RollingPolicyBase {
  private final Path file;
  private final int archiveCount;

  NumberedRollingPolicy(Path file, int archiveCount) {
    this.file = file;
    this.archiveCount = archiveCount;
  }

  @Override
  public String getActiveFileName() {
    return file.toString();
  }

  @Override
  public void rollover() {
    try {
      for (int index = archiveCount; index > 0; index--) {
        Path source = index == 1 ? file : Path.of(file + "." + (index - 1));
        if (Files.exists(source)) {
          Files.move(source, Path.of(file + "." + index), StandardCopyOption.ATOMIC_MOVE);
        }
      }
    } catch (IOException e) {
      throw new RolloverFailure("cannot rotate " + file, e);
    }
  }
}
