package io.sluice.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Applies the files of a {@link ConfigPart}, and stores those in force while it refuses a change.
 * Not thread-safe.
 */
final class RefusalTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefusalTracker.class);

  /** Each map has the content of each file by its location. */
  record Refusal(SortedMap<String, String> refusedFiles, SortedMap<String, String> acceptedFiles) {}

  private final Path path;
  private final BiConsumer<SortedMap<String, String>, Boolean> applyAction;
  private @Nullable SortedMap<String, String> acceptedFiles;
  private @Nullable Refusal storedRefusal;

  RefusalTracker(Path path, BiConsumer<SortedMap<String, String>, Boolean> applyAction) {
    this.path = path;
    this.applyAction = applyAction;
  }

  /**
   * Returns the record in {@code path}, if the previous process has refused {@code currentFiles}.
   */
  static @Nullable Refusal findRefusal(Path path, SortedMap<String, String> currentFiles) {
    if (!Files.exists(path)) {
      return null;
    }
    try {
      Refusal refusal = JsonMapper.shared().readValue(path, Refusal.class);
      return currentFiles.equals(refusal.refusedFiles()) ? refusal : null;
    } catch (RuntimeException failure) {
      LOGGER.warn("ignoring file={}: {}", path, ConfigurationException.describeFailure(failure));
      return null;
    }
  }

  /**
   * If the previous process has refused {@code currentFiles}, applies and returns the files that it
   * had in force. Returns null otherwise, and if those no longer apply.
   */
  @Nullable SortedMap<String, String> restoreFiles(SortedMap<String, String> currentFiles) {
    if (findRefusal(path, currentFiles) instanceof Refusal refusal) {
      try {
        applyAction.accept(refusal.acceptedFiles(), false);
        acceptedFiles = refusal.acceptedFiles();
        storedRefusal = refusal;
      } catch (RuntimeException failure) {
        LOGGER.warn("ignoring file={}: {}", path, ConfigurationException.describeFailure(failure));
      }
    }
    return acceptedFiles;
  }

  /** Applies {@code files}, or records their refusal and throws its reason. */
  void applyFiles(SortedMap<String, String> files) {
    try {
      applyAction.accept(
          files, storedRefusal != null && storedRefusal.refusedFiles().equals(files));
    } catch (RuntimeException failure) {
      if (acceptedFiles != null) {
        storeRefusal(new Refusal(files, acceptedFiles));
      }
      throw failure;
    }
    acceptedFiles = files;
    storeRefusal(null);
  }

  /** A failure is only logged, since the running node does not need the file. */
  private void storeRefusal(@Nullable Refusal refusal) {
    try {
      if (refusal == null) {
        storedRefusal = null;
        Files.deleteIfExists(path);
      } else if (!refusal.equals(storedRefusal)) {
        storedRefusal = refusal;
        DurableFiles.writeFile(
            path, JsonMapper.shared().writeValueAsString(refusal), DurableFiles.SECRET_PERMISSIONS);
      }
    } catch (IOException | JacksonException failure) {
      LOGGER.warn("cannot write file={}: {}", path, failure.toString());
    }
  }
}
