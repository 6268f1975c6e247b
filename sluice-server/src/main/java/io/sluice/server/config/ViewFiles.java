package io.sluice.server.config;

import io.sluice.runtime.error.QueryException;
import io.sluice.sql.catalog.View;
import java.util.Map;
import java.util.stream.Collectors;

/** Parses the files that define views. */
public final class ViewFiles {
  private static final String EXTENSION = ".sql";
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private ViewFiles() {}

  /**
   * Returns the views by name, or throws a {@link ConfigurationException} for the first invalid
   * one.
   *
   * @param files the content of each file by its location
   */
  public static Map<String, View> parseViews(Map<String, String> files) {
    return files.entrySet().stream()
        .map(file -> parseView(file.getKey(), file.getValue()))
        .collect(Collectors.toUnmodifiableMap(View::name, view -> view));
  }

  private static View parseView(String file, String content) {
    String sql = content.startsWith(BYTE_ORDER_MARK) ? content.substring(1) : content;
    String fileName = file.substring(file.lastIndexOf('/') + 1);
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
