package io.sluice.server.config;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The files that an option names.
 *
 * @param glob selects the files of the directory {@code path}; null if {@code path} is the file
 */
record LocalSource(String optionName, Path path, @Nullable String glob) implements ConfigSource {
  @Override
  public String getLocation() {
    return path.toString();
  }

  @Override
  public String readVersion() {
    try {
      return FileReloader.readFileVersions(listFiles());
    } catch (IOException e) {
      return e.toString();
    }
  }

  @Override
  public SortedMap<String, String> readFiles() {
    SortedMap<String, String> contents = new TreeMap<>();
    try {
      for (Path file : listFiles()) {
        // Reading a FIFO would block the thread that reloads all parts.
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        if (!attributes.isRegularFile() || attributes.size() > MAX_FILE_BYTES) {
          throw new IOException(
              "%s is not a regular file of at most byte_count=%d".formatted(file, MAX_FILE_BYTES));
        }
        contents.put(file.toString(), Files.readString(file));
      }
    } catch (IOException e) {
      throw new ConfigurationException("cannot read %s=%s".formatted(optionName, path), e);
    }
    return contents;
  }

  private List<Path> listFiles() throws IOException {
    if (glob == null) {
      return List.of(path);
    }
    try (var files = Files.newDirectoryStream(path, glob)) {
      return StreamSupport.stream(files.spliterator(), false).sorted().toList();
    } catch (DirectoryIteratorException e) {
      throw new IOException(e);
    }
  }
}
