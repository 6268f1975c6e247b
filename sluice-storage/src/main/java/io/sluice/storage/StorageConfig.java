package io.sluice.storage;

import io.sluice.storage.store.S3Config;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's tables are, and how it caches them.
 *
 * @param dataLocation a directory, {@code s3://bucket/prefix}, or {@code iceberg+http(s)://...}
 * @param schemaLocations further such locations, by the name of their schema
 * @param diskCacheDirectory null for no disk tier
 * @param guessesIcebergVersion whether the highest version of an Iceberg table without a catalog or
 *     a version hint counts as committed
 * @param segmentStoreLocation a directory or {@code s3://bucket/prefix}; null for a private cache
 *     on each worker
 */
public record StorageConfig(
    String dataLocation,
    Map<String, String> schemaLocations,
    S3Config s3,
    @Nullable Path diskCacheDirectory,
    long diskCacheBytes,
    boolean readsDiskCacheDirectly,
    boolean guessesIcebergVersion,
    @Nullable String segmentStoreLocation) {

  /** Creates the configuration of a single location. */
  public StorageConfig(
      String dataLocation,
      S3Config s3,
      @Nullable Path diskCacheDirectory,
      long diskCacheBytes,
      boolean readsDiskCacheDirectly,
      boolean guessesIcebergVersion) {
    this(
        dataLocation,
        Map.of(),
        s3,
        diskCacheDirectory,
        diskCacheBytes,
        readsDiskCacheDirectly,
        guessesIcebergVersion,
        null);
  }

  /** Returns this configuration with the segment store at {@code location}. */
  public StorageConfig withSegmentStore(String location) {
    return new StorageConfig(
        dataLocation,
        schemaLocations,
        s3,
        diskCacheDirectory,
        diskCacheBytes,
        readsDiskCacheDirectly,
        guessesIcebergVersion,
        location);
  }

  /** Returns the configuration of a local directory that is cached only in memory. */
  public static StorageConfig forDirectory(String directory) {
    return new StorageConfig(
        directory, new S3Config(null, null, false, null), null, 0, false, false);
  }
}
