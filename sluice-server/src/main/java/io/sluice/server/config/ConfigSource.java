package io.sluice.server.config;

import java.util.SortedMap;

/** Text files that take effect together. Failures are {@link ConfigurationException}s. */
interface ConfigSource {
  int MAX_FILE_BYTES = 16 << 20;

  /** Returns the file, directory or prefix. */
  String getLocation();

  /** Returns a text that changes whenever the files do, or their readability. Never fails. */
  String readVersion();

  /** Returns the content of each file by its location. */
  SortedMap<String, String> readFiles();
}
