package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.columnar.NestedType;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.FileSchema;
import io.sluice.storage.source.NullColumnProbe;
import io.sluice.storage.source.ReadFailure;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Reads the columns whose types differ between files, to find the files that have only NULLs, and
 * so fit any type, or numbers that do not fit a double. A table without such a difference pays
 * nothing. Not thread-safe.
 */
final class NullColumnResolver {
  private static final int CONCURRENT_PROBES = 16;

  private final TableContext context;
  private final Set<String> foldedNames = new HashSet<>();

  /** Those of {@link #foldedNames} that the statistics alone would widen to floating point. */
  private final Set<String> floatingPointNames = new HashSet<>();

  /** The result for each probed file. */
  private IdentityHashMap<TableFile, TableFile> resolvedFiles = new IdentityHashMap<>();

  private LongDecimalFinder longDecimals;
  private List<String> uncertainKeys = List.of();

  /**
   * The files whose last probe was denied. They count as unreadable, since their types are unknown,
   * and are probed again.
   */
  private IdentityHashMap<TableFile, TableFile> deniedFiles = new IdentityHashMap<>();

  NullColumnResolver(TableContext context) {
    this.context = context;
    this.longDecimals = new LongDecimalFinder(Set.of(), context.footers());
  }

  /** Returns whether {@link #resolveFiles} would now give another result for the same files. */
  boolean pollNewResult() {
    return longDecimals.pollNewValue() || !deniedFiles.isEmpty();
  }

  /** Returns whether {@link #resolveFiles} may return other files than it is given. */
  boolean hasConflicts() {
    return !foldedNames.isEmpty();
  }

  /** Makes the next {@link #addConflicts} add {@code keys}. */
  void setUncertainKeys(List<String> keys) {
    uncertainKeys = keys;
  }

  /** Adds the columns of {@code state} that have a conflict, and returns whether any is new. */
  boolean addConflicts(TableState state, Stream<TableFile> files) {
    List<String> names = new ArrayList<>(state.defects().listColumnNames());
    Set<FileSchema> schemas = Collections.newSetFromMap(new IdentityHashMap<>());
    files.forEach(file -> {
      if (file instanceof TableFile.Parsed parsed) {
        schemas.add(parsed.schema());
      }
    });
    Set<String> uncertainNames = findUncertainNames(schemas);
    names.addAll(uncertainNames);
    names.addAll(uncertainKeys);
    boolean hasNewName = false;
    Map<String, NestedType> nestedTypesByName = new HashMap<>();
    for (Column column :
        state.snapshot() == null ? List.<Column>of() : state.snapshot().getColumns()) {
      String name = FileSchema.foldName(column.name());
      if (column.nestedType() instanceof NestedType type && type.containsObjects()) {
        nestedTypesByName.put(name, type);
      }
      if (uncertainNames.contains(name) && mayRoundValues(column, schemas)) {
        hasNewName |= floatingPointNames.add(name);
      }
    }
    for (FileSchema schema : nestedTypesByName.isEmpty() ? Set.<FileSchema>of() : schemas) {
      for (ParquetField.Member member : schema.root().members()) {
        if (nestedTypesByName.get(FileSchema.foldName(member.name())) instanceof NestedType merged
            && NestedTypeMerger.hasMemberConflict(schema.buildValueType(member.field()), merged)) {
          names.add(member.name());
        }
      }
    }
    hasNewName |= foldedNames.addAll(names.stream().map(FileSchema::foldName).toList());
    if (hasNewName) {
      resolvedFiles.clear();
      longDecimals = new LongDecimalFinder(floatingPointNames, context.footers());
    }
    return hasNewName;
  }

  /** Returns whether a floating-point part of {@code column} is exact in an uncertain file. */
  private static boolean mayRoundValues(Column column, Set<FileSchema> schemas) {
    NestedType merged =
        Objects.requireNonNullElse(column.nestedType(), NestedType.createPlain(column.type()));
    return schemas.stream()
        .flatMap(
            schema -> schema.uncertainMembers().stream().mapToObj(schema.root().members()::get))
        .filter(member -> member.name().equalsIgnoreCase(column.name()))
        .distinct()
        .map(member -> member.field().buildNestedType())
        .anyMatch(
            stored -> !merged.equals(NestedTypeMerger.excludeRounding(merged, stored, stored)));
  }

