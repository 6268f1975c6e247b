package io.sluice.storage.iceberg;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.source.FileDefect;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.TransientMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the data files of successive snapshots of one table. Manifests never change, so each is
 * read once, and a file keeps its instance while its manifest and its delete files stay the same.
 * Not thread-safe.
 */
public final class IcebergFileLister {
  private static final int CONCURRENT_MANIFEST_READS = 16;

  /** A manifest is read whole, and the schema of a delete manifest is searched in a copy. */
  private static final int MANIFEST_COPY_COUNT = 2;

  /** A shorter manifest list is read once, with memory for many times its compressed size. */
  private static final int MAX_UNCOUNTED_LIST_BYTES = 64 * 1024;

  private static final int LIST_BYTES_PER_BYTE = 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(IcebergFileLister.class);

  private static final Schema SNAPSHOT_ID_SCHEMA =
      new Schema(Types.NestedField.optional(1, "snapshot_id", Types.LongType.get()));

  private final @Nullable String credentialScope;
  private final StoreFileIo io;
  private final StoreFileIo deleteManifestIo;
  private final TransientMemory readMemory;
  private final String tenantColumn;
  private final LongConsumer valueBytesListener;

  /** The memory of the {@link ManifestValues} of the cached manifests and of those being read. */
  private final AtomicLong valueBytes = new AtomicLong();

  private final Map<ManifestKey, ParsedManifest<DataEntry>> dataManifests = new HashMap<>();
  private final Map<ManifestKey, ParsedManifest<DeleteIndex.Delete>> deleteManifests =
      new HashMap<>();

  /** The columns whose bounds the data entries hold. */
  private final Set<Integer> boundedColumns = new HashSet<>();

  /** The data and delete files whose rows contradict the bounds in their manifests. */
  private final Set<StoredObject> objectsWithWrongBounds = new HashSet<>();

  private List<DeleteIndex.Delete> indexedDeletes = List.of();
  private @Nullable IcebergSchema knownSchema;
  private Set<ManifestKey> indexedManifests = Set.of();
  private DeleteIndex deleteIndex = new DeleteIndex(List.of());
  private int deleteIndexNumber;
  private long reservedFileCount;

  /** Entries inherit the last two from the manifest list, so another commit can change them. */
  private record ManifestKey(
      @Nullable String tableUuid,
      String location,
      long sequenceNumber,
      @Nullable Long snapshotId) {}

  private record ParsedManifest<E>(List<E> entries, long valueBytes) {}

  private static final class DataEntry {
    final IcebergFile stored;
    final PartitionTuple partition;
    final long sequenceNumber;
    final long recordCount;
    IcebergFile live;
    int deleteIndexNumber = -1;

    DataEntry(IcebergFile stored, PartitionTuple partition, long sequenceNumber, long recordCount) {
      this.recordCount = recordCount;
      this.stored = stored;
      this.partition = partition;
      this.sequenceNumber = sequenceNumber;
      this.live = stored;
    }
  }

  /**
   * {@code valueBytesListener} receives the memory of all partition values and bounds as it
   * changes, and may refuse it. It must be thread-safe.
   */
  public IcebergFileLister(
      ObjectStore store,
      @Nullable String credentialScope,
      TransientMemory readMemory,
      String tenantColumn,
      LongConsumer valueBytesListener) {
    this.valueBytesListener = valueBytesListener;
    this.readMemory = readMemory;
    this.credentialScope = credentialScope;
    this.io = new StoreFileIo(store, credentialScope, false);
    this.deleteManifestIo = new StoreFileIo(store, credentialScope, true);
    this.tenantColumn = tenantColumn;
  }

