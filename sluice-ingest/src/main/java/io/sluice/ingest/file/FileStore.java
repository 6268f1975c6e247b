package io.sluice.ingest.file;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Files by their absolute locations. Calls block, and are thread-safe. A write that returns
 * survives a loss of power. One that throws may have had its effect, or may still have it later.
 */
public interface FileStore {
  /** A file in a directory. */
  record FileEntry(String name, long size) {}

  /** Returns the content, or null if there is no such file. */
  byte @Nullable [] readFile(String location);

  /** Returns exactly {@code length} bytes, or null if there is no such file. */
  byte @Nullable [] readRange(String location, long position, int length);

  boolean hasFile(String location);

  /** Visits the files directly in {@code directory}, which need not exist. */
  void visitFiles(String directory, Consumer<FileEntry> visitor);

  /** Writes a file whose name no other writer uses, and no reader knows yet. */
  void writeFile(String location, byte[] content);

  /**
   * Creates a complete file atomically. Returns false if the name is taken, which an earlier
   * transmission of this same call may have caused.
   */
  boolean createFileIfAbsent(String location, byte[] content);

  /** Creates or replaces a file atomically. */
  void replaceFile(String location, byte[] content);

  /** Makes the files that other processes have created in {@code directory} durable. */
  void syncDirectory(String directory);

  /** Deletes a file if it exists. */
  void deleteFile(String location);
}
