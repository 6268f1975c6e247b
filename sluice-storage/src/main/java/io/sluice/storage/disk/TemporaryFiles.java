package io.sluice.storage.disk;

/** Files beside the log that share its capacity, and give way to it. */
public interface TemporaryFiles {
  long getUsedBytes();

  /** Deletes files until at most {@code maxBytes} remain, apart from those that are in use. */
  void shrinkFiles(long maxBytes);
}
