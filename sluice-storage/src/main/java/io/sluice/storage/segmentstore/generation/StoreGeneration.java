package io.sluice.storage.segmentstore.generation;

import io.sluice.storage.catalog.PhysicalDesign;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.generation.BufferManifestType.Codec;
import io.sluice.storage.segmentstore.log.ManifestLog;
import io.sluice.storage.segmentstore.log.ManifestType;
import io.sluice.storage.segmentstore.manifest.PartitionDelta;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.segmentstore.manifest.TableDelta;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.segmentstore.object.SegmentStore;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The logs of one build of a store. A store that was deleted or damaged gets a new random id, so a
 * log's name and a version never stand for two contents. Thread-safe; no method blocks.
 */
public final class StoreGeneration {
  /** The logs of all generations lie under this prefix. */
  public static final String LOG_PREFIX = "logs/";

  private static final ManifestType<PartitionMap, PartitionMap> MAP_TYPE =
      BufferManifestType.createReplacing(
          PartitionMap.UNDIVIDED, new Codec<>(PartitionMap::encode, PartitionMap::decode));
  private static final ManifestType<PhysicalDesign, PhysicalDesign> DESIGN_TYPE =
      BufferManifestType.createReplacing(
          PhysicalDesign.INFERRED, new Codec<>(PhysicalDesign::encode, PhysicalDesign::decode));
  private static final ManifestType<TableManifest, TableDelta> TABLE_TYPE =
      new BufferManifestType<>(
          TableManifest.EMPTY,
          TableManifest::applyDelta,
          new Codec<>(TableManifest::encode, TableManifest::decode),
          new Codec<>(TableDelta::encode, TableDelta::decode));
  private static final ManifestType<PartitionManifest, PartitionDelta> PARTITION_TYPE =
      new BufferManifestType<>(
          PartitionManifest.EMPTY,
          PartitionManifest::applyDelta,
          new Codec<>(PartitionManifest::encode, PartitionManifest::decode),
          new Codec<>(PartitionDelta::encode, PartitionDelta::decode));

  private static final int CORRUPTION_REPORT_COUNT = 3;

  private final AtomicInteger corruptionCount = new AtomicInteger();
  private volatile @Nullable String corruption;
  private final SegmentStore store;
  private final long id;
  private final LongSupplier randomIds;
  private final ManifestLog<PartitionMap, PartitionMap> mapLog;
  private final ManifestLog<PhysicalDesign, PhysicalDesign> designLog;
  private final Map<Long, ManifestLog<TableManifest, TableDelta>> tableLogs =
      new ConcurrentHashMap<>();
  private final Map<Long, ManifestLog<PartitionManifest, PartitionDelta>> partitionLogs =
      new ConcurrentHashMap<>();

  /**
   * @param randomIds a thread-safe source of random numbers
   */
  public StoreGeneration(SegmentStore store, long id, LongSupplier randomIds) {
    this.store = store;
    this.id = id;
    this.randomIds = randomIds;
    this.mapLog = new ManifestLog<>(store, getPrefix() + "map/", MAP_TYPE, randomIds);
    this.designLog = new ManifestLog<>(store, getPrefix() + "design/", DESIGN_TYPE, randomIds);
  }

  public long getId() {
    return id;
  }

  /** Records a reader's error for an object whose bytes have changed. */
  public void reportCorruption(String message) {
    corruptionCount.incrementAndGet();
    corruption = message;
  }

  /** Returns the last such error, once there have been too many for a faulty transfer. */
  public @Nullable String findCorruption() {
    return corruptionCount.get() >= CORRUPTION_REPORT_COUNT ? corruption : null;
  }

  public SegmentStore getStore() {
    return store;
  }

  /** Returns a random id for a new data object or dictionary. */
  public long createObjectId() {
    return randomIds.getAsLong();
  }

  /** Returns the log of the partitions. Its version is 0 until they have been planned. */
  public ManifestLog<PartitionMap, PartitionMap> getMapLog() {
    return mapLog;
  }

  /**
   * Returns the log of the time column and shard key that each table had when it was first indexed.
   * Coordinators keep those, since inferring others would mean indexing the table again.
   */
  public ManifestLog<PhysicalDesign, PhysicalDesign> getDesignLog() {
    return designLog;
  }

  public ManifestLog<TableManifest, TableDelta> getTableLog(long tableId) {
    return tableLogs.computeIfAbsent(
        tableId, _ -> new ManifestLog<>(store, getTablePrefix(tableId), TABLE_TYPE, randomIds));
  }

  public ManifestLog<PartitionManifest, PartitionDelta> getPartitionLog(PartitionId partition) {
    return partitionLogs.computeIfAbsent(partition.computeHash(), this::openPartitionLog);
  }

  /** Returns an instance whose cached state this generation does not retain. */
  public ManifestLog<PartitionManifest, PartitionDelta> openPartitionLog(long partitionHash) {
    return new ManifestLog<>(
        store, getPartitionPrefix(partitionHash), PARTITION_TYPE, randomIds, this::checkTableLogs);
  }

  /** Returns the prefix of the keys of all logs of this generation. */
  public String getPrefix() {
    return LOG_PREFIX + HexFormat.of().toHexDigits(id) + "/";
  }

  /**
   * Makes sure that a node's partitions and tables all have one history, and so the same row ids.
   */
  private void checkTableLogs(PartitionManifest manifest) {
    manifest
        .tables()
        .forEach((tableId, segments) ->
            getTableLog(tableId).checkAncestor(segments.tableVersion(), segments.tableCommitId()));
  }

  private String getTablePrefix(long tableId) {
    return getPrefix() + "tables/" + HexFormat.of().toHexDigits(tableId) + "/";
  }

  private String getPartitionPrefix(long partitionHash) {
    return getPrefix() + "partitions/" + HexFormat.of().toHexDigits(partitionHash) + "/";
  }
}
