package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.iceberg.CompactionDelay;
import io.sluice.storage.iceberg.IcebergFile;
import io.sluice.storage.iceberg.IcebergFileLister;
import io.sluice.storage.iceberg.IcebergSchema;
import io.sluice.storage.iceberg.IcebergVersion;
import io.sluice.storage.source.DeleteFileChecker;
import io.sluice.storage.source.FileBinder;
import io.sluice.storage.source.FileDefect;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.FileVerifier;
import io.sluice.storage.source.ReadFailure;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Tracks one Iceberg table. Only new manifests and new files are read. Not thread-safe. */
final class IcebergTable {
  private final TableContext context;
  private final IcebergFileLister lister;
  private final boolean hasRecentSnapshots;
  private final DeleteFileChecker deleteFileChecker;

  /** The data files whose footers contradict the bounds in their manifests. */
  private final Set<StoredObject> objectsWithWrongRanges = ConcurrentHashMap.newKeySet();

  private CompactionDelay compactionDelay;
  private IdentityHashMap<IcebergFile, TableFile> knownFiles = new IdentityHashMap<>();
  private TableState state = TableState.EMPTY;

  /** What {@link #state} was built from, or null if building it again may give another result. */
  private @Nullable IcebergVersion builtVersion;

  /** For {@code hasRecentSnapshots}, see {@link CompactionDelay}. */
  IcebergTable(TableContext context, boolean hasRecentSnapshots, @Nullable String credentialScope) {
    this.compactionDelay = new CompactionDelay(hasRecentSnapshots);
    this.hasRecentSnapshots = hasRecentSnapshots;
    this.context = context;
    this.deleteFileChecker = new DeleteFileChecker(context.footers());
    this.lister =
        new IcebergFileLister(
            context.footers().getStore(),
            credentialScope,
            context.footers().getParseMemory(),
            context.tenantColumn(),
            context.reservation()::setValueBytes);
  }

  /** Returns the state that {@code metadata} describes. Blocks. */
  TableState refreshState(TableMetadata metadata) {
    IcebergVersion version = IcebergVersion.describeMetadata(metadata);
    boolean isOutdated =
        ignoreWrongBounds() || !version.equals(builtVersion) || context.isStateOutdated();
    for (; isOutdated; isOutdated = ignoreWrongBounds()) {
      CompactionDelay.Listing listing =
          compactionDelay.listFiles(
              metadata,
              version,
              context.clock().getNanos(),
              snapshot ->
                  lister.listFiles(
                      metadata,
                      snapshot,
                      version.schema(),
                      context.reservation()::setFileCount,
                      context.reservation()::setDeleteCount));
      List<TableFile> files =
          readFiles(
              Stream.concat(listing.files().stream(), listing.upcomingFiles().stream()).toList(),
              version.schema());
      int fileCount = listing.files().size();
      state =
          context
              .stateBuilder()
              .buildState(
                  version.schema().columns(),
                  version.schema().identities(),
                  lister.getEqualityColumns(),
                  files.subList(0, fileCount),
                  files.subList(fileCount, files.size()));
      builtVersion =
          fileCount < files.size()
                  || deleteFileChecker.hasPendingChecks()
                  || files.stream().anyMatch(IcebergTable::needsReading)
              ? null
              : version;
    }
    return state;
  }

  /**
   * Passes the files whose bounds have been contradicted to the lister, and returns whether any is
   * new.
   */
  private boolean ignoreWrongBounds() {
    Set<StoredObject> objects = new HashSet<>(objectsWithWrongRanges);
    objects.addAll(deleteFileChecker.listObjectsWithWrongRanges());
    objects.addAll(context.stateBuilder().getVerifier().listObjectsWithWrongRanges());
    if (!lister.ignoreBounds(objects)) {
      return false;
    }
    builtVersion = null;
    // It holds the results of earlier listings.
    compactionDelay = new CompactionDelay(hasRecentSnapshots);
    return true;
  }