  /**
   * Returns the data files of {@code snapshot}, oldest manifest first. Blocks.
   *
   * @param fileCountListener receives the number of files before they are held, and may refuse it
   * @param deleteCountListener likewise for the pairs of a data file and a delete file
   */
  public List<IcebergFile> listFiles(
      TableMetadata metadata,
      @Nullable Snapshot snapshot,
      IcebergSchema schema,
      LongConsumer fileCountListener,
      LongConsumer deleteCountListener) {
    if (!schema.equals(knownSchema)) {
      dataManifests.clear();
      deleteManifests.clear();
      boundedColumns.clear();
      updateDeleteIndex(List.of());
      knownSchema = schema;
    }

    List<ManifestFile> manifests =
        snapshot == null ? List.of() : readManifestList(snapshot, fileCountListener).reversed();
    long fileCount =
        manifests.stream()
            .mapToLong(manifest ->
                (long) Objects.requireNonNullElse(manifest.addedFilesCount(), 0)
                    + Objects.requireNonNullElse(manifest.existingFilesCount(), 0))
            .sum();
    fileCountListener.accept(fileCount);
    reservedFileCount = fileCount;
    List<DeleteIndex.Delete> deletes =
        collectEntries(
            metadata,
            manifests,
            ManifestContent.DELETES,
            deleteManifests,
            (manifest, values) ->
                readEntries(
                    ManifestFiles.readDeleteManifest(
                        manifest,
                        deleteManifestIo.withPartitionSpec(
                            metadata.spec(manifest.partitionSpecId())),
                        metadata.specsById()),
                    file ->
                        DeleteIndex.describeDelete(
                            file, metadata, credentialScope, schema, values)));
    updateDeleteIndex(deletes);
    int tenantIndex = TableLayout.findTenantColumn(schema.columns(), tenantColumn);
    if (tenantIndex >= 0) {
      boundedColumns.add(tenantIndex);
    }
    boolean hasNewBounds = boundedColumns.addAll(schema.listRangePartitionColumns(metadata));
    if (boundedColumns.addAll(deleteIndex.getEqualityColumns()) || hasNewBounds) {
      dataManifests.clear();
    }
    List<DataEntry> entries =
        collectEntries(
            metadata,
            manifests,
            ManifestContent.DATA,
            dataManifests,
            (manifest, values) -> readDataManifest(manifest, metadata, schema, values));
    if (snapshot != null) {
      // ClickHouse declares one file for a manifest of any size.
      checkFileCount(snapshot, manifests, Math.max(fileCount, entries.size() + deletes.size()));
      checkRecordCount(snapshot, entries);
    }
    return applyDeletes(entries, schema, deleteCountListener);
  }

  /**
   * Makes later listings ignore the bounds of {@code objects}, and returns whether any of them is
   * new.
   */
  public boolean ignoreBounds(Set<StoredObject> objects) {
    List<StoredObject> added = objects.stream().filter(objectsWithWrongBounds::add).toList();
    if (!added.isEmpty()) {
      LOGGER.warn(
          "the bounds in Iceberg manifests are wrong for file_count={}, such as \"{}\"",
          added.size(),
          added.getFirst().location());
      indexDeletes(indexedDeletes);
    }
    return !added.isEmpty();
  }

  /**
   * Returns the indexes of the columns whose bounds the last listing has compared with those of
   * delete files.
   */
  public Set<Integer> getEqualityColumns() {
    return deleteIndex.getEqualityColumns();
  }

  /**
   * Returns the {@linkplain DeleteIndex.Delete#listUsedRanges bounds} of delete files on which the
   * last listing depends.
   */
  public Map<FileOverlay.DeleteFile, Map<Integer, FileDefect.ValueRange>> listDeleteRanges() {
    Map<FileOverlay.DeleteFile, Map<Integer, FileDefect.ValueRange>> rangesByFile = new HashMap<>();
    for (DeleteIndex.Delete delete : indexedDeletes) {
      Map<Integer, FileDefect.ValueRange> ranges = delete.listUsedRanges();
      if (delete.unsupportedFeature() == null && !ranges.isEmpty()) {
        rangesByFile.put(delete.file(), ranges);
      }
    }
    return rangesByFile;
  }

