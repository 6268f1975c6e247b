package io.sluice.storage.source;

import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.parquet.ColumnChunk;
import io.sluice.storage.parquet.FieldProjection;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.StoredObject;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Reads columns to find out whether they have only NULLs. A footer cannot tell that of a list, a
 * struct or a column without statistics. Nor can it tell whether a double holds the last one, or a
 * long decimal.
 */
public final class NullColumnProbe implements MemoryBudget {
  /** A chunk of NULLs has page headers, and levels that take less than a byte each. */
  private static final int MAX_HEADER_BYTES = 1024;

  private final MemoryAccount memory;

  private NullColumnProbe(FooterCache footers) {
    this.memory = footers.getPool().createQueryMemory().createAccount();
  }

  /**
   * Returns the columns among {@code foldedNames}, and their parts, that have only NULLs. Blocks.
   */
  public static Set<ParquetField> findNullFields(
      StoredObject object, Set<String> foldedNames, FooterCache footers) {
    ParquetFooter footer = footers.getFooter(object);
    Set<ParquetField> nullFields = new HashSet<>();
    for (ParquetField.Member member : footer.schema().members()) {
      if (foldedNames.contains(FileSchema.foldName(member.name()))) {
        collectNullFields(
            member.field(), field -> hasOnlyNulls(field, object, footer, footers), nullFields);
      }
    }
    return Set.copyOf(nullFields);
  }

  /**
   * Returns the indexes of the leaves of the columns among {@code foldedNames} that have a value
   * that a double cannot hold, although their bounds do not show it. Blocks.
   *
   * @param batchListener runs after each batch of rows
   */
  public static BitSet findExactLeaves(
      StoredObject object, Set<String> foldedNames, Runnable batchListener, FooterCache footers) {
    ParquetFooter footer = footers.getFooter(object);
    BitSet exactLeaves = new BitSet();
    footer.schema().members().stream()
        .filter(member -> foldedNames.contains(FileSchema.foldName(member.name())))
        .flatMap(member -> member.field().listLeaves().stream())
        .filter(leaf -> mayExceedDouble(leaf, footer))
        .forEach(leaf -> {
          FieldProjection values =
              new FieldProjection.Scalar(
                  leaf.getDataType(),
                  leaf,
                  value -> {
                    if (!exactLeaves.get(leaf.leafIndex())
                        && !TypeWidening.fitsDouble(value, leaf.getDataType())) {
                      exactLeaves.set(leaf.leafIndex());
                    }
                    return value;
                  });
          BooleanSupplier isComplete =
              () -> {
                batchListener.run();
                return exactLeaves.get(leaf.leafIndex());
              };
          FieldProjection projection = projectPath(footer.schema(), leaf, values);
          try {
            tryRead(object, footer, projection, isComplete, footers);
          } catch (QueryException failure) {
            // One list may never fit the pool. Scans still check each value that they convert.
            if (failure.getSqlState() != SqlState.OUT_OF_MEMORY
                || !(projection instanceof FieldProjection.Repeated)) {
              throw failure;
            }
          }
        });
    return exactLeaves;
  }

  /** Returns whether only a read can tell which other types the column {@code field} fits. */
  static boolean isUncertain(ParquetField field, ParquetFooter footer) {
    return field.listLeaves().stream()
        .anyMatch(leaf ->
            mayExceedDouble(leaf, footer)
                || (streamChunks(leaf, footer).anyMatch(chunk -> chunk.nullCount() < 0)
                    && mayLackValues(leaf, footer)));
  }

  /** Returns whether the bounds of a chunk leave open whether a double holds its values. */
  private static boolean mayExceedDouble(ParquetField.Primitive leaf, ParquetFooter footer) {
    DataType type = leaf.getDataType();
    return TypeWidening.mayExceedDouble(type)
        && streamChunks(leaf, footer)
            .anyMatch(chunk ->
                chunk.nullCount() != chunk.valueCount()
                    && TypeWidening.fitsDouble(chunk.min(), type)
                    && TypeWidening.fitsDouble(chunk.max(), type)
                    && !(TypeWidening.fitsDoubleUpTo(chunk.min(), type)
                        && TypeWidening.fitsDoubleUpTo(chunk.max(), type)));
  }

