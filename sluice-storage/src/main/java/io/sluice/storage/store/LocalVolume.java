package io.sluice.storage.store;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The file system of a node's data directory.
 *
 * @param origin is part of each file's version, and so stays the same across reboots. Machines from
 *     one image may share it, but only the files of that image have the same status on both
 */
record LocalVolume(String origin) {
  private static final String NETWORK_ORIGIN = "";
  private static final Pattern NETWORK_TYPE =
      Pattern.compile("nfs.*|cifs|smb.*|lustre|ceph|gpfs|beegfs|9p|virtiofs|fuse(\\..*)?");
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path MOUNT_TABLE = Path.of("/proc/self/mountinfo");
  private static final int ORIGIN_LENGTH = 7;

  /** Identifies the file systems of the directories among {@code dataLocations} as one volume. */
  static LocalVolume combineVolumes(Collection<String> dataLocations) {
    List<String> directories =
        dataLocations.stream()
            .filter(location -> !location.contains("://") || location.startsWith("file:"))
            .toList();
    List<String> origins =
        directories.stream()
            .map(directory -> identifyVolume(directory).origin())
            .distinct()
            .sorted()
            .toList();
    if (origins.size() > 1 && origins.contains(NETWORK_ORIGIN)) {
      throw QueryException.createUnsupported(
          "a mix of local and network file systems in directories=" + directories);
    }
    return new LocalVolume(String.join("", origins));
  }

  private static LocalVolume identifyVolume(String dataLocation) {
    try {
      Path directory = LocalObjectStore.toPath(dataLocation);
      while (!Files.exists(directory)) {
        directory = requireNonNull(directory.getParent());
      }
      if (NETWORK_TYPE.matcher(Files.getFileStore(directory).type()).matches()) {
        return new LocalVolume(NETWORK_ORIGIN);
      }
      String identity = describeMount(directory.toRealPath());
      String hash = LocalVersion.hashBytes(identity.getBytes(StandardCharsets.UTF_8));
      return new LocalVolume(hash.substring(Math.max(0, hash.length() - ORIGIN_LENGTH)));
    } catch (IOException exception) {
      throw ObjectStore.createIoError(dataLocation, exception);
    }
  }

  /**
   * Returns the device, root and mount point of the mount that holds {@code directory}. Unlike the
   * directory's inode, they survive its replacement by a rename or by a new symbolic link.
   */
  private static String describeMount(Path directory) throws IOException {
    String description = "";
    int longestLength = 0;
    String mountTable = new String(Files.readAllBytes(MOUNT_TABLE), StandardCharsets.UTF_8);
    for (String line : mountTable.lines().toList()) {
      String[] fields = line.split(" ", -1);
      String mountPoint = fields[4].translateEscapes();
      // A later mount hides an earlier one at the same mount point.
      if (mountPoint.length() >= longestLength
          && (mountPoint.equals("/") || (directory + "/").startsWith(mountPoint + "/"))) {
        longestLength = mountPoint.length();
        description = String.join(" ", fields[2], fields[3], mountPoint);
      }
    }
    return description;
  }

  /** Returns a value that is equal only on the nodes that see the same status of each file. */
  String identifyCopy() {
    try {
      return isNetwork() || !Files.exists(BOOT_ID) ? origin : origin + Files.readAllLines(BOOT_ID);
    } catch (IOException exception) {
      throw ObjectStore.createIoError(BOOT_ID.toString(), exception);
    }
  }

  boolean isNetwork() {
    return origin.equals(NETWORK_ORIGIN);
  }

  /** Clients of a network file system may each assign their own inode numbers. */
  LocalVersion describeStatus(FileStatus status) {
    long hash =
        VectorHasher.hashWords(status.modificationNanos(), isNetwork() ? 0 : status.inode());
    return new LocalVersion(
        origin,
        LocalVersion.formatHash(hash),
        LocalVersion.formatHash(status.changeNanos()),
        "",
        "");
  }
}
