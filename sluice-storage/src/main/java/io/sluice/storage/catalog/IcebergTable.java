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
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Tracks one Iceberg table. Only new manifests and new files are read. Not thread-safe. */
final class IcebergTable {
  private final TableContext context;
  private final IcebergFileLister lister;
  private final CompactionDelay compactionDelay;
  private final DeleteFileChecker deleteFileChecker;
  private IdentityHashMap<IcebergFile, TableFile> knownFiles = new IdentityHashMap<>();
  private TableState state = TableState.EMPTY;

  /** What {@link #state} was built from, or null if building it again may give another result. */
  private @Nullable IcebergVersion builtVersion;

  /** For {@code hasRecentSnapshots}, see {@link CompactionDelay}. */
  IcebergTable(TableContext context, boolean hasRecentSnapshots, @Nullable String credentialScope) {
    this.compactionDelay = new CompactionDelay(hasRecentSnapshots);
    this.context = context;
    this.deleteFileChecker = new DeleteFileChecker(context.footers());
    this.lister =
        new IcebergFileLister(
            context.footers().getStore(),
            credentialScope,
            context.footers().getParseMemory(),
            context.tenantColumn());
  }

  /** Returns the state that {@code metadata} describes. Blocks. */
  TableState refreshState(TableMetadata metadata) {
    IcebergVersion version = IcebergVersion.describeMetadata(metadata);
    if (!version.equals(builtVersion) || context.isStateOutdated()) {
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

  private List<TableFile> readFiles(List<IcebergFile> listed, IcebergSchema schema) {
    context
        .reservation()
        .setFileCount(
            listed.size(),
            listed.stream()
                .mapToLong(
                    file -> FileReservation.estimateLongLocationBytes(file.object().location()))
                .sum());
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
              CatalogReads.mapReads(
                  TableFile.CONCURRENT_FOOTER_READS,
                  file -> Map.entry(file, readFile(file, previousFiles.get(file.object())))))
          .forEach(result -> files.put(result.getKey(), result.getValue()));
    } catch (QueryException refusal) {
      context.reservation().retainFooters(knownFiles.values().stream());
      throw refusal;
    }
    checkDeleteFiles(files, previousFiles, schema);
    knownFiles = files;
    return listed.stream().map(files::get).toList();
  }

  /** Makes those {@code files} unreadable to which an unreadable delete file applies. */
  private void checkDeleteFiles(
      IdentityHashMap<IcebergFile, TableFile> files,
      Map<StoredObject, TableFile> previousFiles,
      IcebergSchema schema) {
    List<IcebergFile> candidates =
        files.keySet().stream()
            .filter(file ->
                !file.overlay().deletes().isEmpty() && files.get(file) instanceof TableFile.Parsed)
            .toList();
    Map<FileOverlay.DeleteFile, QueryException> failures =
        deleteFileChecker.findFailures(
            candidates.stream()
                .flatMap(file -> file.overlay().deletes().stream())
                .collect(Collectors.toSet()),
            new FileBinder(
                TableLayout.createLayout(schema.columns(), -1),
                context.location(),
                schema.identities()));
    for (IcebergFile file : failures.isEmpty() ? List.<IcebergFile>of() : candidates) {
      for (FileOverlay.DeleteFile delete : file.overlay().deletes()) {
        if (failures.get(delete) instanceof QueryException failure) {
          files.put(file, describeFailure(file, failure, previousFiles.get(file.object())));
        }
      }
    }
  }

  private TableFile readFile(IcebergFile file, @Nullable TableFile previous) {
    try {
      if (file.unsupportedFeature() != null) {
        throw QueryException.createUnsupported(file.unsupportedFeature());
      }
      return applyOverlay(TableFile.readFooter(file.object(), context), file);
    } catch (QueryException failure) {
      TableFile.rethrowRefusal(failure);
      return describeFailure(file, failure, previous);
    }
  }

  private TableFile describeFailure(
      IcebergFile file, QueryException failure, @Nullable TableFile previous) {
    long failureNanos = TableFile.Unreadable.getFirstFailureNanos(previous, context.clock());
    return new TableFile.Unreadable(
        file.object(), failure, failureNanos, file.overlay(), file.ranges());
  }

  private static TableFile applyOverlay(TableFile.Parsed readable, IcebergFile file) {
    return readable.summary().overlay().equals(file.overlay())
        ? readable
        : new TableFile.Parsed(readable.summary().withOverlay(file.overlay()), readable.schema());
  }

  /** A damaged file keeps its version if it is restored from a backup. */
  private static boolean needsReading(TableFile file) {
    return file instanceof TableFile.Unreadable unreadable
        && (TableFile.isTransient(unreadable.failure())
            || unreadable.failure().getSqlState() == SqlState.DATA_CORRUPTED);
  }
}
