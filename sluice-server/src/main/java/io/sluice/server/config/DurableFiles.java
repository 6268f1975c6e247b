package io.sluice.server.config;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;

/** Changes files atomically, durably and one command at a time. */
public final class DurableFiles {
  public static final Set<PosixFilePermission> SECRET_PERMISSIONS =
      PosixFilePermissions.fromString("rw-------");
  public static final Set<PosixFilePermission> PUBLIC_PERMISSIONS =
      PosixFilePermissions.fromString("rw-r--r--");

  /** A change of files. */
  @FunctionalInterface
  public interface Change {
    void applyChange() throws IOException;
  }

  private DurableFiles() {}

  /**
   * Applies {@code change} while no other process or thread holds the lock of {@code file}. The
   * lock is a file of its own, because {@code file} is replaced.
   */
  public static synchronized void applyExclusively(Path file, Change change) throws IOException {
    Path target = resolveLinks(file);
    Path lockFile = target.resolveSibling("." + target.getFileName() + ".lock");
    try {
      Files.createFile(lockFile, PosixFilePermissions.asFileAttribute(SECRET_PERMISSIONS));
      if (Files.exists(target)) {
        // After a command of root, the file's owner must still be able to lock it.
        copyOwnership(Files.readAttributes(target, PosixFileAttributes.class), lockFile);
      }
    } catch (FileAlreadyExistsException _) {
      // An earlier command created it.
    }
    try (FileChannel channel = FileChannel.open(lockFile, WRITE);
        var _ = channel.lock()) {
      change.applyChange();
    }
  }

  /**
   * Writes {@code file} atomically and syncs it to disk. An existing file keeps its owner, group,
   * permissions and access control list, so that nodes can still read it, and a symbolic link keeps
   * its target. A new one gets {@code newPermissions}.
   */
  public static void writeFile(Path file, String content, Set<PosixFilePermission> newPermissions)
      throws IOException {
    writeFile(file, content, newPermissions, () -> {});
  }

  /**
   * The same, and runs {@code beforeRename} once {@code content} is on disk. If that throws, the
   * file stays as it is.
   */
  public static void writeFile(
      Path file, String content, Set<PosixFilePermission> newPermissions, Change beforeRename)
      throws IOException {
    Path target = resolveLinks(file);
    Path temporaryFile = target.resolveSibling("." + UUID.randomUUID() + ".partial");
    try {
      Set<PosixFilePermission> permissions = newPermissions;
      if (Files.exists(target)) {
        permissions = createReplacement(target, temporaryFile);
      } else {
        Files.createFile(temporaryFile, PosixFilePermissions.asFileAttribute(SECRET_PERMISSIONS));
      }
      try (FileChannel channel = FileChannel.open(temporaryFile, WRITE)) {
        Files.writeString(temporaryFile, content);
        Files.setPosixFilePermissions(temporaryFile, permissions);
        channel.force(true);
      }
      beforeRename.applyChange();
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncDirectory(target.resolveSibling("."));
  }

  /**
   * Creates the empty and writable {@code replacement} with the owner, group and access control
   * list of {@code file}. Returns the permissions to set once it is written.
   */
  public static Set<PosixFilePermission> createReplacement(Path file, Path replacement)
      throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
    // The JDK has no other way to copy an access control list.
    Files.copy(file, replacement, StandardCopyOption.COPY_ATTRIBUTES);
    // The copy ignores a failure to set the owner.
    copyOwnership(attributes, replacement);
    Files.write(replacement, new byte[0]);
    return attributes.permissions();
  }

  /** Creates {@code directory} and its missing ancestors, and syncs their entries to disk. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  /**
   * Gives {@code file} the owner, group and permissions of {@code source}, and lets it be written.
   */
  private static void copyOwnership(PosixFileAttributes source, Path file) throws IOException {
    PosixFileAttributeView view = Files.getFileAttributeView(file, PosixFileAttributeView.class);
    Set<PosixFilePermission> permissions = EnumSet.of(PosixFilePermission.OWNER_WRITE);
    permissions.addAll(source.permissions());
    view.setOwner(source.owner());
    view.setGroup(source.group());
    view.setPermissions(permissions);
  }

  private static Path resolveLinks(Path file) throws IOException {
    return file.toFile().getCanonicalFile().toPath();
  }
}
