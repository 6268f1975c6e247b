package io.sluice.server.config;

import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.storage.Storage;
import io.sluice.storage.catalog.PhysicalDesign;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that reads the tables: of a node, and of {@code sluice index}. */
public class DataOptions {
  @Mixin public StorageOptions storage = new StorageOptions();

  @Option(
      names = "--data",
      paramLabel = "LOCATION",
      description =
          "A directory or s3://bucket/prefix with one subdirectory per table, or iceberg+https://...")
  public @Nullable String dataLocation;

  @Option(
      names = "--schemas",
      paramLabel = "NAME=LOCATION",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Further locations like --data, each served as a schema.")
  public Map<String, String> schemaLocations = Map.of();

  @Option(
      names = "--tenant-column",
      paramLabel = "NAME",
      description = "Column that identifies the tenant. Default: tenant_id.")
  public String tenantColumn = "tenant_id";

  @Option(
      names = "--time-columns",
      paramLabel = "TABLE=COLUMN",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Columns by which cached rows are sorted. Default: learned from the queries.")
  public Map<String, String> timeColumns = Map.of();

  @Option(
      names = "--shard-keys",
      paramLabel = "TABLE=COLUMN",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description =
          "Columns by which large tenants are divided. Default: inferred from the tables.")
  public Map<String, String> shardKeys = Map.of();

  @Option(
      names = "--log-level",
      paramLabel = "LEVEL",
      description = "error, warn, info (default) or debug.")
  public Level logLevel = Level.INFO;

  @Option(
      names = "--java-options",
      paramLabel = "OPTIONS",
      description = "Further JVM options, separated by spaces.")
  public String javaOptions = "";

  public String getDataLocation() {
    if (dataLocation == null) {
      throw new ConfigurationException("--data is required");
    }
    return dataLocation;
  }

  public PhysicalDesign createDesign() {
    return new PhysicalDesign(timeColumns, shardKeys);
  }

  /** Throws a {@link ConfigurationException} for the first invalid location. */
  public void validateLocations() {
    for (String name : schemaLocations.keySet()) {
      if (!CatalogSettings.isValidSchemaName(name)) {
        throw new ConfigurationException(
            "--schemas has name=%s; expected a lowercase identifier of up to 63 characters that is not a built-in schema"
                .formatted(name));
      }
    }
    mapDataDirectories()
        .forEach((flag, directory) -> {
          if (!Files.isDirectory(directory)) {
            throw new ConfigurationException(flag + " is not a directory");
          }
        });
    if (storage.segmentStoreLocation instanceof String store) {
      checkStoreLocation(store);
    }
  }

  /** Throws if a node would write its state into the data directory itself, or into a table. */
  public void checkStateDirectory(Path stateDirectory) {
    mapDataDirectories()
        .forEach((flag, directory) -> checkOverlap(stateDirectory, flag, directory));
  }

  /** Inside a data location, only a hidden name keeps the store from being listed as a table. */
  private void checkStoreLocation(String store) {
    String storePrefix = Storage.normalizeLocation(store) + "/";
    for (String location :
        Stream.concat(Stream.of(getDataLocation()), schemaLocations.values().stream()).toList()) {
      String dataPrefix = Storage.normalizeLocation(location) + "/";
      if (dataPrefix.startsWith(storePrefix)
          || (storePrefix.startsWith(dataPrefix)
              && !storePrefix.substring(dataPrefix.length()).matches("[._].*"))) {
        throw new ConfigurationException(
            "--segment-store=%s overlaps the tables of %s; choose another location"
                .formatted(store, location));
      }
    }
  }

  /** Returns the locations that are directories, by the flag and value that name them. */
  private Map<String, Path> mapDataDirectories() {
    Map<String, String> locations = new HashMap<>(Map.of("--data=", getDataLocation()));
    schemaLocations.forEach((name, location) -> locations.put("--schemas=" + name + "=", location));
    return locations.entrySet().stream()
        .filter(entry -> !entry.getValue().contains("://"))
        .collect(
            Collectors.toMap(
                entry -> entry.getKey() + entry.getValue(), entry -> Path.of(entry.getValue())));
  }

  private static void checkOverlap(Path stateDirectory, String flag, Path dataDirectory) {
    try {
      Path data = dataDirectory.toRealPath();
      Path state = stateDirectory.toFile().getCanonicalFile().toPath();
      if (state.equals(data) || (state.startsWith(data) && isInTable(data, state))) {
        throw new ConfigurationException(
            "--state-directory=%s overlaps the tables of %s; choose another directory"
                .formatted(stateDirectory, flag));
      }
    } catch (IOException | UncheckedIOException e) {
      throw new ConfigurationException("cannot resolve --state-directory=" + stateDirectory, e);
    }
  }

  private static boolean isInTable(Path data, Path path) throws IOException {
    Path relativePath = data.relativize(path);
    Path table = data.resolve(relativePath.getName(0));
    boolean isHidden = ("/" + relativePath).matches(".*/[._].*");
    if (isHidden || !Files.isDirectory(table)) {
      return false;
    }
    try (Stream<Path> files = Files.walk(table)) {
      return files.anyMatch(file -> file.toString().endsWith(".parquet"));
    }
  }
}
