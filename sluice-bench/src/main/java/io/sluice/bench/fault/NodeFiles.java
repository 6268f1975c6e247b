package io.sluice.bench.fault;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sluice.server.launcher.NodeProcess;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The disk cache and the spill files of a node, which may be creating and deleting them. */
record NodeFiles(NodeProcess node) {
  private static final long SPILL_POLL_MILLIS = 50;

  long measureCacheBytes() {
    return listCacheFiles().stream().mapToLong(File::length).sum();
  }

  /** Returns the number of spill files that are open or that lie in the spill directory. */
  int countSpillFiles() {
    return findOpenSpillFiles().size() + listFiles(getDirectory("spill").toFile()).size();
  }

  int countDescriptors() {
    return listEntries(getDescriptorDirectory(Long.toString(node.readPid()))).length;
  }

  /** Returns the number of deleted files. */
  int deleteCache() {
    return (int) listCacheFiles().stream().filter(File::delete).count();
  }

  /** Changes a byte of each file, and returns their number. */
  int damageCache(RandomGenerator random) throws IOException {
    int fileCount = 0;
    for (File file : listCacheFiles()) {
      try (FileChannel channel = FileChannel.open(file.toPath(), READ, WRITE)) {
        fileCount += invertByte(channel, random) ? 1 : 0;
      } catch (NoSuchFileException _) {
        // The node has deleted the file.
      }
    }
    return fileCount;
  }

  /** Waits until the node has spill files, changes a byte of each, and returns their number. */
  int damageNextSpillFiles(RandomGenerator random, long timeoutMillis) throws InterruptedException {
    int fileCount = 0;
    for (long millis = 0; millis < timeoutMillis && fileCount == 0; millis += SPILL_POLL_MILLIS) {
      Thread.sleep(SPILL_POLL_MILLIS);
      for (Map.Entry<Path, Path> file : findOpenSpillFiles().entrySet()) {
        try (FileChannel channel = FileChannel.open(file.getKey(), READ, WRITE)) {
          // The node may have reused the descriptor for another file, which must stay unchanged.
          boolean isSpillFile = readDescriptors("self").containsValue(file.getValue());
          fileCount += isSpillFile && invertByte(channel, random) ? 1 : 0;
        } catch (IOException _) {
          // The node has closed the file.
        }
      }
    }
    return fileCount;
  }

  /** Spill files are unlinked at once, so only the node's descriptors lead to them. */
  private Map<Path, Path> findOpenSpillFiles() {
    Map<Path, Path> files = readDescriptors(Long.toString(node.readPid()));
    files.values().removeIf(target -> !target.startsWith(getDirectory("spill")));
    return files;
  }

  /** Returns the target of each file descriptor of process {@code pid}. */
  private static Map<Path, Path> readDescriptors(String pid) {
    Map<Path, Path> targets = new TreeMap<>();
    for (File link : listEntries(getDescriptorDirectory(pid))) {
      try {
        targets.put(link.toPath(), Files.readSymbolicLink(link.toPath()));
      } catch (IOException _) {
        // The process has closed the descriptor.
      }
    }
    return targets;
  }

  private static File getDescriptorDirectory(String pid) {
    return Path.of("/proc", pid, "fd").toFile();
  }

  private Path getDirectory(String name) {
    return node.getLogFile().resolveSibling(name);
  }

  private List<File> listCacheFiles() {
    return listFiles(getDirectory("cache").toFile());
  }

  private static List<File> listFiles(File directory) {
    List<File> files = new ArrayList<>();
    for (File entry : listEntries(directory)) {
      files.addAll(entry.isFile() ? List.of(entry) : listFiles(entry));
    }
    return files;
  }

  private static File[] listEntries(File directory) {
    return Objects.requireNonNullElse(directory.listFiles(), new File[0]);
  }

  private static boolean invertByte(FileChannel channel, RandomGenerator random)
      throws IOException {
    long position = random.nextLong(Math.max(1, channel.size()));
    ByteBuffer content = ByteBuffer.allocate(1);
    return channel.read(content, position) == 1
        && channel.write(content.put(0, (byte) ~content.get(0)).flip(), position) == 1;
  }
}
