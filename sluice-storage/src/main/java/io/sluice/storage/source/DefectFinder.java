package io.sluice.storage.source;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Describes what cannot be read of a table's files under one schema.
 *
 * @param overriddenKeys the {@linkplain HivePartitions#findOverriddenKeys overridden keys} of any
 *     readable file, which an unreadable one may override too
 */
public record DefectFinder(FileBinder binder, Set<String> overriddenKeys) {

  /**
   * Returns the defects of a file that has a footer, which is read only if there are any, or if a
   * writer is untrusted.
   */
  public List<FileDefect> findDefects(
      StoredObject object, FileSchema schema, FileOverlay overlay, FooterCache footers) {
    FileSchema verifiedSchema;
    try {
      verifiedSchema =
          binder.untrustedWriters().isEmpty() ? schema : verifySchema(object, schema, footers);
    } catch (QueryException failure) {
      if (!ObjectStore.isDenial(failure)) {
        throw failure;
      }
      return List.of(
          describeUnreadableFile(
              object, overlay, Map.of(), ReadFailure.summarizeException(failure)));
    }
    ColumnBinding[] bindings;
    try {
      bindings = binder.bindColumns(object, verifiedSchema, overlay);
    } catch (QueryException failure) {
      return List.of(
          describeUnreadableFile(
              object, overlay, Map.of(), ReadFailure.summarizeException(failure)));
    }
    List<FileDefect> defects = new ArrayList<>();
    List<ChunkStatistics> statistics = null;
    boolean isDenied = false;
    for (int index = 0; index < bindings.length; index++) {
      if (bindings[index] instanceof ColumnBinding.Constant constant && constant.defect() != null) {
        if (statistics == null) {
          ParquetFooter footer = tryReadFooter(object, footers);
          isDenied = footer == null;
          statistics = summarizeColumns(bindings, footer);
        }
        if (isDeleteKey(overlay, index)) {
          return List.of(
              new FileDefect(
                  object.location(),
                  null,
                  SqlState.DATATYPE_MISMATCH,
                  FileDefect.appendLocation(constant.defect(), object.location()),
                  statistics,
                  isDenied));
        }
        defects.add(
            new FileDefect(
                object.location(),
                binder.layout().columns().get(index).name(),
                SqlState.DATATYPE_MISMATCH,
                constant.defect().intern(),
                statistics,
                isDenied));
      }
    }
    return List.copyOf(defects);
  }

  /**
   * Describes a file whose footer is unreadable. Only its partition values and {@code ranges}, by
   * column index, are known.
   */
  public FileDefect describeUnreadableFile(
      StoredObject object,
      FileOverlay overlay,
      Map<Integer, FileDefect.ValueRange> ranges,
      ReadFailure failure) {
    List<ChunkStatistics> statistics =
        new ArrayList<>(
            Collections.nCopies(binder.layout().columns().size(), ChunkStatistics.UNKNOWN));
    ranges.forEach((index, range) ->
        statistics.set(index, new ChunkStatistics(range.min(), range.max(), -1, -1, 0)));
    binder
        .bindPartitions(object, overlay, overriddenKeys)
        .forEach((index, constant) -> statistics.set(index, describeConstant(constant)));
    return new FileDefect(
        object.location(),
        null,
        failure.sqlState(),
        failure.message(),
        statistics,
        failure.isDenial());
  }

  /** Reads the columns in which, according to an untrusted writer, a leaf has only NULLs. */
  private FileSchema verifySchema(StoredObject object, FileSchema schema, FooterCache footers) {
    ParquetFooter footer = footers.getFooter(object);
    if (binder.trustsWriter(footer)) {
      return schema;
    }
    List<ParquetField.Member> members = schema.root().members();
    Set<String> foldedNames =
        IntStream.range(0, members.size())
            .filter(index ->
                schema.nullMembers().get(index)
                    || members.get(index).field().listLeaves().stream()
                        .anyMatch(leaf -> schema.nullLeaves().get(leaf.leafIndex())))
            .mapToObj(index -> FileSchema.foldName(members.get(index).name()))
            .collect(Collectors.toSet());
    return FileSchema.summarizeFooter(footer.withoutStatistics())
        .withNullFields(NullColumnProbe.findNullFields(object, foldedNames, footers))
        .withExactLeaves(schema.exactLeaves());
  }

  private static boolean isDeleteKey(FileOverlay overlay, int columnIndex) {
    return overlay.deletes().stream()
        .anyMatch(file ->
            file instanceof FileOverlay.EqualityDeletes deletes
                && deletes.columnIndexes().contains(columnIndex));
  }

  private static @Nullable ParquetFooter tryReadFooter(StoredObject object, FooterCache footers) {
    try {
      return footers.getFooter(object);
    } catch (QueryException failure) {
      if (!ObjectStore.isDenial(failure)) {
        throw failure;
      }
      return null;
    }
  }

  private List<ChunkStatistics> summarizeColumns(
      ColumnBinding[] bindings, @Nullable ParquetFooter footer) {
    return Arrays.stream(bindings)
        .map(binding ->
            switch (binding) {
              case ColumnBinding.MapEntry _, ColumnBinding.JsonPart _ -> ChunkStatistics.UNKNOWN;
              case ColumnBinding.Constant constant -> describeConstant(constant);
              case ColumnBinding.Stored stored ->
                  footer == null
                      ? ChunkStatistics.UNKNOWN
                      : summarizeChunks(stored, binder.dropUntrustedStatistics(footer).rowGroups());
            })
        .toList();
  }

  private static ChunkStatistics describeConstant(ColumnBinding.Constant constant) {
    return constant.defect() == null
        ? ChunkStatistics.describeConstant(constant.value(), 1)
        : ChunkStatistics.UNKNOWN;
  }

  /**
   * The result needs no verification: a scan that it admits still reads the file, and fails on a
   * row that contradicts it.
   */
  private static ChunkStatistics summarizeChunks(
      ColumnBinding.Stored binding, List<RowGroup> rowGroups) {
    ColumnBounds bounds = new ColumnBounds(binding.field().type(), rowGroups.size());
    rowGroups.forEach(
        rowGroup -> bounds.appendRun(binding.getStatistics(rowGroup), rowGroup.rowCount()));
    ColumnBounds merged = bounds.mergeRuns();
    int nullCount = merged.mayHaveNulls(0) ? -1 : 0;
    return new ChunkStatistics(
        merged.getMins().getValue(0),
        merged.getMaxes().getValue(0),
        merged.hasOnlyNulls(0) ? 1 : nullCount,
        -1,
        0);
  }
}