  private static Stream<ColumnChunk> streamChunks(
      ParquetField.Primitive leaf, ParquetFooter footer) {
    return footer.rowGroups().stream().map(rowGroup -> rowGroup.chunks()[leaf.leafIndex()]);
  }

  /**
   * Returns whether {@code field} has only NULLs, as the elements of empty lists and maps have.
   * Returns false if it is unreadable. Blocks.
   */
  static boolean hasOnlyNulls(
      ParquetField field, StoredObject object, ParquetFooter footer, FooterCache footers) {
    return field.definitionLevel() > 0
        && mayLackValues(field, footer)
        && tryRead(
            object,
            footer,
            projectPath(
                footer.schema(), field, new FieldProjection.OnlyNull("", DataType.JSON, field)),
            () -> false,
            footers);
  }

  private static void collectNullFields(
      ParquetField field, Predicate<ParquetField> hasOnlyNulls, Set<ParquetField> nullFields) {
    if (hasOnlyNulls.test(field)) {
      nullFields.add(field);
    } else if (field instanceof ParquetField.Repeated repeated) {
      collectNullFields(repeated.element(), hasOnlyNulls, nullFields);
    } else if (field instanceof ParquetField.Struct struct) {
      struct
          .members()
          .forEach(member -> collectNullFields(member.field(), hasOnlyNulls, nullFields));
    }
  }

  /** Reads only {@code target} in {@code field}. Its leaves have the levels of all its structs. */
  private static FieldProjection projectPath(
      ParquetField field, ParquetField target, FieldProjection targetProjection) {
    if (field.equals(target)) {
      return targetProjection;
    } else if (field instanceof ParquetField.Repeated repeated) {
      FieldProjection element = projectPath(repeated.element(), target, targetProjection);
      return new FieldProjection.Repeated(
          DataType.createArray(element.type()), repeated, null, element);
    }
    ParquetField.Primitive leaf = target.listLeaves().getFirst();
    return projectPath(
        ((ParquetField.Struct) field)
            .members().stream()
                .map(ParquetField.Member::field)
                .filter(member -> member.listLeaves().contains(leaf))
                .findFirst()
                .orElseThrow(),
        target,
        targetProjection);
  }

  @Override
  public synchronized void reserve(long bytes) {
    memory.reserve(bytes);
  }

  @Override
  public synchronized void release(long bytes) {
    memory.release(bytes);
  }

  private static boolean mayLackValues(ParquetField field, ParquetFooter footer) {
    return !field.listLeaves().isEmpty()
        && footer.rowGroups().stream()
            .allMatch(rowGroup ->
                field.listLeaves().stream()
                    .allMatch(leaf -> mayLackValues(rowGroup.chunks()[leaf.leafIndex()])));
  }

  private static boolean mayLackValues(ColumnChunk chunk) {
    return chunk.nullCount() == chunk.valueCount()
        || (chunk.min().isNull()
            && chunk.uncompressedBytes() <= MAX_HEADER_BYTES + chunk.valueCount());
  }

  private static boolean tryRead(
      StoredObject object,
      ParquetFooter footer,
      FieldProjection projection,
      BooleanSupplier isComplete,
      FooterCache footers) {
    NullColumnProbe budget = new NullColumnProbe(footers);
    try {
      new BatchReader(footers.getStore(), budget)
          .readBatches(
              object,
              footer.withoutStatistics().rowGroups(),
              List.of(new ColumnBinding.Stored(projection)),
              isComplete,
              (_, _, _) -> {});
      return true;
    } catch (QueryException failure) {
      if (failure.getSqlState() != SqlState.DATATYPE_MISMATCH
          && failure.getSqlState() != SqlState.DATA_CORRUPTED
          && failure.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw failure;
      }
      return false;
    } finally {
      budget.memory.releaseAll();
    }
  }
}
