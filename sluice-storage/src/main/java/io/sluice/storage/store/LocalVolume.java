package io.sluice.storage.store;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.VectorHasher;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * The file system of a node's data directory. Nodes with the same {@code origin} see the same
 * status of each file. Nodes with different ones read separate copies.
 */
record LocalVolume(String origin) {
  private static final String NETWORK_ORIGIN = "";
  private static final Pattern NETWORK_TYPE =
      Pattern.compile("nfs.*|cifs|smb.*|lustre|ceph|gpfs|beegfs|9p|virtiofs|fuse(\\..*)?");
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int ORIGIN_LENGTH = 7;

  /** Identifies the file system of {@code dataLocation}. Only a local directory has one. */
  static LocalVolume identifyVolume(String dataLocation) {
    if (dataLocation.contains("://") && !dataLocation.startsWith("file:")) {
      return new LocalVolume(NETWORK_ORIGIN);
    }
    try {
      Path directory = LocalObjectStore.toPath(dataLocation);
      while (!Files.exists(directory)) {
        directory = requireNonNull(directory.getParent());
      }
      if (NETWORK_TYPE.matcher(Files.getFileStore(directory).type()).matches()) {
        return new LocalVolume(NETWORK_ORIGIN);
      }
      String identity =
          (Files.exists(BOOT_ID) ? Files.readAllLines(BOOT_ID) : "")
              + " "
              + Files.getAttribute(directory, "fileKey", LinkOption.NOFOLLOW_LINKS);
      String hash = LocalVersion.hashBytes(identity.getBytes(StandardCharsets.UTF_8));
      return new LocalVolume(hash.substring(Math.max(0, hash.length() - ORIGIN_LENGTH)));
    } catch (IOException exception) {
      throw ObjectStore.createIoError(dataLocation, exception);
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
