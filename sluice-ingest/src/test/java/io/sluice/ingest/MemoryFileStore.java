package io.sluice.ingest;

import io.sluice.ingest.file.FileStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Files in a map. Each call passes through an interceptor, which can delay it or make it fail. */
final class MemoryFileStore implements FileStore {
  interface Interceptor {
    <T> T runCall(String operation, String location, Supplier<T> call);
  }

  static final Interceptor DIRECT =
      new Interceptor() {
        @Override
        public <T> T runCall(String operation, String location, Supplier<T> call) {
          return call.get();
        }
      };

  final NavigableMap<String, byte[]> files = new ConcurrentSkipListMap<>();
  volatile Interceptor interceptor = DIRECT;

  @Override
  public byte[] readFile(String location) {
    return interceptor.runCall("read", location, () -> files.get(location));
  }

  @Override
  public byte[] readRange(String location, long position, int length) {
    byte[] content = readFile(location);
    return content == null
        ? null
        : Arrays.copyOfRange(content, (int) position, (int) position + length);
  }

  @Override
  public boolean hasFile(String location) {
    return readFile(location) != null;
  }

  @Override
  public void visitFiles(String directory, Consumer<FileEntry> visitor) {
    interceptor
        .runCall("list", directory, () -> listNames(directory))
        .forEach(name -> visitor.accept(new FileEntry(name, 1)));
  }

  @Override
  public void writeFile(String location, byte[] content) {
    replaceFile(location, content);
  }

  @Override
  public boolean createFileIfAbsent(String location, byte[] content) {
    return interceptor.runCall(
        "create", location, () -> files.putIfAbsent(location, content) == null);
  }

  @Override
  public void replaceFile(String location, byte[] content) {
    var _ = interceptor.runCall("write", location, () -> files.put(location, content));
  }

  @Override
  public void syncDirectory(String directory) {}

  @Override
  public void deleteFile(String location) {
    var _ = interceptor.runCall("delete", location, () -> files.remove(location));
  }

  List<String> listNames(String directory) {
    return files.subMap(directory + "/", directory + "0").keySet().stream()
        .map(location -> location.substring(directory.length() + 1))
        .filter(name -> !name.contains("/"))
        .toList();
  }
}
