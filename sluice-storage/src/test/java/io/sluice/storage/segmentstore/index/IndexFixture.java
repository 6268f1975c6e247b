package io.sluice.storage.segmentstore.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentMerger;
import io.sluice.storage.segmentstore.format.LoadedSection;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.format.SectionDirectory;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.segmentstore.manifest.PartitionDelta;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.segmentstore.manifest.StoredColumn;
import io.sluice.storage.segmentstore.manifest.TableDelta;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.segmentstore.manifest.TableSegments;
import io.sluice.storage.segmentstore.object.ListedObject;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.Shard;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.S3Config;
import io.sluice.storage.store.UnlimitedBudget;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Indexes and compacts tables into a store in memory, and reads their rows back. */
abstract class IndexFixture extends CatalogFixture {
  final MapStore store = new MapStore();
  final PeakBudget budget = new PeakBudget();
  final Random ids = new Random(1);
  final Map<Long, TableManifest> tableManifests = new HashMap<>();
  final Map<PartitionId, PartitionManifest> partitionManifests = new HashMap<>();
  PartitionMap map = PartitionMap.UNDIVIDED;
  long maxMemoryBytes = 256 << 20;
  @Nullable RemoteFiles remoteFiles;

  static final class PeakBudget implements MemoryBudget {
    long reservedBytes;
    long peakBytes;

    @Override
    public void reserve(long bytes) {
      reservedBytes += bytes;
      peakBytes = Math.max(peakBytes, reservedBytes);
    }

    @Override
    public void release(long bytes) {
      reservedBytes -= bytes;
    }
  }

  static final class MapStore implements SegmentStore {
    final Map<ObjectKey, byte[]> objects = new TreeMap<>();

    @Override
    public String getLocation() {
      return "memory";
    }

    @Override
    public boolean isRemote() {
      return false;
    }

