package io.sluice.server.config;

import io.sluice.runtime.error.QueryException;
import io.sluice.sql.catalog.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Reads the directory of {@code --views}. */
public final class ViewFiles {
  private static final String EXTENSION = ".sql";

  private ViewFiles() {}

  /**
   * Returns the views by name, or throws a {@link ConfigurationException} for the first invalid
   * one.
   */
  public static Map<String, View> readViews(Path directory) {
    Map<String, View> views = new HashMap<>();
    try (var files = Files.newDirectoryStream(directory, "[!.]*" + EXTENSION)) {
      for (Path file : files) {
        View view = readView(file);
        views.put(view.name(), view);
      }
    } catch (IOException e) {
      throw new ConfigurationException("cannot read --views=" + directory, e);
    }
    return Map.copyOf(views);
  }

  private static View readView(Path file) throws IOException {
    String fileName = file.getFileName().toString();
    String sql = Files.readString(file);
    try {
      return View.parseView(fileName.substring(0, fileName.length() - EXTENSION.length()), sql);
    } catch (QueryException e) {
      long lineNumber =
          1
              + sql.chars()
                  .limit(Math.max(0, e.getPosition() - 1))
                  .filter(character -> character == '\n')
                  .count();
      throw new ConfigurationException("%s:%d: %s".formatted(file, lineNumber, e.getMessage()));
    }
  }
}
