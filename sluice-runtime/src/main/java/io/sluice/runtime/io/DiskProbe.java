package io.sluice.runtime.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests whether a node's own disk answers, by writing a temporary file. Operations on a frozen or
 * detached volume never return and cannot be interrupted. One thread calls {@link #countTick}.
 */
public final class DiskProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskProbe.class);

  private final TemporaryStorage storage;
  private final Executor executor;
  private volatile boolean isWriting;
  private int tickCount;

  /** Creates a probe whose {@code executor} runs nothing else, so that only the disk delays it. */
  public DiskProbe(TemporaryStorage storage, Executor executor) {
    this.storage = storage;
    this.executor = executor;
  }

  /**
   * Returns for how many ticks the current write has not returned. Starts a write if there is none
   * and {@code needsWrite} is set.
   */
  public int countTick(boolean needsWrite) {
    tickCount = isWriting ? tickCount + 1 : 0;
    if (tickCount == 0 && needsWrite) {
      isWriting = true;
      executor.execute(this::writeFile);
    }
    return tickCount;
  }

  private void writeFile() {
    try {
      TemporaryStorage.TemporaryFile file = storage.createFile();
      try {
        file.writeBytes(0, ByteBuffer.allocate(1));
      } finally {
        file.close();
      }
    } catch (IOException failure) {
      LOGGER.debug("The disk answers with an error, which its users report", failure);
    } finally {
      isWriting = false;
    }
  }
}