    @Override
    public boolean putIfAbsent(ObjectKey key, List<ByteBuffer> content) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      for (ByteBuffer buffer : content) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.duplicate().get(bytes);
        output.writeBytes(bytes);
      }
      return objects.putIfAbsent(key, output.toByteArray()) == null;
    }

    @Override
    public void readRange(ObjectKey key, long offset, List<ByteBuffer> targets) {
      int position = (int) offset;
      for (ByteBuffer target : targets) {
        target.duplicate().put(objects.get(key), position, target.remaining());
        position += target.remaining();
      }
    }

    @Override
    public byte @Nullable [] readObject(ObjectKey key) {
      return objects.get(key);
    }

    @Override
    public List<ListedObject> listObjects(String prefix) {
      throw new UnsupportedOperationException("a writer lists nothing");
    }

    @Override
    public void deleteObject(ObjectKey key) {
      throw new UnsupportedOperationException("a writer deletes nothing");
    }
  }

  FooterCache createFooterCache() {
    return new FooterCache(
        remoteFiles == null ? createLocalFiles() : remoteFiles, worker.getPool());
  }

  ObjectStore createLocalFiles() {
    return new RoutingObjectStore(
        List.of(directory.toString()), new S3Config(null, null, false, null));
  }

  static IndexedTable describeTable(CatalogSnapshot catalog, String name) {
    return IndexPlanner.describeTable(catalog, catalog.findTable(name));
  }

  static List<FilePart> listParts(CatalogSnapshot catalog, String name) {
    return catalog.findTable(name).listManifests().stream()
        .flatMap(manifest -> manifest.parts().stream())
        .toList();
  }

  TableManifest getManifest(IndexedTable table) {
    return tableManifests.getOrDefault(table.computeTableId(), TableManifest.EMPTY);
  }

  PartitionManifest getManifest(PartitionId partition) {
    return partitionManifests.getOrDefault(partition, PartitionManifest.EMPTY);
  }

  Indexer.Result indexParts(IndexedTable table, List<FilePart> parts) {
    Indexer.Result written =
        new Indexer(store, createFooterCache(), ids::nextLong)
            .indexParts(table, map, parts, maxMemoryBytes, budget);
    assertThat(budget.reservedBytes).isZero();
    Indexer.Result result = transcode(written::encode, Indexer.Result::decode);
    commitDelta(table, TableDelta.addBatches(List.of(result.batch())));
    return result;
  }

  void commitDelta(IndexedTable table, TableDelta delta) {
    TableManifest next =
        getManifest(table).applyDelta(transcode(delta::encode, TableDelta::decode));
    tableManifests.put(table.computeTableId(), transcode(next::encode, TableManifest::decode));
  }

  List<? extends PartitionId> listPartitions(IndexedTable table) {
    return table.definition().getLayout().tenantColumnIndex() < 0
        ? map.listTablePartitions(table.computeTableId())
        : map.listTenantPartitions();
  }

  /** Runs every compaction of the table, and purges all its removals. */
  void compactTable(IndexedTable table) {
    listPartitions(table).forEach(partition -> compactPartition(table, partition));
  }

  void compactPartition(IndexedTable table, PartitionId partition) {
    TableManifest log = getManifest(table);
    while (CompactionPolicy.planCompaction(
            partition, getManifest(partition), table.computeTableId(), log, true, log.version())
        instanceof CompactionTask task) {
      PartitionDelta delta =
          new Compactor(store, ids::nextLong).compactPartition(task, maxMemoryBytes, budget);
      assertThat(budget.reservedBytes).isZero();
      PartitionManifest next =
          task.manifest().applyDelta(transcode(delta::encode, PartitionDelta::decode));
      partitionManifests.put(partition, transcode(next::encode, PartitionManifest::decode));
    }
  }

  /** Returns the sections that a reader of {@code partition} visits. */
  List<Section> listSections(IndexedTable table, PartitionId partition) {
    TableSegments compacted = getManifest(partition).getTable(table.computeTableId());
    List<Section> sections = new ArrayList<>();
    compacted.segments().forEach(segment -> sections.addAll(segment.sections()));
    getManifest(table).level0().stream()
        .filter(batch -> batch.firstRowId() >= compacted.consumedRowId())
        .forEach(batch -> sections.addAll(batch.listSections(partition)));
    return sections;
  }

  /** Returns all stored rows by their ids, and checks each against its section's description. */
  Map<Long, List<Value>> readRows(IndexedTable table) {
    Map<Long, List<Value>> rows = new TreeMap<>();
    for (PartitionId partition : listPartitions(table)) {
      LongFunction<DictionaryDomain> domains =
          id ->
              new GrowingDictionary(
                      store, getManifest(partition).dictionaries().get(id), new UnlimitedBudget())
                  .getDomain();
      for (LoadedSection section :
          LoadedSection.readSections(
              store, listSections(table, partition), new UnlimitedBudget())) {
        readSection(table, partition, section, domains, rows);
      }
    }
    return rows;
  }

  /** Checks that the store has exactly the rows that DuckDB reads from {@code pattern}. */
  void assertStoredRows(IndexedTable table, String pattern) throws SQLException {
    String relation = "read_parquet('%s/%s', union_by_name = true)".formatted(directory, pattern);
    TestWorker.assertSameRows(
        List.copyOf(readRows(table).values()),
        files.readRows(relation, table.definition().getLayout().columns()));
  }

  private void readSection(
      IndexedTable table,
      PartitionId partition,
      LoadedSection loaded,
      LongFunction<DictionaryDomain> domains,
      Map<Long, List<Value>> rows) {
    Section section = loaded.getSection();
    List<FlatVector> columns = new ArrayList<>();
    for (int index = 0; index < table.definition().getLayout().columns().size(); index++) {
      StoredColumn column = table.describeColumn(index);
      Value constant = column.role() == StoredColumn.Role.TENANT ? section.tenant() : Values.NULL;
      columns.add(decodeColumn(loaded, column.id(), column.type(), constant, domains));
    }
    FlatVector distances =
        decodeColumn(loaded, SectionDirectory.ROW_ID_COLUMN, DataType.BIGINT, null, domains);
    int timeIndex = table.definition().getLayout().timeColumnIndex();
    long previousTime = Long.MIN_VALUE;
    for (int row = 0; row < section.rowCount(); row++) {
      List<Value> values = new ArrayList<>();
      for (FlatVector column : columns) {
        values.add(column.getValue(row));
      }
      long rowId = section.rowIds().low() + distances.getValue(row).toLong();
      boolean isDescribed = section.rowIds().containsValue(rowId);
      if (timeIndex >= 0) {
        Value time = values.get(timeIndex);
        long sortKey = time.isNull() ? Long.MAX_VALUE : time.toLong();
        isDescribed &=
            sortKey >= previousTime && (time.isNull() || section.times().containsValue(sortKey));
        previousTime = sortKey;
      }
      boolean isMember = containsRow(table, partition, values);
      if (!isDescribed
          || (!isMember && section.isWithinPartition(partition))
          || (isMember && rows.put(rowId, values) != null)) {
        throw new AssertionError("row %d, %s, is wrong in %s".formatted(rowId, values, section));
      }
    }
  }

  private static boolean containsRow(IndexedTable table, PartitionId partition, List<Value> row) {
    if (!(partition instanceof PartitionId.Tenants(Shard shard))) {
      return true;
    }
    return shard.containsTenant(row.get(table.definition().getLayout().tenantColumnIndex()))
        && (!(shard instanceof Shard.KeyRange range)
            || (table.keyColumnIndex() < 0
                ? range.index() == 0
                : range.containsKey(VectorHasher.hashValue(row.get(table.keyColumnIndex())))));
  }

  private static FlatVector decodeColumn(
      LoadedSection loaded,
      long columnId,
      DataType type,
      @Nullable Value constant,
      LongFunction<DictionaryDomain> domains) {
    int rowCount = loaded.getSection().rowCount();
    if (loaded.findColumn(columnId, type, domains) instanceof EncodedColumn column) {
      return SegmentMerger.decodeColumn(type, column, rowCount);
    }
    FlatVector values = type.createVector();
    for (int row = 0; row < rowCount; row++) {
      values.appendValue(constant);
    }
    return values;
  }

  private static <T> T transcode(Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder) {
    ByteBuf bytes = Unpooled.buffer();
    encoder.accept(bytes);
    T decoded = decoder.apply(bytes);
    assertThat(bytes.readableBytes()).isZero();
    return decoded;
  }
}
