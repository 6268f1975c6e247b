package io.sluice.server.monitoring;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends whole lines to a file, and renames a full one to {@code FILE.1}. A line that fails is
 * dropped and leaves no part behind, and the next one repeats the failed step. Not thread-safe.
 */
final class RotatingLineFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(RotatingLineFile.class);

  private final Path path;
  private final long maxFileBytes;
  private final int archiveCount;
  private @Nullable RandomAccessFile file;
  private boolean endsInsideLine;
  private boolean hasRotationFailed;
  private long droppedLineCount;

  RotatingLineFile(Path path, long maxFileBytes, int archiveCount) throws IOException {
    this.path = path;
    this.maxFileBytes = maxFileBytes;
    this.archiveCount = archiveCount;
    openFile();
  }

  void writeLine(byte[] line) {
    try {
      if (openFile().length() >= maxFileBytes) {
        closeFile();
        rotateOrKeepFile();
      }
      appendLine(openFile(), line);
    } catch (IOException e) {
      if (droppedLineCount++ == 0) {
        LOGGER
            .atError()
            .addKeyValue("file", path)
            .addKeyValue("reason", e.getMessage())
            .log("dropping lines of the query log");
      }
      return;
    }
    if (droppedLineCount > 0) {
      LOGGER
          .atWarn()
          .addKeyValue("file", path)
          .addKeyValue("dropped_line_count", droppedLineCount)
          .log("writing the query log again");
      droppedLineCount = 0;
    }
  }

  void closeFile() {
    try (var _ = file) {
      file = null;
    } catch (IOException e) {
      LOGGER
          .atWarn()
          .addKeyValue("file", path)
          .addKeyValue("reason", e.getMessage())
          .log("cannot close the query log");
    }
  }

  private RandomAccessFile openFile() throws IOException {
    if (file == null) {
      file = new RandomAccessFile(path.toFile(), "rw");
      file.seek(Math.max(0, file.length() - 1));
      int lastByte = file.read();
      // A crash may have interrupted the last line.
      endsInsideLine = lastByte >= 0 && lastByte != '\n';
    }
    return file;
  }

  /** A file that cannot be renamed may grow to the size that is allowed for all files. */
  private void rotateOrKeepFile() throws IOException {
    try {
      rotateFiles();
      hasRotationFailed = false;
    } catch (IOException e) {
      if (!hasRotationFailed) {
        hasRotationFailed = true;
        LOGGER
            .atError()
            .addKeyValue("file", path)
            .addKeyValue("reason", e.getMessage())
            .log("cannot rotate the query log");
      }
      if (Files.size(path) >= (archiveCount + 1) * maxFileBytes) {
        throw e;
      }
    }
  }

  /** Renames only the files before the first absent one, so that a repetition deletes no more. */
  private void rotateFiles() throws IOException {
    int fileCount = 0;
    while (fileCount < archiveCount && Files.exists(getPath(fileCount))) {
      fileCount++;
    }
    for (int index = fileCount; index > 0; index--) {
      Files.move(getPath(index - 1), getPath(index), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private Path getPath(int archiveNumber) {
    return archiveNumber == 0 ? path : Path.of(path + "." + archiveNumber);
  }

  private void appendLine(RandomAccessFile target, byte[] line) throws IOException {
    long fileBytes = target.length();
    try {
      target.seek(fileBytes);
      if (endsInsideLine && fileBytes > 0) {
        target.write('\n');
      }
      target.write(line);
      endsInsideLine = false;
    } catch (IOException e) {
      target.setLength(fileBytes);
      throw e;
    }
  }
}
