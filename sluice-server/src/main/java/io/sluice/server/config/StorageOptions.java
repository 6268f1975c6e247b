package io.sluice.server.config;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.AccessCheck;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.store.S3Config;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Access to S3 and Iceberg tables, and the disk tier of the segment cache. */
public final class StorageOptions {
  private static final int DISK_CACHE_BYTES_PER_MEMORY_BYTE = 8;
  private static final int FREE_SPACE_DIVISOR = 3;

  @Mixin public S3Options s3 = new S3Options();

  @Option(
      names = "--iceberg-guess-version",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "BOOLEAN",
      description =
          "Reads the highest version of an Iceberg table without a catalog or a version hint, even if its commit failed.")
  boolean guessesIcebergVersion;

  /**
   * Indexes each row once for the whole cluster, so that a new worker decodes nothing. It is off by
   * default until erasure and derived columns work on it; turn it on for clusters of more than a
   * few machines (journal/segment-store-reads.md).
   */
  @Option(
      names = "--segment-store",
      paramLabel = "LOCATION",
      description = "A directory or s3://bucket/prefix that all nodes share, for the indexed rows.")
  @Nullable String segmentStoreLocation;

  @Option(
      names = "--disk-cache-size",
      paramLabel = "SIZE",
      description =
          "Segments on a worker's disk. Default: 8 times --memory, or 1/3 of the free space.")
  @Nullable ByteSize diskCacheSize;

  /**
   * Saves the kernel's copy and reclaim of each page. It is off by default, because memory that the
   * node leaves free then caches the disk tier. Turn it on if the nodes have nearly all of the
   * machine's memory (journal/paged-reads.md).
   */
  @Option(
      names = "--disk-cache-direct-reads",
      description = "Reads segments from disk past the kernel's page cache.")
  boolean readsDiskCacheDirectly;

  /** Creates the configuration of a node; only a worker has a disk tier. */
  public StorageConfig createStorageConfig(NodeOptions node) throws IOException {
    Path directory = node.stateDirectory.resolve("cache");
    long diskCacheBytes =
        diskCacheSize != null
            ? diskCacheSize.bytes()
            : Math.min(
                DISK_CACHE_BYTES_PER_MEMORY_BYTE * node.getMemoryCap().bytes(),
                (Files.getFileStore(node.stateDirectory).getUsableSpace()
                        + countFileBytes(directory))
                    / FREE_SPACE_DIVISOR);
    if (readsDiskCacheDirectly && node.role.isWorker()) {
      checkDirectReads(directory);
    }
    return new StorageConfig(
        node.common.getDataLocation(),
        node.common.schemaLocations,
        createS3Config(),
        node.role.isWorker() ? directory : null,
        diskCacheBytes,
        readsDiskCacheDirectly,
        guessesIcebergVersion,
        segmentStoreLocation);
  }

  /** Creates the configuration of a process that writes the segment store, and caches nothing. */
  public StorageConfig createIndexingConfig(DataOptions data) {
    if (segmentStoreLocation == null) {
      throw new ConfigurationException("--segment-store is required");
    }
    return new StorageConfig(
        data.getDataLocation(),
        data.schemaLocations,
        createS3Config(),
        null,
        0,
        false,
        guessesIcebergVersion,
        segmentStoreLocation);
  }

  /** Throws if {@code node} could not use its remote data locations with this environment. */
  public void checkAccess(NodeOptions node) {
    List<String> locations =
        Stream.concat(
                Stream.of(node.common.getDataLocation()),
                node.common.schemaLocations.values().stream())
            .toList();
    try {
      AccessCheck.checkLocations(locations, createS3Config(), node.role.isCoordinator());
    } catch (QueryException failure) {
      throw new ConfigurationException("cannot list the tables: " + failure.getMessage());
    }
  }

  S3Config createS3Config() {
    return s3.createS3Config();
  }

  /** The cache of an earlier process counts as free space, or each restart would shrink it. */
  private static long countFileBytes(Path directory) throws IOException {
    try (Stream<Path> paths =
        Files.isDirectory(directory) ? Files.list(directory) : Stream.empty()) {
      return paths.mapToLong(path -> path.toFile().length()).sum();
    }
  }

  private static void checkDirectReads(Path directory) {
    try {
      DiskTier.checkDirectReads(directory);
    } catch (IOException | UnsupportedOperationException failure) {
      throw new ConfigurationException(
          "--disk-cache-direct-reads fails in directory=%s: %s".formatted(directory, failure));
    }
  }
}
