package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.iceberg.MetadataDirectory;
import io.sluice.storage.iceberg.UnreadableCommitException;
import io.sluice.storage.store.DirectoryPresence;
import io.sluice.storage.store.ObjectStore;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** A directory whose subdirectories are Iceberg tables or tables of plain Parquet files. */
final class DirectoryNamespace implements TableNamespace {
  private final ObjectStore store;
  private final String location;
  private final DirectoryPresence presence;
  private final boolean guessesIcebergVersion;

  DirectoryNamespace(ObjectStore store, String location, boolean guessesIcebergVersion) {
    this.guessesIcebergVersion = guessesIcebergVersion;
    this.store = store;
    this.location = location;
    this.presence = new DirectoryPresence(location);
  }

  /** Fails with 0A000 if the directory is itself a table, whose parts would appear as tables. */
  @Override
  public Set<String> listTableNames() {
    Set<String> names = new HashSet<>(store.listDirectories(location));
    presence.recordDevice();
    names.forEach(name -> ForeignFormats.checkHiddenEntry(getTableLocation(name)));
    if (names.contains(MetadataDirectory.NAME)) {
      store.visitChildren(
          getTableLocation(MetadataDirectory.NAME),
          (_, file) -> ForeignFormats.checkFile(location, file.location()));
    }
    names.removeIf(ObjectStore::isHiddenName);
    return names;
  }

  @Override
  public String getTableLocation(String name) {
    return location + "/" + name;
  }

  @Override
  public Supplier<TableState> createReader(String name, TableContext context) {
    Supplier<TableState> reader = createFormatReader(context);
    return () -> {
      try {
        return reader.get();
      } catch (QueryException failure) {
        throw presence.isDeleted()
            ? UnreadableCommitException.markFailure(failure, false)
            : failure;
      }
    };
  }

  private Supplier<TableState> createFormatReader(TableContext context) {
    MetadataDirectory metadataDirectory =
        new MetadataDirectory(
            store,
            context.location(),
            guessesIcebergVersion,
            context.footers().getParseMemory(),
            context.reservation()::setMetadataBytes);
    DirectoryTable directoryTable = new DirectoryTable(context);
    IcebergTable icebergTable = new IcebergTable(context, true, null);
    return () -> {
      MetadataDirectory.Selection current = metadataDirectory.findCurrentMetadata();
      if (current == null) {
        return directoryTable.refreshState();
      }
      int laterFileCount = current.laterFileCount();
      return icebergTable
          .refreshState(current.metadata())
          .withSkippedFiles(
              laterFileCount,
              laterFileCount == 0
                  ? null
                  : new SkipWarning(
                      "Iceberg metadata files that are later than version-hint.text",
                      laterFileCount,
                      context.location() + "/" + MetadataDirectory.NAME));
    };
  }
}
