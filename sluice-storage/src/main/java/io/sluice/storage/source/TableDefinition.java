package io.sluice.storage.source;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.ReadProgress;
import io.sluice.storage.store.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A table's layout and the way in which its columns are found in files. It describes file parts on
 * a coordinator and opens them on a worker, which therefore needs no catalog. Immutable.
 */
public final class TableDefinition {
  private static final int BYTES_PER_DESCRIPTOR_BYTE = 8;
  private static final int MAX_CONCURRENT_DELETE_READS = 96;

  /** The concurrent readers of equality delete columns may take this fraction of the pool. */
  private static final int DELETE_MEMORY_DIVISOR = 8;

  private static final long READER_BYTES_PER_ROW = 32;
  private static final long MAX_READER_BYTES = 16 << 20;

  private static final int MAX_VARIANT_COUNT = 4096;

  private final TableLayout layout;

  /** Null if the table's parts carry their own rows. */
  private final @Nullable FileBinder binder;

  private final byte[] descriptor;
  private final long id;
  private final long rowOrderId;

  /** The results of {@link #selectShard}. */
  private final Map<Optional<ShardFilter>, TableDefinition> variants = new ConcurrentHashMap<>();

  private TableDefinition(TableLayout layout, @Nullable FileBinder binder) {
    this.layout = layout;
    this.binder = binder;
    ByteBuf output = Unpooled.buffer();
    layout.encode(output);
    output.writeBoolean(binder != null);
    if (binder != null) {
      binder.encode(output);
    }
    this.descriptor = ByteBufUtil.getBytes(output);
    this.id = VectorHasher.computeFingerprint(descriptor, 0, descriptor.length);
    this.rowOrderId = binder == null ? id : binder.hashRowOrder();
  }

  public static TableDefinition defineFileTable(FileBinder binder) {
    return new TableDefinition(binder.layout(), binder);
  }

  /** Defines a table whose parts come from {@link #describeBatch}. */
  public static TableDefinition defineInlineTable(TableLayout layout) {
    return new TableDefinition(layout, null);
  }

  public static TableDefinition decode(ByteBuf input) {
    TableLayout layout = TableLayout.decode(input);
    return new TableDefinition(
        layout, input.readBoolean() ? FileBinder.decode(layout, input) : null);
  }

  public void encode(ByteBuf output) {
    output.writeBytes(descriptor);
  }

  public long getId() {
    return id;
  }

  /** Returns an id of the table that all its schemas and shards have, or 0 if it has no files. */
  public long getLocationId() {
    return binder == null ? 0 : computeLocationId(binder.location());
  }

  public static long computeLocationId(String location) {
    return VectorHasher.hashValue(Value.fromText(location));
  }

  /** Returns the id that the whole table has with its default time column. */
  public long computeDefaultId() {
    TableLayout defaultLayout =
        TableLayout.createLayout(layout.columns(), layout.tenantColumnIndex());
    return replaceLayout(defaultLayout).id;
  }

  /**
   * Returns a hash that is equal for definitions whose segments have the same rows in the same
   * order. Adding, dropping or changing a column preserves it, except the tenant and time columns.
   */
  public long getRowOrderId() {
    return rowOrderId;
  }

  /** Returns a hash that is equal for columns with the same values, given the same row order. */
  public long computeColumnId(Column column) {
    int baseIndex = layout.getColumnIndex(column.findBaseColumn());
    long baseId = binder == null ? baseIndex + 1 : binder.hashColumn(baseIndex);
    return column.path() == null
        ? baseId
        : VectorHasher.hashWords(
            baseId, VectorHasher.hashValue(Value.fromText(column.type() + " " + column.name())));
  }

  /** Identifies {@code column}, or its base column if it is derived. */
  public ColumnIdentity identifyBaseColumn(Column column) {
    Column base = column.findBaseColumn();
    return new ColumnIdentity(
        computeColumnId(base),
        binder == null
            ? Set.of(ColumnIdentity.UNIVERSAL_KEY)
            : ColumnIdentity.listColumnKeys(binder, layout.getColumnIndex(base)));
  }

  /** Returns the {@linkplain ColumnIdentity#fieldKeys keys} of the file of {@code part}. Blocks. */
  public Set<Long> readFieldKeys(FilePart part, FooterCache footers) {
    if (binder == null) {
      return Set.of(ColumnIdentity.UNIVERSAL_KEY);
    }
    RowGroupRange range = decodeRange(part);
    return ColumnIdentity.listFileKeys(
        binder, range, ParquetSource.readFooter(binder, range, footers));
  }

  /** Returns whether {@code other} defines the same table, with any schema and in any shard. */
  public boolean isSameTable(TableDefinition other) {
    return (binder == null || other.binder == null)
        ? layout.columns().equals(other.layout.columns())
        : binder.location().equals(other.binder.location());
  }

