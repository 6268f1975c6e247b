package io.sluice.ingest.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.columnar.VectorHasher;
import io.sluice.ingest.commit.KeyIndex;
import io.sluice.ingest.table.TableFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.PropertyUtil;

/**
 * The names of all files that any snapshot or the keys of one version need, as hashes. A collision
 * only keeps an unused file.
 */
final class UsedFiles {
  private final MemoryBudget memory;
  private long[] hashes = new long[0];
  private int hashCount;

  /** Reads all manifests, or throws if one is incomplete. The caller releases {@code memory}. */
  UsedFiles(TableMetadata metadata, FileIO io, MemoryBudget memory) {
    this.memory = memory;
    KeyIndex.listFileNames(metadata).forEach(this::addFile);
    Set<String> manifestLocations = new HashSet<>();
    for (Snapshot snapshot : metadata.snapshots()) {
      addFile(snapshot.manifestListLocation());
      for (ManifestFile manifest : listManifests(snapshot, io)) {
        if (manifestLocations.add(manifest.path())) {
          addManifest(manifest, metadata, io);
        }
      }
    }
    Arrays.sort(hashes, 0, hashCount);
  }

  boolean containsFile(String name) {
    return Arrays.binarySearch(hashes, 0, hashCount, hashName(name)) >= 0;
  }

  /** Reads the list through a copy of the snapshot, which would retain it. */
  private static List<ManifestFile> listManifests(Snapshot snapshot, FileIO io) {
    List<ManifestFile> manifests =
        SnapshotParser.fromJson(SnapshotParser.toJson(snapshot)).allManifests(io);
    long fileCount =
        manifests.stream()
            .filter(manifest -> manifest.content() == ManifestContent.DATA)
            .mapToLong(UsedFiles::countFiles)
            .sum();
    // Avro's reader takes a truncated file for a shorter one.
    if (fileCount
        < PropertyUtil.propertyAsLong(
            snapshot.summary(), SnapshotSummary.TOTAL_DATA_FILES_PROP, 0)) {
      throw createDamageError(snapshot.manifestListLocation(), fileCount);
    }
    return manifests;
  }

  private static long countFiles(ManifestFile manifest) {
    return (long) manifest.addedFilesCount() + manifest.existingFilesCount();
  }

  private static QueryException createDamageError(String location, long fileCount) {
    return new QueryException(
        SqlState.DATA_CORRUPTED,
        "file \"%s\" is incomplete: it lists only file_count=%d".formatted(location, fileCount));
  }

  private void addManifest(ManifestFile manifest, TableMetadata metadata, FileIO io) {
    addFile(manifest.path());
    long fileCount = 0;
    try (ManifestReader<? extends ContentFile<?>> files =
        manifest.content() == ManifestContent.DATA
            ? ManifestFiles.read(manifest, io, metadata.specsById())
            : ManifestFiles.readDeleteManifest(manifest, io, metadata.specsById())) {
      for (ContentFile<?> file : files) {
        addFile(file.location());
        fileCount++;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (fileCount != countFiles(manifest)) {
      throw createDamageError(manifest.path(), fileCount);
    }
  }

  private void addFile(String location) {
    if (hashCount == hashes.length) {
      int capacity = Math.max(1024, 2 * hashCount);
      memory.reserve((long) Long.BYTES * (capacity - hashCount));
      hashes = Arrays.copyOf(hashes, capacity);
    }
    hashes[hashCount++] = hashName(TableFormat.getFileName(location));
  }

  private static long hashName(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return VectorHasher.computeFingerprint(bytes, 0, bytes.length);
  }
}
