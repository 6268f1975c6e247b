package io.sluice.ingest.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.ingest.file.FileStore;
import io.sluice.ingest.file.LocalFileStore;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.RoutingObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A table without a catalog. The exclusive creation of {@code metadata/vN.metadata.json} commits
 * version N, as in Iceberg's file system tables.
 *
 * <p>Deleting an old version frees its name, which a paused writer could then create again. So a
 * version is deleted only after a durable <em>floor</em> above it exists, the floor never falls,
 * and every read or creation of a version is followed by a read of the floor. A version at or above
 * that floor has never been deleted, and is therefore the only one that ever had its number.
 */
public final class DirectoryTableLog implements TableLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryTableLog.class);

  /** At least this many versions are kept, for readers that have yet to open the one they chose. */
  static final int RETAINED_VERSION_COUNT = 32;

  private static final Pattern VERSION_NAME = Pattern.compile("v([0-9]{1,18})\\.metadata\\.json");

  /** The names sort by value, so a listing that misses a deleted floor reaches its successor. */
  private static final Pattern FLOOR_NAME = Pattern.compile("([0-9]{18})");

  private static final int MAX_LOAD_ATTEMPT_COUNT = 20;

  /** Beyond this many new versions, a listing finds the latest with fewer requests. */
  private static final int MAX_PROBE_COUNT = 8;

  private record Version(long number, byte[] content, TableMetadata metadata) {}

  private final FileStore store;
  private final String name;
  private final String location;
  private final String metadataDirectory;
  private final Executor cleanupExecutor;
  private volatile @Nullable Version lastVersion;

  /** Creates the log of the table at {@code location}. The executor may drop its tasks. */
  public DirectoryTableLog(
      FileStore store, String name, String location, Executor cleanupExecutor) {
    this.store = store;
    this.name = name;
    this.location = location;
    this.metadataDirectory = location + "/metadata";
    this.cleanupExecutor = cleanupExecutor;
  }

  /** Commits the first version, and returns whether the table then is that of {@code metadata}. */
  boolean createTable(TableMetadata metadata) {
    if (findLatestNumber() > 0) {
      return false;
    }
    store.createFileIfAbsent(getVersionLocation(1), serializeMetadata(metadata));
    if (!loadHead().metadata().uuid().equals(metadata.uuid())) {
      return false;
    }
    writeHint(1);
    return true;
  }

  @Override
  public Head loadHead() {
    Version known = lastVersion;
    for (int attempt = 0; attempt < MAX_LOAD_ATTEMPT_COUNT; attempt++) {
      long number = probeVersions(attempt == 0 && known != null ? known.number() : 0);
      if (number == 0) {
        throw Warehouse.createMissingTableError(name);
      }
      byte[] content = store.readFile(getVersionLocation(number));
      if (content == null) {
        continue;
      }
      Version version =
          known != null && known.number() == number && Arrays.equals(known.content(), content)
              ? known
              : parseVersion(number, content);
      if (readFloor(version.metadata()) <= number) {
        if (version != known) {
          // Its writer may have died before it synced the directory.
          store.syncDirectory(metadataDirectory);
          lastVersion = version;
        }
        return new Head(version.metadata(), updated -> commitVersion(number + 1, updated));
      }
    }
    throw new QueryException(
        SqlState.IO_ERROR,
        "the latest metadata file in \"%s\" is missing".formatted(metadataDirectory));
  }

  @Override
  public void repairHint() {
    if (lastVersion instanceof Version known) {
      byte[] hint = store.readFile(getHintLocation());
      String text = hint == null ? "" : new String(hint, UTF_8).strip();
      if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < known.number()) {
        writeHint(known.number());
      }
    }
  }

  private Version parseVersion(long number, byte[] content) {
    TableMetadata metadata =
        TableMetadataParser.fromJson(getVersionLocation(number), new String(content, UTF_8));
    if (!isOwnLocation(metadata.location())) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" is a copy whose files belong to location=\"%s\", so it cannot be written"
              .formatted(name, metadata.location()));
    }
    return new Version(number, content, metadata);
  }

  private boolean isOwnLocation(String other) {
    try {
      return other.equals(location)
          || (RoutingObjectStore.isLocal(location)
              && Files.isSameFile(
                  LocalFileStore.parsePath(location), LocalFileStore.parsePath(other)));
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void commitVersion(long number, TableMetadata updated) {
    byte[] content = serializeMetadata(updated);
    if (!store.createFileIfAbsent(getVersionLocation(number), content)) {
      throw new CommitFailedException("version=%d of table \"%s\" exists", number, name);
    }
    if (readFloor(updated) > number) {
      throw new CommitFailedException("version=%d of table \"%s\" is outdated", number, name);
    }
    lastVersion = parseVersion(number, content);
    try {
      writeHint(number);
    } catch (RuntimeException failure) {
      LOGGER.atWarn().addKeyValue("table", name).log("cannot write the version hint: " + failure);
    }
    if (number % RETAINED_VERSION_COUNT == 0 && number > RETAINED_VERSION_COUNT) {
      cleanupExecutor.execute(() -> deleteVersions(updated, number - RETAINED_VERSION_COUNT));
    }
  }

  /** The hint is for other engines. A late write lowers it, so its writer looks for successors. */
  private void writeHint(long number) {
    for (int attempt = 0; attempt < 2; attempt++) {
      store.replaceFile(getHintLocation(), Long.toString(number).getBytes(UTF_8));
      if (!store.hasFile(getVersionLocation(number + 1))
          && store.hasFile(getVersionLocation(number))) {
        return;
      }
      number = findLatestNumber();
    }
  }

  /** Deletes the versions below {@code floor}, which is the number of a committed version. */
  private void deleteVersions(TableMetadata metadata, long floor) {
    store.replaceFile(getFloorLocation(metadata, floor), new byte[1]);
    for (long number : listNumbers(metadataDirectory, VERSION_NAME)) {
      if (number < floor) {
        store.deleteFile(getVersionLocation(number));
      }
    }
    for (long number : listNumbers(getFloorDirectory(metadata), FLOOR_NAME)) {
      if (number < floor) {
        store.deleteFile(getFloorLocation(metadata, number));
      }
    }
  }

  /** Returns a number without a successor, from {@code knownNumber} unless that is 0. */
  private long probeVersions(long knownNumber) {
    for (long number = knownNumber;
        number > 0 && number < knownNumber + MAX_PROBE_COUNT;
        number++) {
      if (!store.hasFile(getVersionLocation(number + 1))) {
        return number;
      }
    }
    long number = findLatestNumber();
    while (number > 0 && store.hasFile(getVersionLocation(number + 1))) {
      number++;
    }
    return number;
  }

  private long findLatestNumber() {
    return LongStream.of(listNumbers(metadataDirectory, VERSION_NAME)).max().orElse(0);
  }

  private long readFloor(TableMetadata metadata) {
    return LongStream.of(listNumbers(getFloorDirectory(metadata), FLOOR_NAME)).max().orElse(0);
  }

  /** Returns the numbers in the names of the files, in ascending order. */
  private long[] listNumbers(String directory, Pattern pattern) {
    LongStream.Builder numbers = LongStream.builder();
    store.visitFiles(
        directory,
        file -> {
          Matcher matcher = pattern.matcher(file.name());
          if (matcher.matches()) {
            numbers.add(Long.parseLong(matcher.group(1)));
          }
        });
    return numbers.build().sorted().toArray();
  }

  private String getHintLocation() {
    return metadataDirectory + "/version-hint.text";
  }

  private String getVersionLocation(long number) {
    return metadataDirectory + "/v" + number + ".metadata.json";
  }

  private String getFloorDirectory(TableMetadata metadata) {
    return location + "/" + TableFormat.PRIVATE_DIRECTORY + "/floor-" + metadata.uuid();
  }

  private String getFloorLocation(TableMetadata metadata, long floor) {
    return "%s/%018d".formatted(getFloorDirectory(metadata), floor);
  }

  private static byte[] serializeMetadata(TableMetadata metadata) {
    return TableMetadataParser.toJson(metadata).getBytes(UTF_8);
  }
}