  public TableLayout getLayout() {
    return layout;
  }

  /** Returns the table with the same parts and only the rows of {@code filter}, or all if null. */
  public TableDefinition selectShard(@Nullable ShardFilter filter) {
    if (Objects.equals(filter, layout.shardFilter())) {
      return this;
    } else if (variants.size() > MAX_VARIANT_COUNT) {
      variants.clear();
    }
    return variants.computeIfAbsent(
        Optional.ofNullable(filter), _ -> replaceLayout(layout.withShardFilter(filter)));
  }

  private TableDefinition replaceLayout(TableLayout newLayout) {
    return binder == null
        ? defineInlineTable(newLayout)
        : defineFileTable(
            new FileBinder(
                newLayout, binder.location(), binder.identities(), binder.untrustedWriters()));
  }

  /** Describes {@code range}, whose row groups store {@code rowCount} rows. */
  public FilePart describeRange(RowGroupRange range, int rowCount) {
    byte[] encoded = encodeRange(range);
    boolean hasDeletes = !range.overlay().deletes().isEmpty();
    long partId = hashDescriptor(hasDeletes ? encodeRange(range.withDeletes(List.of())) : encoded);
    // Equality deletes refer to columns by their position in this schema.
    long versionId = hasDeletes ? VectorHasher.hashWords(id, hashDescriptor(encoded)) : partId;
    return new FilePart(partId, versionId, rowCount, encoded);
  }

  /**
   * Returns {@code part} with its {@link PartBounds}, which are not part of its ids.
   *
   * @param ranges by column index
   */
  public FilePart appendBounds(
      FilePart part, Map<Integer, FileDefect.ValueRange> ranges, Set<String> overriddenKeys) {
    if (ranges.isEmpty() && overriddenKeys.isEmpty()) {
      return part;
    }
    Map<Long, FileDefect.ValueRange> rangesById = new TreeMap<>();
    ranges.forEach((index, range) -> {
      // The ranges follow a change of the schema only after the definition.
      if (index < layout.columns().size()) {
        rangesById.put(requireNonNull(binder).hashColumn(index), range);
      }
    });
    ByteBuf output = Unpooled.buffer().writeBytes(part.descriptor());
    new PartBounds(rangesById, overriddenKeys).encode(output);
    return new FilePart(part.id(), part.versionId(), part.rowCount(), ByteBufUtil.getBytes(output));
  }

  /** Describes a part that carries {@code batch}. The {@code ordinal} tells equal batches apart. */
  public FilePart describeBatch(Batch batch, long ordinal) {
    ByteBuffer encoded = ByteBuffer.allocate(BatchCodec.getEncodedBytes(batch) + Long.BYTES);
    BatchCodec.encodeBatch(batch, encoded);
    long partId = hashDescriptor(encoded.putLong(ordinal).array());
    return new FilePart(partId, partId, batch.getRowCount(), encoded.array());
  }

  /** Returns whether a new name can stand for stored values or a default, and not only for NULL. */
  boolean hasFieldIds() {
    return binder != null && !binder.identities().isEmpty();
  }

  public boolean isRemote(FooterCache footers) {
    return binder != null && footers.getStore().isRemote(binder.location());
  }

  /** Fails if this definition uses the statistics of a writer that this node has found wrong. */
  public void checkTrustedWriters(FooterCache footers) {
    if (binder != null) {
      footers.getContradictions().checkTrustedWriters(binder);
    }
  }

  /** Opens the stored rows of {@code parts}. This blocks while it reads footers. */
  public SourceData openParts(List<FilePart> parts, FooterCache footers) {
    if (binder == null) {
      return InlineSource.openParts(layout, parts);
    }
    List<RowGroupRange> ranges =
        parts.stream().map(part -> decodeRange(part).withDeletes(List.of())).toList();
    SourceData data = ParquetSource.openRanges(binder, ranges, footers);
    for (int index = 0; index < parts.size(); index++) {
      footers.recordPart(ranges.get(index).object(), parts.get(index).id());
    }
    return data;
  }

  /** Returns an index that has only the partition values of {@code parts}, and reads no footer. */
  public RowGroupIndex indexPartitions(List<FilePart> parts) {
    List<Map<Integer, ColumnBinding.Constant>> partitions =
        parts.stream()
            .map(part -> {
              RowGroupRange range = decodeRange(part);
              return requireNonNull(binder)
                  .bindPartitions(
                      range.object(), range.overlay(), decodeBounds(part).overriddenKeys());
            })
            .toList();
    return new RowGroupIndex(
        layout,
        parts.stream().mapToInt(FilePart::rowCount).toArray(),
        (part, column) ->
            partitions.get(part).get(column) instanceof ColumnBinding.Constant constant
                    && constant.defect() == null
                ? ChunkStatistics.describeConstant(constant.value(), parts.get(part).rowCount())
                : ChunkStatistics.UNKNOWN);
  }

