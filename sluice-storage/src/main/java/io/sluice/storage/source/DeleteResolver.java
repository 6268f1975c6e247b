package io.sluice.storage.source;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Finds the rows that Iceberg delete files remove from the data files of one manifest. A delete
 * file that applies to several of them is read once. Calls block. What it reads is reserved from
 * the node's pool until it is closed, and SQLSTATE 53200 reports delete files that do not fit.
 * Thread-safe.
 */
final class DeleteResolver implements MemoryBudget, AutoCloseable {
  /** A position in a compressed bitmap, with its share of the containers. */
  private static final int POSITION_BYTES = 4;

  /** A hash table entry with its key and an empty bitmap, apart from the bytes of the key. */
  private static final int ENTRY_BYTES = 200;

  /** A deletion vector has a length and a magic number before its bitmap, and a CRC after it. */
  private static final int VECTOR_HEADER_BYTES = 2 * Integer.BYTES;

  private final FileBinder binder;
  private final FooterCache footers;
  private final MemoryAccount memory;
  private final Map<StoredObject, Map<Value, Roaring64NavigableMap>> positionsByFile =
      new ConcurrentHashMap<>();
  private final Map<StoredObject, Map.Entry<KeyColumns, EqualityKeys>> keysByFile =
      new ConcurrentHashMap<>();

  /** The indexes of a delete file's columns, and of those among them that have nanoseconds. */
  private record KeyColumns(List<Integer> indexes, List<Integer> nanosecondIndexes) {
    List<ColumnBinding> selectBindings(ColumnBinding[] bindings, StoredObject object) {
      return Stream.concat(
              indexes.stream().map(index -> bindings[index]),
              nanosecondIndexes.stream()
                  .map(index -> NanosecondKeys.bindRemainder(bindings[index], object)))
          .toList();
    }
  }

  DeleteResolver(FileBinder binder, FooterCache footers) {
    this.binder = binder;
    this.footers = footers;
    this.memory = footers.getPool().createQueryMemory().createAccount();
  }

  @Override
  public synchronized void reserve(long bytes) {
    memory.reserve(bytes);
  }

  @Override
  public synchronized void release(long bytes) {
    memory.release(bytes);
  }

  @Override
  public synchronized void close() {
    memory.releaseAll();
  }

  /** Returns the deleted rows of {@code range}, counted from its first row. */
  RoaringBitmap findDeletedRows(RowGroupRange range, ParquetFooter footer) {
    ColumnBinding[] bindings = binder.bindColumns(range.object(), footer, range.overlay(), footers);
    Roaring64NavigableMap positions = new Roaring64NavigableMap();
    List<RowGroup> rowGroups =
        footer.rowGroups().subList(range.firstRowGroup(), range.endRowGroup());
    long firstPosition =
        footer.rowGroups().stream()
            .limit(range.firstRowGroup())
            .mapToLong(RowGroup::rowCount)
            .sum();
    Map<KeyColumns, List<EqualityKeys>> keysByColumns = new HashMap<>();
    for (FileOverlay.DeleteFile file : range.overlay().deletes()) {
      switch (file) {
        case FileOverlay.DeletionVector vector -> positions.or(readVector(vector));
        case FileOverlay.PositionDeletes(StoredObject object) ->
            positions.or(
                positionsByFile
                    .computeIfAbsent(object, this::readPositions)
                    .getOrDefault(
                        Value.fromText(range.object().location()), new Roaring64NavigableMap()));
        case FileOverlay.EqualityDeletes(StoredObject object, List<Integer> columns) -> {
          var keys = keysByFile.computeIfAbsent(object, _ -> readKeys(object, columns));
          keysByColumns.computeIfAbsent(keys.getKey(), _ -> new ArrayList<>()).add(keys.getValue());
        }
      }
    }

    long rowCount = rowGroups.stream().mapToLong(RowGroup::rowCount).sum();
    RoaringBitmap deletedRows = new RoaringBitmap();
    positions.forEach(position -> {
      if (position >= firstPosition && position - firstPosition < rowCount) {
        deletedRows.add((int) (position - firstPosition));
      }
    });
    keysByColumns.forEach((columns, keySets) ->
        deletedRows.or(
            footers
                .getContradictions()
                .runDecoder(
                    binder.location(),
                    footer.writerHash(),
                    () ->
                        findEqualRows(
                            range.object(),
                            rowGroups,
                            columns.selectBindings(bindings, range.object()),
                            columns.indexes().size(),
                            keySets))));
    reserve(deletedRows.getLongSizeInBytes());
    return deletedRows;
  }

