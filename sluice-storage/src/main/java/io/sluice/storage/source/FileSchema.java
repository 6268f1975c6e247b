package io.sluice.storage.source;

import com.github.benmanes.caffeine.cache.Interner;
import io.sluice.columnar.NestedType;
import io.sluice.storage.parquet.ColumnChunk;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a table's schema depends on in one file. Files share equal instances, and equal columns.
 *
 * @param nullMembers the indexes of the columns that hold only NULLs, and so fit any type
 * @param exactLeaves the indexes of the leaves with a value that a double cannot hold
 * @param uncertainMembers the indexes of the columns whose statistics do not show whether they, or
 *     their leaves, belong to the other sets
 * @param nullLeaves the indexes of the leaves of nested columns that hold only NULLs
 * @param nullFields further columns and parts of them in which a read has found only NULLs
 */
public record FileSchema(
    ParquetField.Struct root,
    BitSet nullMembers,
    BitSet exactLeaves,
    BitSet uncertainMembers,
    BitSet nullLeaves,
    Set<ParquetField> nullFields) {
  private static final Interner<ParquetField.Struct> ROOTS = Interner.newWeakInterner();
  private static final Interner<ParquetField.Member> MEMBERS = Interner.newWeakInterner();
  private static final Interner<FileSchema> SCHEMAS = Interner.newWeakInterner();

  public static FileSchema summarizeFooter(ParquetFooter footer) {
    BitSet nullMembers = new BitSet();
    BitSet uncertainMembers = new BitSet();
    BitSet nullLeaves = new BitSet();
    List<ParquetField.Member> members = footer.schema().members();
    for (int index = 0; index < members.size(); index++) {
      boolean hasOnlyNulls = footer.rowGroups().isEmpty();
      if (members.get(index).field() instanceof ParquetField.Primitive leaf) {
        hasOnlyNulls = true;
        for (RowGroup rowGroup : footer.rowGroups()) {
          ColumnChunk chunk = rowGroup.chunks()[leaf.leafIndex()];
          hasOnlyNulls &= leaf.isNullType() || chunk.nullCount() == rowGroup.rowCount();
        }
      } else {
        for (ParquetField.Primitive leaf : members.get(index).field().listLeaves()) {
          nullLeaves.set(
              leaf.leafIndex(),
              footer.rowGroups().stream()
                  .map(rowGroup -> rowGroup.chunks()[leaf.leafIndex()])
                  .allMatch(
                      chunk -> chunk.nullCount() == chunk.valueCount() && chunk.min().isNull()));
        }
        markEmptyMaps(members.get(index).field(), nullLeaves);
      }
      nullMembers.set(index, hasOnlyNulls);
      uncertainMembers.set(
          index, !hasOnlyNulls && NullColumnProbe.isUncertain(members.get(index).field(), footer));
    }
    ParquetField.Struct root =
        new ParquetField.Struct(
            footer.schema().definitionLevel(),
            members.stream().map(MEMBERS::intern).toList(),
            false);
    return SCHEMAS.intern(
        new FileSchema(
            ROOTS.intern(root),
            nullMembers,
            findExactLeaves(footer),
            uncertainMembers,
            nullLeaves,
            Set.of()));
  }

  private static BitSet findExactLeaves(ParquetFooter footer) {
    BitSet exactLeaves = new BitSet();
    for (ParquetField.Primitive leaf : footer.schema().listLeaves()) {
      for (RowGroup rowGroup : footer.rowGroups()) {
        ColumnChunk chunk = rowGroup.chunks()[leaf.leafIndex()];
        if (!TypeWidening.fitsDouble(chunk.min(), leaf.getDataType())
            || !TypeWidening.fitsDouble(chunk.max(), leaf.getDataType())) {
          exactLeaves.set(leaf.leafIndex());
        }
      }
    }
    return exactLeaves;
  }

  /** pyarrow counts an empty map among the NULLs of its keys, but not of all its value leaves. */
  private static void markEmptyMaps(ParquetField field, BitSet nullLeaves) {
    switch (field) {
      case ParquetField.Repeated map
          when map.isMap()
              && map.getKey() instanceof ParquetField.Primitive key
              && key.definitionLevel() == map.definitionLevel() + 1
              && nullLeaves.get(key.leafIndex()) ->
          markLeaves(map, nullLeaves);
      case ParquetField.Repeated repeated -> markEmptyMaps(repeated.element(), nullLeaves);
      case ParquetField.Struct struct ->
          struct.members().forEach(member -> markEmptyMaps(member.field(), nullLeaves));
      case ParquetField.Primitive _ -> {}
    }
  }

  private static void markLeaves(ParquetField field, BitSet leaves) {
    field.listLeaves().forEach(leaf -> leaves.set(leaf.leafIndex()));
  }

  /** Returns the type of {@code field}, in which each part of NULLs has Parquet's null type. */
  public NestedType buildValueType(ParquetField field) {
    return field.buildNestedType(part ->
        (part instanceof ParquetField.Primitive leaf && nullLeaves.get(leaf.leafIndex()))
            || (!nullFields.isEmpty() && nullFields.contains(part)));
  }

  /** Returns the type of {@code field}, in which only the {@link #exactLeaves} have a type. */
  public NestedType buildExactType(ParquetField field) {
    return field.buildNestedType(
        part -> part instanceof ParquetField.Primitive leaf && !exactLeaves.get(leaf.leafIndex()));
  }

  /** Returns this schema with further columns and parts of them that hold only NULLs. */
  public FileSchema withNullFields(Set<ParquetField> fields) {
    BitSet united = (BitSet) nullMembers.clone();
    for (int index = 0; index < root.members().size(); index++) {
      if (fields.contains(root.members().get(index).field())) {
        united.set(index);
      }
    }
    BitSet unitedLeaves = (BitSet) nullLeaves.clone();
    fields.forEach(field -> markLeaves(field, unitedLeaves));
    return SCHEMAS.intern(
        new FileSchema(root, united, exactLeaves, uncertainMembers, unitedLeaves, fields));
  }

  /** Returns this schema with further leaves that have a value that a double cannot hold. */
  public FileSchema withExactLeaves(BitSet leafIndexes) {
    BitSet united = (BitSet) exactLeaves.clone();
    united.or(leafIndexes);
    return SCHEMAS.intern(
        new FileSchema(root, nullMembers, united, uncertainMembers, nullLeaves, nullFields));
  }

  /** Returns the folded form of each name that occurs in several spellings among {@code names}. */
  public static Set<String> findAmbiguousNames(Collection<String> names) {
    Set<String> foldedNames = new HashSet<>();
    return names.stream()
        .distinct()
        .map(FileSchema::foldName)
        .filter(name -> !foldedNames.add(name))
        .collect(Collectors.toSet());
  }

  /** Returns the key under which names that differ only in case are equal. */
  public static String foldName(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