  private List<TableFile> readFiles(List<IcebergFile> listed, IcebergSchema schema) {
    context
        .reservation()
        .setFileCount(
            listed.size(),
            listed.stream()
                .mapToLong(
                    file -> FileReservation.estimateLongLocationBytes(file.object().location()))
                .sum());
    FileBinder binder =
        new FileBinder(
            TableLayout.createLayout(schema.columns(), -1),
            context.location(),
            schema.identities());
    IdentityHashMap<IcebergFile, TableFile> files = new IdentityHashMap<>(listed.size());
    List<IcebergFile> changedFiles = new ArrayList<>();
    for (IcebergFile file : listed) {
      TableFile known = knownFiles.get(file);
      if (known == null || needsReading(known)) {
        changedFiles.add(file);
      } else {
        files.put(file, known);
      }
    }
    // A file keeps its footer when it moves to another manifest or gains a delete file.
    Map<StoredObject, TableFile> previousFiles = new HashMap<>();
    if (files.size() < knownFiles.size()) {
      knownFiles.forEach((file, known) -> {
        if (!files.containsKey(file)) {
          previousFiles.put(file.object(), known);
        }
      });
    }
    List<IcebergFile> unreadFiles = new ArrayList<>();
    for (IcebergFile file : changedFiles) {
      if (file.unsupportedFeature() == null
          && previousFiles.get(file.object()) instanceof TableFile.Parsed readable) {
        files.put(file, applyOverlay(readable, file));
      } else {
        unreadFiles.add(file);
      }
    }
    context.reservation().retainFooters(files.values().stream());
    try {
      unreadFiles.stream()
          .gather(
              CatalogReads.mapUnorderedReads(
                  TableFile.CONCURRENT_FOOTER_READS,
                  file ->
                      Map.entry(file, readFile(file, previousFiles.get(file.object()), binder))))
          .forEach(result -> files.put(result.getKey(), result.getValue()));
    } catch (QueryException refusal) {
      context.reservation().retainFooters(knownFiles.values().stream());
      throw refusal;
    }
    checkDeleteFiles(files, previousFiles, binder);
    knownFiles = files;
    return listed.stream().map(files::get).toList();
  }

  /** Makes those {@code files} unreadable to which an unreadable delete file applies. */
  private void checkDeleteFiles(
      IdentityHashMap<IcebergFile, TableFile> files,
      Map<StoredObject, TableFile> previousFiles,
      FileBinder binder) {
    List<IcebergFile> candidates =
        files.keySet().stream()
            .filter(file ->
                !file.overlay().deletes().isEmpty() && files.get(file) instanceof TableFile.Parsed)
            .toList();
    Map<FileOverlay.DeleteFile, Map<Integer, FileDefect.ValueRange>> rangesByFile =
        lister.listDeleteRanges();
    candidates.forEach(file ->
        file.overlay().deletes().forEach(delete -> rangesByFile.putIfAbsent(delete, Map.of())));
    Map<FileOverlay.DeleteFile, ReadFailure> failures =
        deleteFileChecker.findFailures(rangesByFile, binder, context.reservation()::addFailure);
    for (IcebergFile file : failures.isEmpty() ? List.<IcebergFile>of() : candidates) {
      for (FileOverlay.DeleteFile delete : file.overlay().deletes()) {
        if (failures.get(delete) instanceof ReadFailure failure) {
          files.put(file, describeFailure(file, failure, previousFiles.get(file.object())));
        }
      }
    }
  }

  private TableFile readFile(IcebergFile file, @Nullable TableFile previous, FileBinder binder) {
    try {
      if (file.unsupportedFeature() != null) {
        throw QueryException.createUnsupported(file.unsupportedFeature());
      }
      TableFile.Parsed parsed = TableFile.readFooter(file.object(), context);
      if (!lister.getEqualityColumns().isEmpty() && !file.ranges().isEmpty()) {
        verifyFooter(file, parsed, binder);
      }
      return applyOverlay(parsed, file);
    } catch (QueryException failure) {
      TableFile.rethrowRefusal(failure);
      return describeFailure(file, TableFile.retainFailure(failure, context), previous);
    }
  }

  private void verifyFooter(IcebergFile file, TableFile.Parsed parsed, FileBinder binder) {
    try (FileVerifier verifier =
        new FileVerifier(
            binder, file.object(), parsed.schema(), file.overlay(), context.footers())) {
      if (!verifier.verifyFooter(file.ranges())) {
        objectsWithWrongRanges.add(file.object());
      }
    }
  }

  private TableFile describeFailure(
      IcebergFile file, ReadFailure failure, @Nullable TableFile previous) {
    long failureNanos = TableFile.Unreadable.getFirstFailureNanos(previous, context.clock());
    return new TableFile.Unreadable(
        file.object(), failure, failureNanos, file.overlay(), file.ranges());
  }

  private static TableFile applyOverlay(TableFile.Parsed readable, IcebergFile file) {
    return readable.summary().overlay().equals(file.overlay())
            && readable.summary().ranges().equals(file.ranges())
        ? readable
        : new TableFile.Parsed(
            readable.summary().withOverlay(file.overlay(), file.ranges()), readable.schema());
  }

  /** A damaged file keeps its version if it is restored from a backup. */
  private static boolean needsReading(TableFile file) {
    return file instanceof TableFile.Unreadable unreadable
        && (TableFile.isTransient(unreadable.failure().sqlState())
            || unreadable.failure().sqlState() == SqlState.DATA_CORRUPTED);
  }
}