  /**
   * Returns the folded names of the columns that have several types and are uncertain in a file.
   */
  private static Set<String> findUncertainNames(Set<FileSchema> schemas) {
    Set<ParquetField.Member> members = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<ParquetField.Struct> roots = Collections.newSetFromMap(new IdentityHashMap<>());
    for (FileSchema schema : schemas) {
      roots.add(schema.root());
      schema.uncertainMembers().stream()
          .mapToObj(schema.root().members()::get)
          .forEach(members::add);
    }
    if (members.isEmpty()) {
      return Set.of();
    }
    Map<String, NestedType> typesByName = new HashMap<>();
    members.forEach(member ->
        typesByName.put(FileSchema.foldName(member.name()), member.field().buildNestedType()));
    members.clear();
    roots.forEach(root -> members.addAll(root.members()));
    Set<String> names = new HashSet<>();
    for (ParquetField.Member member : members) {
      String name = FileSchema.foldName(member.name());
      if (typesByName.get(name) instanceof NestedType type
          && !type.equals(member.field().buildNestedType())) {
        names.add(name);
      }
    }
    return names;
  }

  /** Returns {@code files} with schemas that list all their columns of NULLs. Blocks. */
  List<TableFile> resolveFiles(List<TableFile> files) {
    if (foldedNames.isEmpty()) {
      return files;
    }
    files.stream()
        .filter(file -> !resolvedFiles.containsKey(file) || deniedFiles.containsKey(file))
        .toList()
        .stream()
        .gather(
            CatalogReads.mapUnorderedReads(
                CONCURRENT_PROBES, file -> Map.entry(file, probeFile(file))))
        .forEach(result -> resolvedFiles.put(result.getKey(), result.getValue()));
    IdentityHashMap<TableFile, TableFile> retained = new IdentityHashMap<>(files.size());
    files.forEach(file -> retained.put(file, resolvedFiles.get(file)));
    resolvedFiles = retained;
    deniedFiles = new IdentityHashMap<>();
    retained.forEach((file, resolved) -> {
      if (file instanceof TableFile.Parsed && resolved instanceof TableFile.Unreadable) {
        deniedFiles.put(file, resolved);
      }
    });
    longDecimals.searchFiles(
        files.stream()
            .filter(file ->
                file instanceof TableFile.Parsed parsed && mayHaveExactValues(parsed.schema()))
            .map(TableFile::object)
            .toList());
    retained.replaceAll((_, resolved) -> addLongDecimals(resolved));
    return files.stream().map(retained::get).toList();
  }

  /**
   * Returns the same instance unless more has been found, because results are cached by identity.
   */
  private TableFile addLongDecimals(TableFile file) {
    if (file instanceof TableFile.Parsed(CatalogFile summary, FileSchema schema)) {
      BitSet newLeaves = longDecimals.getExactLeaves(file.object());
      newLeaves.andNot(schema.exactLeaves());
      if (!newLeaves.isEmpty()) {
        return new TableFile.Parsed(summary, schema.withExactLeaves(newLeaves));
      }
    }
    return file;
  }

  private boolean mayHaveExactValues(FileSchema schema) {
    return !floatingPointNames.isEmpty()
        && schema.uncertainMembers().stream()
            .mapToObj(schema.root().members()::get)
            .anyMatch(member -> floatingPointNames.contains(FileSchema.foldName(member.name())));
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
      if (ObjectStore.isDenial(failure)) {
        long failureNanos =
            TableFile.Unreadable.getFirstFailureNanos(deniedFiles.get(file), context.clock());
        return new TableFile.Unreadable(
            file.object(),
            ReadFailure.summarizeException(failure),
            failureNanos,
            FileOverlay.NONE,
            Map.of());
      } else if (TableFile.isTransient(failure)) {
        throw failure;
      }
      // The column keeps its type, and the queries that need it fail.
      return file;
    }
  }
}
