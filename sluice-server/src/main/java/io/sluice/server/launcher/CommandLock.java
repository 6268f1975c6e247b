package io.sluice.server.launcher;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Serializes the commands that start or stop the same nodes of a state directory. Each node is one
 * byte of a lock file, so restarts of different nodes may overlap.
 */
final class CommandLock implements Closeable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final String NODE_LOCK_NAME = "cluster.lock";

  /** The byte after those of the nodes. {@code cluster stop} holds it while it waits for them. */
  private static final long STOP_POSITION = 1L << Integer.SIZE;

  private final FileChannel channel;

  private CommandLock(FileChannel channel) {
    this.channel = channel;
  }

  /** Waits for the lock of all nodes. */
  static CommandLock lockCluster(Path stateDirectory) throws IOException, InterruptedException {
    return lockRange(stateDirectory.resolve(NODE_LOCK_NAME), 0, STOP_POSITION);
  }

  /** The same, and makes the commands that hold a node end its drain. */
  static CommandLock lockClusterForStop(Path stateDirectory)
      throws IOException, InterruptedException {
    CommandLock lock = lockRange(stateDirectory.resolve(NODE_LOCK_NAME), STOP_POSITION, 1);
    return lock.waitForRange(0, STOP_POSITION);
  }

  /** Waits for the lock of the node with {@code nodeId}. */
  static CommandLock lockNode(Path stateDirectory, String nodeId)
      throws IOException, InterruptedException {
    return lockRange(
        stateDirectory.resolve(NODE_LOCK_NAME), Integer.toUnsignedLong(nodeId.hashCode()), 1);
  }

  /** Waits for the lock that a roll or an upgrade holds through all its steps. */
  static CommandLock lockMaintenance(Path stateDirectory) throws IOException, InterruptedException {
    return lockRange(stateDirectory.resolve("maintenance.lock"), 0, 1);
  }

  /**
   * Returns whether the {@code cluster stop} of another process waits for this lock of nodes. The
   * probe is a shared lock, so only a stop conflicts with it, and no other probe.
   */
  boolean isStopWaiting() {
    try (FileLock lock = channel.tryLock(STOP_POSITION, 1, true)) {
      return lock == null;
    } catch (OverlappingFileLockException _) {
      // The lock of another thread of this process may be a probe too.
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static CommandLock lockRange(Path file, long position, long size)
      throws IOException, InterruptedException {
    return new CommandLock(FileChannel.open(file, CREATE, READ, WRITE))
        .waitForRange(position, size);
  }

  private CommandLock waitForRange(long position, long size)
      throws IOException, InterruptedException {
    try {
      while (!tryLockRange(position, size)) {
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (IOException | InterruptedException failure) {
      close();
      throw failure;
    }
    return this;
  }

  private boolean tryLockRange(long position, long size) throws IOException {
    try {
      return channel.tryLock(position, size, false) != null;
    } catch (OverlappingFileLockException _) {
      // Another thread of this process holds the lock.
      return false;
    }
  }
}
