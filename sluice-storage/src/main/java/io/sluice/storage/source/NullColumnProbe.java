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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Reads columns to find out whether they have only NULLs. A footer cannot tell that of a list, a
 * struct or a column without statistics.
 */
public final class NullColumnProbe implements MemoryBudget {
  /** A chunk of NULLs has page headers, and levels that take less than a byte each. */
  private static final int MAX_HEADER_BYTES = 1024;

  private final MemoryAccount memory;

  private NullColumnProbe(FooterCache footers) {
    this.memory = footers.getPool().createQueryMemory().createAccount();
  }

  /**
   * Returns the columns among {@code foldedNames}, and the members of their structs, that have only
   * NULLs, and the leaves of the lists and maps among them that have no element. Blocks.
   */
  public static Set<ParquetField> findNullFields(
      StoredObject object, Set<String> foldedNames, FooterCache footers) {
    ParquetFooter footer = footers.getFooter(object);
    Set<ParquetField> nullFields = new HashSet<>();
    Predicate<FieldProjection> isReadable =
        projection -> tryRead(object, footer, projection, footers);
    for (ParquetField.Member member : footer.schema().members()) {
      if (foldedNames.contains(FileSchema.foldName(member.name()))) {
        collectNullFields(member.field(), footer, isReadable, nullFields);
      }
    }
    return Set.copyOf(nullFields);
  }

  /** Returns whether {@code field} has no element, or false if it is unreadable or within a list. Blocks. */
  static boolean isEmpty(
      ParquetField.Repeated field, StoredObject object, ParquetFooter footer, FooterCache footers) {
    try {
      return field.repetitionLevel() == 1 && mayLackValues(field, footer) && tryRead(object, footer, projectAsEmpty(field), footers);
    } catch (QueryException failure) {
      if (failure.getSqlState() != SqlState.DATA_CORRUPTED
          && failure.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw failure;
      }
      return false;
    }
  }

  private static FieldProjection projectAsEmpty(ParquetField.Repeated field) {
    return new FieldProjection.OnlyEmpty(DataType.JSON, field, true);
  }

  /** Each leaf has the levels of all its ancestors, so a member is read without its structs. */
  private static void collectNullFields(
      ParquetField field,
      ParquetFooter footer,
      Predicate<FieldProjection> isReadable,
      Set<ParquetField> nullFields) {
    boolean mayLackValues = mayLackValues(field, footer);
    if (mayLackValues
        && field.definitionLevel() > 0
        && isReadable.test(new FieldProjection.OnlyNull(DataType.JSON, field))) {
      nullFields.add(field);
    } else if (mayLackValues
        && field instanceof ParquetField.Repeated repeated
        && isReadable.test(projectAsEmpty(repeated))) {
      nullFields.addAll(field.listLeaves());
    } else if (field instanceof ParquetField.Struct struct) {
      struct
          .members()
          .forEach(member -> collectNullFields(member.field(), footer, isReadable, nullFields));
    }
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
      StoredObject object, ParquetFooter footer, FieldProjection projection, FooterCache footers) {
    NullColumnProbe budget = new NullColumnProbe(footers);
    try {
      new BatchReader(footers.getStore(), budget)
          .readBatches(
              object,
              footer.rowGroups(),
              List.of(new ColumnBinding.Stored(projection)),
              (_, _, _) -> {});
      return true;
    } catch (QueryException failure) {
      if (failure.getSqlState() != SqlState.DATATYPE_MISMATCH) {
        throw failure;
      }
      return false;
    } finally {
      budget.memory.releaseAll();
    }
  }
}