  /**
   * Returns an index that has only the {@linkplain PartBounds#ranges ranges} of {@code parts}, and
   * reads no footer. They are unverified, so they may exclude only files that cannot be read.
   */
  public RowGroupIndex indexRanges(List<FilePart> parts) {
    List<PartBounds> bounds = parts.stream().map(this::decodeBounds).toList();
    long[] columnIds =
        IntStream.range(0, layout.columns().size())
            .mapToLong(requireNonNull(binder)::hashColumn)
            .toArray();
    return new RowGroupIndex(
        layout,
        parts.stream().mapToInt(FilePart::rowCount).toArray(),
        (part, column) ->
            column < columnIds.length
                ? bounds.get(part).getStatistics(columnIds[column])
                : ChunkStatistics.UNKNOWN);
  }

  /** Returns whether {@code failure} names the file of {@code part}. */
  public boolean concernsPart(QueryException failure, FilePart part) {
    return binder != null && namesObject(failure, decodeRange(part).object());
  }

  /** Returns whether {@code failure} names a delete file of {@code part}. */
  public boolean concernsDeletes(QueryException failure, FilePart part) {
    return part.hasDeletes()
        && decodeRange(part).overlay().deletes().stream()
            .anyMatch(file -> namesObject(failure, file.object()));
  }

  private static boolean namesObject(QueryException failure, StoredObject object) {
    return failure.getMessage().contains('"' + object.location() + '"');
  }

  /** Returns the rows that its delete files remove from each of {@code parts}. Blocks. */
  public List<RoaringBitmap> findDeletedRows(List<FilePart> parts, FooterCache footers) {
    long readerBytes =
        Math.min(
            MAX_READER_BYTES,
            READER_BYTES_PER_ROW * parts.stream().mapToLong(FilePart::rowCount).max().orElse(1));
    int concurrency =
        Math.clamp(
            footers.getPool().getCapacityBytes() / DELETE_MEMORY_DIVISOR / readerBytes,
            1,
            MAX_CONCURRENT_DELETE_READS);
    try (DeleteResolver resolver = new DeleteResolver(requireNonNull(binder), footers)) {
      return parts.stream()
          .map(this::decodeRange)
          .gather(
              Gatherers.mapConcurrent(
                  concurrency,
                  ReadProgress.bindCurrent((RowGroupRange range) ->
                      resolver.findDeletedRows(
                          range,
                          ParquetSource.readFooter(requireNonNull(binder), range, footers)))))
          .peek(_ -> ReadProgress.recordOperation())
          .toList();
    }
  }

  /** Returns a hash of each delete file of {@code part}. */
  public long[] listDeleteIds(FilePart part) {
    return decodeRange(part).overlay().deletes().stream()
        .mapToLong(FileOverlay::hashDeleteFile)
        .toArray();
  }

  /** Returns {@code part} without the delete files that have {@code deleteIds}. */
  public FilePart subtractDeletes(FilePart part, Set<Long> deleteIds) {
    RowGroupRange range = decodeRange(part);
    return describeRange(
        range.withDeletes(
            range.overlay().deletes().stream()
                .filter(file -> !deleteIds.contains(FileOverlay.hashDeleteFile(file)))
                .toList()),
        part.rowCount());
  }

  public long estimateRetainedBytes() {
    return (long) BYTES_PER_DESCRIPTOR_BYTE * descriptor.length;
  }

  private byte[] encodeRange(RowGroupRange range) {
    ByteBuf output = Unpooled.buffer();
    RowGroupRange.encodeRanges(output, requireNonNull(binder).location(), List.of(range));
    return ByteBufUtil.getBytes(output);
  }

  private RowGroupRange decodeRange(FilePart part) {
    return RowGroupRange.decodeRanges(
            Unpooled.wrappedBuffer(part.descriptor()), requireNonNull(binder).location())
        .getFirst();
  }

  private PartBounds decodeBounds(FilePart part) {
    ByteBuf input = Unpooled.wrappedBuffer(part.descriptor());
    var _ = RowGroupRange.decodeRanges(input, requireNonNull(binder).location());
    return input.isReadable() ? PartBounds.decode(input) : PartBounds.NONE;
  }

  private long hashDescriptor(byte[] encoded) {
    return VectorHasher.hashWords(
        rowOrderId, VectorHasher.computeFingerprint(encoded, 0, encoded.length));
  }
}
