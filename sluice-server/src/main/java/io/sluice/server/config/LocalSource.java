package io.sluice.server.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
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
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** A file under its configured {@code location}, and the {@code target} of its links. */
  private record ListedFile(Path location, Path target, String version) {}

  @Override
  public String getLocation() {
    return path.toString();
  }

  @Override
  public String readVersion() {
    try {
      LinkResolver resolver = new LinkResolver();
      return listFiles(resolver) + FileReloader.readEntryVersions(resolver.getLinks());
    } catch (IOException e) {
      return e.toString();
    }
  }

  /** Returns files that were all current at one time. */
  @Override
  public SortedMap<String, String> readFiles() {
    try {
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        List<ListedFile> files = listFiles(new LinkResolver());
        SortedMap<String, String> contents = readUnchangedFiles(files);
        if (contents != null && files.equals(listFiles(new LinkResolver()))) {
          return contents;
        }
      }
      throw new IOException(
          "the files changed during each of attempt_count=%d reads".formatted(MAX_ATTEMPT_COUNT));
    } catch (IOException e) {
      throw new ConfigurationException("cannot read %s=%s".formatted(optionName, path), e);
    }
  }

  /** Returns null if one of {@code files} no longer has its listed version. */
  private static @Nullable SortedMap<String, String> readUnchangedFiles(List<ListedFile> files)
      throws IOException {
    SortedMap<String, String> contents = new TreeMap<>();
    for (ListedFile file : files) {
      IOException failure = null;
      try {
        contents.put(file.location().toString(), readText(file));
      } catch (IOException e) {
        failure = e;
      }
      if (!FileReloader.readEntryVersion(file.target()).equals(file.version())) {
        return null;
      } else if (failure != null) {
        throw failure;
      }
    }
    return contents;
  }

  private static String readText(ListedFile file) throws IOException {
    // Reading a FIFO would block the thread that reloads the part.
    BasicFileAttributes attributes = Files.readAttributes(file.target(), BasicFileAttributes.class);
    if (!attributes.isRegularFile() || attributes.size() > MAX_FILE_BYTES) {
      throw new IOException(
          "%s is not a regular file of at most byte_count=%d"
              .formatted(file.location(), MAX_FILE_BYTES));
    }
    try {
      return Files.readString(file.target());
    } catch (CharacterCodingException e) {
      throw new IOException(file.location() + " is not UTF-8", e);
    }
  }

  private List<ListedFile> listFiles(LinkResolver resolver) throws IOException {
    List<ListedFile> files = new ArrayList<>();
    for (Path location : listLocations(resolver)) {
      Path target = resolver.resolvePath(location);
      files.add(new ListedFile(location, target, FileReloader.readEntryVersion(target)));
    }
    return files;
  }

  private List<Path> listLocations(LinkResolver resolver) throws IOException {
    if (glob == null) {
      return List.of(path);
    }
    try (var files = Files.newDirectoryStream(resolver.resolvePath(path), glob)) {
      return StreamSupport.stream(files.spliterator(), false)
          .map(file -> path.resolve(file.getFileName()))
          .sorted()
          .toList();
    } catch (DirectoryIteratorException e) {
      throw new IOException(e);
    }
  }
}