  /**
   * Reads all of {@code file}, and fails as {@link #findDeletedRows} would. Returns whether its
   * rows lie within {@code ranges}, which are by the position of an equality column, or at 0 for
   * the locations of position deletes.
   */
  boolean readFile(FileOverlay.DeleteFile file, Map<Integer, FileDefect.ValueRange> ranges) {
    return switch (file) {
      case FileOverlay.DeletionVector vector -> {
        var _ = readVector(vector);
        yield true;
      }
      case FileOverlay.PositionDeletes(StoredObject object) ->
          readPositions(object).keySet().stream()
              .allMatch(location ->
                  ranges.values().stream()
                      .allMatch(range -> range.containsValue(DataType.TEXT, location)));
      case FileOverlay.EqualityDeletes(StoredObject object, List<Integer> columns) ->
          containsBatch(
              ranges,
              position -> binder.layout().getType(columns.get(position)),
              readKeys(object, columns).getValue().viewKeys());
    };
  }

  /** Like {@link #readFile} for a Parquet {@code file}, but keeps nothing. */
  boolean verifyPages(FileOverlay.DeleteFile file, Map<Integer, FileDefect.ValueRange> ranges) {
    StoredObject object = file.object();
    ParquetFooter footer = readDeleteFooter(object);
    List<ColumnBinding> bindings =
        file instanceof FileOverlay.EqualityDeletes(_, List<Integer> columns)
            ? new KeyColumns(columns, List.of())
                .selectBindings(
                    binder.bindColumns(object, footer, FileOverlay.NONE, footers), object)
            : bindPositions(object, footer);
    boolean[] isWithinRanges = {true};
    createReader()
        .readBatches(
            object,
            footer.rowGroups(),
            bindings,
            (batch, _, _) ->
                isWithinRanges[0] &=
                    containsBatch(ranges, position -> bindings.get(position).type(), batch));
    return isWithinRanges[0];
  }

  private static boolean containsBatch(
      Map<Integer, FileDefect.ValueRange> ranges, IntFunction<DataType> types, Batch batch) {
    return ranges.entrySet().stream()
        .allMatch(entry ->
            entry
                .getValue()
                .containsRows(
                    types.apply(entry.getKey()), (FlatVector) batch.getColumn(entry.getKey())));
  }

  private RoaringBitmap findEqualRows(
      StoredObject object,
      List<RowGroup> rowGroups,
      List<ColumnBinding> bindings,
      int boundedColumnCount,
      List<EqualityKeys> keySets) {
    try {
      return readEqualRows(object, rowGroups, bindings, boundedColumnCount, keySets, true);
    } catch (QueryException failure) {
      if (!VerifiedChunks.preventsVerification(failure)) {
        throw failure;
      }
      return readEqualRows(object, rowGroups, bindings, boundedColumnCount, keySets, false);
    }
  }

  /** Reads the row groups whose statistics admit a key, and if requested the unverified ones. */
  private RoaringBitmap readEqualRows(
      StoredObject object,
      List<RowGroup> rowGroups,
      List<ColumnBinding> bindings,
      int boundedColumnCount,
      List<EqualityKeys> keySets,
      boolean verifiesChunks) {
    VerifiedChunks verifiedChunks = footers.getVerifiedChunks();
    List<RowGroup> candidates = new ArrayList<>();
    List<Integer> firstRows = new ArrayList<>();
    int rowCount = 0;
    for (RowGroup rowGroup : rowGroups) {
      List<ChunkStatistics> statistics =
          bindings.stream()
              .limit(boundedColumnCount)
              .map(binding -> {
                ChunkStatistics stated = binding.getStatistics(rowGroup);
                return !verifiesChunks
                        || !stated.needsVerification()
                        || verifiedChunks.containsChunk(object, rowGroup, binding)
                    ? stated
                    : ChunkStatistics.UNKNOWN;
              })
              .toList();
      if (keySets.stream().anyMatch(keys -> keys.mayMatchChunks(statistics))) {
        candidates.add(rowGroup);
        firstRows.add(rowCount);
      }
      rowCount += rowGroup.rowCount();
    }
    RoaringBitmap rows = new RoaringBitmap();
    try (ScopedBudget unionBudget = new ScopedBudget(this)) {
      EqualityKeyUnion keys =
          new EqualityKeyUnion(
              keySets, candidates.stream().mapToInt(RowGroup::rowCount).sum(), unionBudget);
      createReader()
          .readBatches(
              object,
              candidates,
              bindings,
              (batch, candidate, firstRow) -> {
                long[] hashes = EqualityKeys.hashRows(batch);
                for (int row = 0; row < hashes.length; row++) {
                  if (keys.containsRow(batch, row, hashes[row])) {
                    rows.add(firstRows.get(candidate) + firstRow + row);
                  }
                }
              });
    }
    for (RowGroup rowGroup : candidates) {
      bindings.forEach(binding -> verifiedChunks.addChunk(object, rowGroup, binding));
    }
    return rows;
  }