  /** A manifest list that is truncated between two blocks is a valid Avro file. */
  private static void checkFileCount(
      Snapshot snapshot, List<ManifestFile> manifests, long fileCount) {
    Map<String, String> summary = snapshot.summary();
    if (summary == null
        || manifests.stream()
            .anyMatch(manifest ->
                manifest.addedFilesCount() == null || manifest.existingFilesCount() == null)) {
      return;
    }
    long expectedCount =
        PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_DATA_FILES_PROP, 0)
            + PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_DELETE_FILES_PROP, 0);
    checkTotal(snapshot, "file_count", fileCount, expectedCount);
  }

  /** A list that has exactly the summary's data files is complete, whatever its record total is. */
  private static void checkRecordCount(Snapshot snapshot, List<DataEntry> entries) {
    Map<String, String> summary = snapshot.summary();
    if (summary != null
        && PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_DATA_FILES_PROP, -1)
            != entries.size()) {
      checkTotal(
          snapshot,
          "record_count",
          entries.stream().mapToLong(entry -> entry.recordCount).sum(),
          PropertyUtil.propertyAsLong(summary, SnapshotSummary.TOTAL_RECORDS_PROP, 0));
    }
  }

  private static void checkTotal(
      Snapshot snapshot, String name, long listedCount, long expectedCount) {
    if (listedCount < expectedCount) {
      throw StoreFileIo.createDamageError(
          String.valueOf(snapshot.manifestListLocation()),
          new IOException(
              "the manifest list has %s=%d, but the snapshot summary has %s=%d"
                  .formatted(name, listedCount, name, expectedCount)));
    }
  }

  /** A manifest has at least one file, and takes less, so a long list first reserves that many. */
  private List<ManifestFile> readManifestList(Snapshot snapshot, LongConsumer fileCountListener) {
    String location = snapshot.manifestListLocation();
    // A snapshot retains the first list that it reads, even a truncated one, so a copy reads it.
    Supplier<List<ManifestFile>> reader =
        () ->
            io.readMetadata(
                String.valueOf(location),
                () ->
                    (location == null
                            ? snapshot
                            : SnapshotParser.fromJson(SnapshotParser.toJson(snapshot)))
                        .allManifests(io));
    if (location == null) {
      return reader.get();
    }
    InputFile list = io.readMetadata(location, () -> io.newInputFile(location));
    return AvroBlockBudget.runStep(
        readMemory,
        list.getLength() * (list.getLength() > MAX_UNCOUNTED_LIST_BYTES ? 1 : LIST_BYTES_PER_BYTE),
        location,
        () -> {
          if (list.getLength() > MAX_UNCOUNTED_LIST_BYTES) {
            long manifestCount = io.readMetadata(location, () -> countManifests(list));
            fileCountListener.accept(Math.max(manifestCount, reservedFileCount));
          }
          return reader.get();
        });
  }

  private static long countManifests(InputFile list) {
    try (CloseableIterable<StructLike> entries =
        InternalData.read(FileFormat.AVRO, list).project(new Schema(ManifestFile.LENGTH)).build()) {
      return StreamSupport.stream(entries.spliterator(), false).count();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void updateDeleteIndex(List<DeleteIndex.Delete> deletes) {
    if (!indexedManifests.equals(deleteManifests.keySet())) {
      indexedManifests = Set.copyOf(deleteManifests.keySet());
      indexDeletes(deletes);
    }
  }

  private void indexDeletes(List<DeleteIndex.Delete> deletes) {
    indexedDeletes =
        deletes.stream()
            .map(delete ->
                objectsWithWrongBounds.contains(delete.file().object())
                    ? delete.withoutBounds()
                    : delete)
            .toList();
    deleteIndex = new DeleteIndex(indexedDeletes);
    deleteIndexNumber++;
  }

  private List<IcebergFile> applyDeletes(
      List<DataEntry> entries, IcebergSchema schema, LongConsumer deleteCountListener) {
    List<IcebergFile> files = new ArrayList<>(entries.size());
    Set<String> locations = HashSet.newHashSet(entries.size());
    long deleteCount = 0;
    for (DataEntry entry : entries) {
      if (!locations.add(entry.stored.object().location())) {
        throw QueryException.createUnsupported(
            "an Iceberg snapshot that lists \"%s\" twice"
                .formatted(entry.stored.object().location()));
      }
      if (entry.deleteIndexNumber != deleteIndexNumber) {
        deleteCountListener.accept(deleteCount);
        IcebergFile stored =
            objectsWithWrongBounds.contains(entry.stored.object())
                ? entry.stored.withoutRanges()
                : entry.stored;
        IcebergFile live =
            deleteIndex.applyDeletes(stored, entry.partition, entry.sequenceNumber, schema);
        entry.live = live.equals(entry.live) ? entry.live : live;
        entry.deleteIndexNumber = deleteIndexNumber;
      }
      deleteCount += entry.live.overlay().deletes().size();
      files.add(entry.live);
    }
    deleteCountListener.accept(deleteCount);
    return files;
  }

  private List<DataEntry> readDataManifest(
      ManifestFile manifest, TableMetadata metadata, IcebergSchema schema, ManifestValues values) {
    Map<PartitionTuple, FileOverlay> overlays = new HashMap<>();
    FileIO manifestIo = io.withPartitionSpec(metadata.spec(manifest.partitionSpecId()));
    List<Long> snapshotIds =
        manifest.minSequenceNumber() == 0 ? readSnapshotIds(manifest, manifestIo) : null;
    return readEntries(
        ManifestFiles.read(manifest, manifestIo, metadata.specsById()),
        file -> {
          PartitionTuple partition = values.internPartition(PartitionTuple.describeFile(file));
          FileOverlay overlay =
              overlays.computeIfAbsent(
                  partition,
                  _ ->
                      values.createOverlay(
                          schema.getPartitionValues(file, metadata.spec(file.specId()))));
          values.addSerializedOverlay(overlay);
          IcebergFile stored =
              new IcebergFile(
                  IcebergFile.describeObject(
                      file,
                      metadata,
                      credentialScope,
                      snapshotIds == null ? 0 : snapshotIds.get(Math.toIntExact(file.pos()))),
                  overlay,
                  values.internRanges(schema.getRanges(file, boundedColumns)),
                  IcebergFile.findUnsupportedFeature(file));
          return new DataEntry(
              stored,
              partition,
              Objects.requireNonNullElse(file.dataSequenceNumber(), 0L),
              file.recordCount());
        });
  }

  /** Returns the snapshot that added each entry, which iceberg-core's files do not expose. */
  private static List<Long> readSnapshotIds(ManifestFile manifest, FileIO io) {
    return readEntries(
        InternalData.read(FileFormat.AVRO, io.newInputFile(manifest))
            .project(SNAPSHOT_ID_SCHEMA)
            .<StructLike>build(),
        entry -> Objects.requireNonNullElse(entry.get(0, Long.class), manifest.snapshotId()));
  }

  /**
   * Makes {@code cache} hold the {@code manifests} of one {@code content}, and returns their
   * entries.
   */
  private <E> List<E> collectEntries(
      TableMetadata metadata,
      List<ManifestFile> manifests,
      ManifestContent content,
      Map<ManifestKey, ParsedManifest<E>> cache,
      BiFunction<ManifestFile, ManifestValues, List<E>> reader) {
    Map<ManifestKey, ManifestFile> current = new LinkedHashMap<>();
    for (ManifestFile manifest : manifests) {
      if (manifest.content() == content
          && (manifest.hasAddedFiles() || manifest.hasExistingFiles())) {
        current.put(
            new ManifestKey(
                metadata.uuid(), manifest.path(), manifest.sequenceNumber(), manifest.snapshotId()),
            manifest);
      }
    }
    cache.keySet().retainAll(current.keySet());
    recountValueBytes();
    current.entrySet().stream()
        .filter(entry -> !cache.containsKey(entry.getKey()))
        .gather(
            CatalogReads.mapReads(
                CONCURRENT_MANIFEST_READS,
                entry -> Map.entry(entry.getKey(), readManifest(entry.getValue(), reader))))
        .forEach(result -> cache.put(result.getKey(), result.getValue()));
    recountValueBytes();
    List<E> entries = new ArrayList<>();
    current.keySet().forEach(key -> entries.addAll(requireNonNull(cache.get(key)).entries()));
    return entries;
  }

  /** Drops the values of removed manifests and of failed reads. No read may be running. */
  private void recountValueBytes() {
    valueBytes.set(
        dataManifests.values().stream().mapToLong(ParsedManifest::valueBytes).sum()
            + deleteManifests.values().stream().mapToLong(ParsedManifest::valueBytes).sum());
    valueBytesListener.accept(valueBytes.get());
  }

  private <E> ParsedManifest<E> readManifest(
      ManifestFile manifest, BiFunction<ManifestFile, ManifestValues, List<E>> reader) {
    return AvroBlockBudget.runStep(
        readMemory,
        MANIFEST_COPY_COUNT * manifest.length(),
        manifest.path(),
        () -> {
          ManifestValues values =
              new ManifestValues(bytes -> valueBytesListener.accept(valueBytes.addAndGet(bytes)));
          List<E> entries = io.readMetadata(manifest.path(), () -> reader.apply(manifest, values));
          return new ParsedManifest<>(entries, values.getByteCount());
        });
  }

  private static <F, E> List<E> readEntries(
      CloseableIterable<F> manifest, Function<F, E> converter) {
    try (manifest) {
      List<E> entries = new ArrayList<>();
      manifest.forEach(file -> entries.add(converter.apply(file)));
      return entries;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
