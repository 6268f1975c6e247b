package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.columnar.NestedType;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.source.FileSchema;
import io.sluice.storage.source.NullColumnProbe;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Finds the files that have only NULLs in a column whose types conflict, and so fit any type. A
 * table without such a conflict pays nothing. Not thread-safe.
 */
final class NullColumnResolver {
  private static final int CONCURRENT_PROBES = 16;

  private final TableContext context;
  private final Set<String> foldedNames = new HashSet<>();

  /** The result for each probed file. */
  private IdentityHashMap<TableFile, TableFile> resolvedFiles = new IdentityHashMap<>();

  NullColumnResolver(TableContext context) {
    this.context = context;
  }

  /** Adds the columns of {@code state} that have a conflict, and returns whether any is new. */
  boolean addConflicts(TableState state, Stream<TableFile> files) {
    List<String> names = new ArrayList<>(state.defects().listColumnNames());
    Map<String, NestedType> nestedTypesByName = new HashMap<>();
    for (Column column :
        state.snapshot() == null ? List.<Column>of() : state.snapshot().getColumns()) {
      if (column.nestedType() instanceof NestedType type && type.containsObjects()) {
        nestedTypesByName.put(FileSchema.foldName(column.name()), type);
      }
    }
    Set<FileSchema> schemas = Collections.newSetFromMap(new IdentityHashMap<>());
    if (!nestedTypesByName.isEmpty()) {
      files.forEach(file -> {
        if (file instanceof TableFile.Parsed parsed) {
          schemas.add(parsed.schema());
        }
      });
    }
    for (FileSchema schema : schemas) {
      for (ParquetField.Member member : schema.root().members()) {
        if (nestedTypesByName.get(FileSchema.foldName(member.name())) instanceof NestedType merged
            && NestedTypeMerger.hasMemberConflict(schema.buildValueType(member.field()), merged)) {
          names.add(member.name());
        }
      }
    }
    boolean hasNewName = foldedNames.addAll(names.stream().map(FileSchema::foldName).toList());
    if (hasNewName) {
      resolvedFiles.clear();
    }
    return hasNewName;
  }

  /** Returns {@code files} with schemas that list all their columns of NULLs. Blocks. */
  List<TableFile> resolveFiles(List<TableFile> files) {
    if (foldedNames.isEmpty()) {
      return files;
    }
    files.stream().filter(file -> !resolvedFiles.containsKey(file)).toList().stream()
        .gather(
            Gatherers.mapConcurrent(CONCURRENT_PROBES, file -> Map.entry(file, probeFile(file))))
        .forEach(result -> resolvedFiles.put(result.getKey(), result.getValue()));
    IdentityHashMap<TableFile, TableFile> retained = new IdentityHashMap<>(files.size());
    files.forEach(file -> retained.put(file, resolvedFiles.get(file)));
    resolvedFiles = retained;
    return files.stream().map(retained::get).toList();
  }

  private TableFile probeFile(TableFile file) {
    if (!(file instanceof TableFile.Parsed(CatalogFile summary, FileSchema schema))) {
      return file;
    }
    try {
      Set<ParquetField> nullFields =
          NullColumnProbe.findNullFields(file.object(), foldedNames, context.footers());
      return nullFields.isEmpty()
          ? file
          : new TableFile.Parsed(summary, schema.withNullFields(nullFields));
    } catch (QueryException failure) {
      TableFile.rethrowRefusal(failure);
      if (TableFile.isTransient(failure)) {
        throw failure;
      }
      // The column keeps its type, and the queries that need it fail.
      return file;
    }
  }
}