  private Roaring64NavigableMap readVector(FileOverlay.DeletionVector vector) {
    // The blob, its bitmap, and the union with the other deletes.
    reserve(3L * vector.length());
    byte[] blob = new byte[vector.length()];
    try (ReadableObject input = footers.getStore().openObject(vector.object())) {
      input.readFully(vector.offset(), blob, 0, blob.length);
      CRC32 checksum = new CRC32();
      checksum.update(blob, Integer.BYTES, blob.length - 2 * Integer.BYTES);
      if ((int) checksum.getValue() != ByteBuffer.wrap(blob).getInt(blob.length - Integer.BYTES)) {
        throw new IOException("checksum mismatch at offset=" + vector.offset());
      }
      Roaring64NavigableMap positions = new Roaring64NavigableMap();
      positions.deserializePortable(
          new DataInputStream(new ByteArrayInputStream(blob, VECTOR_HEADER_BYTES, blob.length)));
      return positions;
    } catch (IOException | IndexOutOfBoundsException failure) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "deletion vector in file \"%s\" is corrupt: %s"
              .formatted(vector.object().location(), failure),
          failure);
    }
  }

  private List<ColumnBinding> bindPositions(StoredObject object, ParquetFooter footer) {
    List<Column> columns =
        List.of(new Column("file_path", DataType.TEXT), new Column("pos", DataType.BIGINT));
    FileBinder byName =
        new FileBinder(TableLayout.createLayout(columns, -1), object.location(), List.of());
    return requireStored(
        object, List.of(byName.bindColumns(object, footer, FileOverlay.NONE, footers)));
  }

  private Map<Value, Roaring64NavigableMap> readPositions(StoredObject object) {
    ParquetFooter footer = readDeleteFooter(object);
    Map<Value, Roaring64NavigableMap> positions = new HashMap<>();
    createReader()
        .readBatches(
            object,
            footer.rowGroups(),
            bindPositions(object, footer),
            (batch, _, _) -> {
              for (int row = 0; row < batch.getRowCount(); row++) {
                Value location = batch.getColumn(0).getValue(row);
                reserve(
                    2 * POSITION_BYTES
                        + (positions.containsKey(location)
                            ? 0
                            : ENTRY_BYTES + location.toBytes().length));
                positions
                    .computeIfAbsent(location, _ -> new Roaring64NavigableMap())
                    .addLong(batch.getColumn(1).getValue(row).toLong());
              }
            });
    return positions;
  }

  private Map.Entry<KeyColumns, EqualityKeys> readKeys(StoredObject object, List<Integer> columns) {
    ParquetFooter footer = readDeleteFooter(object);
    ColumnBinding[] bindings = binder.bindColumns(object, footer, FileOverlay.NONE, footers);
    KeyColumns keyColumns =
        new KeyColumns(
            columns,
            columns.stream()
                .filter(index -> NanosecondKeys.hasNanoseconds(bindings[index]))
                .toList());
    return Map.entry(
        keyColumns,
        new EqualityKeys(
            createReader(),
            object,
            footer.rowGroups(),
            requireStored(object, keyColumns.selectBindings(bindings, object))));
  }

  /** A delete file is read in full, so its statistics may be wrong. */
  private ParquetFooter readDeleteFooter(StoredObject object) {
    return footers.getFooter(object).withoutStatistics();
  }

  private BatchReader createReader() {
    return new BatchReader(footers.getStore(), this);
  }

  private static List<ColumnBinding> requireStored(
      StoredObject object, List<ColumnBinding> bindings) {
    if (bindings.stream().anyMatch(ColumnBinding.Constant.class::isInstance)) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED,
          "delete file \"%s\" lacks a required column".formatted(object.location()));
    }
    return bindings;
  }
}
