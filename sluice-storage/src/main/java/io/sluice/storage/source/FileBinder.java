package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.parquet.FieldProjection;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.store.StoredObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds a table's columns in its files: by name and partition directory below {@code location}, or
 * by {@code identities} if the table has those.
 *
 * @param untrustedWriters the sorted {@linkplain ParquetFooter#writerHash hashes} of the writers
 *     whose statistics are ignored
 */
public record FileBinder(
    TableLayout layout,
    String location,
    List<FieldIdentity> identities,
    List<Long> untrustedWriters) {
  public FileBinder(TableLayout layout, String location, List<FieldIdentity> identities) {
    this(layout, location, identities, List.of());
  }

  boolean trustsWriter(ParquetFooter footer) {
    return !untrustedWriters.contains(footer.writerHash());
  }

  ParquetFooter dropUntrustedStatistics(ParquetFooter footer) {
    return trustsWriter(footer) ? footer : footer.withoutStatistics();
  }

  /** Binds one file. Blocks, like {@link SharedBindings#bindColumns}. */
  ColumnBinding[] bindColumns(
      StoredObject object, ParquetFooter footer, FileOverlay overlay, FooterCache footers) {
    return new SharedBindings(this, footers, _ -> {}).bindColumns(object, footer, overlay);
  }

  ColumnBinding[] bindColumns(StoredObject object, FileSchema schema, FileOverlay overlay) {
    return bindColumns(
        object,
        schema,
        overlay,
        (columnIndex, memberIndex) ->
            bindMember(schema, columnIndex, memberIndex, schema.nullFields()::contains));
  }

  /** Binds a table column to the member of a file's root that stores it. */
  @FunctionalInterface
  interface MemberBinder {
    ColumnBinding bindMember(int columnIndex, int memberIndex);
  }

  ColumnBinding[] bindColumns(
      StoredObject object, FileSchema schema, FileOverlay overlay, MemberBinder memberBinder) {
    MemberIndex members =
        new MemberIndex(schema.root(), layout.columns().stream().map(Column::name).toList());
    if (!identities.isEmpty()
        && !members.hasFieldIds()
        && identities.stream().allMatch(identity -> identity.mappedNames().isEmpty())) {
      throw QueryException.createUnsupported(
          "Iceberg file \"%s\" without field ids or a name mapping".formatted(object.location()));
    }
    Map<Integer, ColumnBinding.Constant> partitions = bindPartitions(object, overlay);
    ColumnBinding[] bindings = new ColumnBinding[layout.columns().size()];
    for (int index = 0; index < bindings.length; index++) {
      Column column = layout.columns().get(index);
      FieldIdentity identity = identities.isEmpty() ? null : identities.get(index);
      // Iceberg prefers a partition value to a column that only the name mapping finds.
      int memberIndex =
          identity != null && !members.hasFieldIds() && partitions.containsKey(index)
              ? -1
              : members.findMember(column.name(), identity);
      bindings[index] =
          memberIndex >= 0
              ? memberBinder.bindMember(index, memberIndex)
              : partitions.getOrDefault(
                  index,
                  new ColumnBinding.Constant(
                      identity == null ? Values.NULL : identity.defaultValue(),
                      column.type(),
                      null));
    }
    return bindings;
  }

  /** Returns the partition values of a file, by column index. */
  Map<Integer, ColumnBinding.Constant> bindPartitions(StoredObject object, FileOverlay overlay) {
    Map<Integer, ColumnBinding.Constant> bindings = new HashMap<>();
    for (int index = 0; index < identities.size(); index++) {
      Value value = overlay.partitionValues().get(identities.get(index).fieldId());
      if (value != null) {
        DataType type = layout.getType(index);
        // A cached part may precede a change of the column's precision.
        boolean isDecimal = type.kind() == TypeKind.DECIMAL && !value.isNull();
        bindings.put(
            index,
            new ColumnBinding.Constant(
                isDecimal ? Value.fromUnscaled(value.toUnscaled(), type) : value, type, null));
      }
    }
    if (identities.isEmpty()) {
      HivePartitions.parsePath(location, object.location())
          .forEach((key, text) -> {
            int index = TableLayout.findTenantColumn(layout.columns(), key);
            if (index >= 0) {
              bindings.put(index, bindPartition(layout.columns().get(index), text));
            }
          });
    }
    return bindings;
  }

  /** The same without the columns whose folded names are {@code omittedKeys}. */
  Map<Integer, ColumnBinding.Constant> bindPartitions(
      StoredObject object, FileOverlay overlay, Set<String> omittedKeys) {
    Map<Integer, ColumnBinding.Constant> bindings = bindPartitions(object, overlay);
    bindings
        .keySet()
        .removeIf(
            index -> omittedKeys.contains(FileSchema.foldName(layout.columns().get(index).name())));
    return bindings;
  }

  /** Returns a hash of all that decides, besides the file, which values a column has. */
  long hashColumn(int index) {
    Column column = layout.columns().get(index);
    ByteBuf output = Unpooled.buffer();
    TableLayout.encodeColumn(output, column);
    if (identities.isEmpty()) {
      String foldedName = FileSchema.foldName(column.name());
      layout.columns().stream()
          .map(Column::name)
          .filter(name -> FileSchema.foldName(name).equals(foldedName))
          .forEach(name -> WirePrimitives.writeText(output, name));
    } else {
      identities.get(index).encode(output);
    }
    return hashBytes(output);
  }

  /** Returns a hash that is equal for binders that give each file equal bindings and statistics. */
  long hashBindings() {
    ByteBuf output = Unpooled.buffer();
    WirePrimitives.writeList(
        output, layout.columns(), column -> TableLayout.encodeColumn(output, column));
    encode(output);
    return hashBytes(output);
  }

  /** Returns a hash of all that decides which rows of a file a segment has, and in which order. */
  long hashRowOrder() {
    ByteBuf output = Unpooled.buffer();
    WirePrimitives.writeText(output, location);
    // Statistics decide which row groups are read for a segment.
    untrustedWriters.forEach(output::writeLong);
    ShardFilter filter = layout.shardFilter();
    // The key column counts by its identity below, since a change of other columns moves it.
    output.writeBoolean(filter != null);
    if (filter != null) {
      filter.shard().encode(output);
    }
    for (int index :
        new int[] {
          layout.tenantColumnIndex(),
          layout.timeColumnIndex(),
          filter == null ? -1 : filter.keyColumnIndex()
        }) {
      output.writeLong(index < 0 ? 0 : hashColumn(index));
    }
    return hashBytes(output);
  }

  void encode(ByteBuf output) {
    WirePrimitives.writeText(output, location);
    WirePrimitives.writeList(output, identities, identity -> identity.encode(output));
    WirePrimitives.writeList(output, untrustedWriters, output::writeLong);
  }

  static FileBinder decode(TableLayout layout, ByteBuf input) {
    return new FileBinder(
        layout,
        WirePrimitives.readText(input),
        WirePrimitives.readList(input, () -> FieldIdentity.decode(input)),
        WirePrimitives.readList(input, input::readLong));
  }

  private static long hashBytes(ByteBuf bytes) {
    return VectorHasher.computeFingerprint(bytes.array(), bytes.arrayOffset(), bytes.writerIndex());
  }

  ColumnBinding bindMember(
      FileSchema schema, int columnIndex, int memberIndex, Predicate<ParquetField> hasOnlyNulls) {
    Column column = layout.columns().get(columnIndex);
    FieldIdentity identity = identities.isEmpty() ? null : identities.get(columnIndex);
    ParquetField field = schema.root().members().get(memberIndex).field();
    NestedType target =
        Objects.requireNonNullElse(column.nestedType(), NestedType.createPlain(column.type()));
    FieldProjection projection =
        new FieldProjector(column.name(), schema.nullLeaves(), hasOnlyNulls)
            .projectField(field, target, identity);
    if (projection != null
        && !(column.type().isFloatingPoint()
            && field instanceof ParquetField.Primitive leaf
            && schema.exactLeaves().get(leaf.leafIndex()))) {
      return new ColumnBinding.Stored(projection);
    }
    return new ColumnBinding.Constant(
        Values.NULL,
        column.type(),
        schema.nullMembers().get(memberIndex)
            ? null
            : "column \"%s\" of type %.200s cannot hold the values of type %.200s"
                .formatted(column.name(), target, field.buildNestedType()));
  }

  private static ColumnBinding.Constant bindPartition(Column column, Optional<String> text) {
    Value value =
        text.isEmpty() ? Values.NULL : HivePartitions.parseValue(column.type(), text.get());
    return value != null
        ? new ColumnBinding.Constant(value, column.type(), null)
        : new ColumnBinding.Constant(
            Values.NULL,
            column.type(),
            "column \"%s\" of type %s cannot hold the partition value"
                .formatted(column.name(), column.type()));
  }
}
