package io.sluice.storage.cache.resource;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.segment.ErasedRows;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.TableDefinition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the file groups that have records on disk. After a restart or an eviction, a worker
 * forms the same groups again, so that those records serve it. Thread-safe.
 */
public final class StoredGroups {
  /** Like the tier's index, the ids have a fixed share of the heap outside the pool. */
  private static final int POOL_DIVISOR = 64;

  /** A group's entries in all maps. */
  private static final int BYTES_PER_GROUP = 240;

  private final @Nullable DiskTier diskTier;
  private final @Nullable StateStore stateStore;
  private final EvictionQueue queue;
  private final long limitBytes;

  @GuardedBy("this")
  private long retainedBytes;

  @GuardedBy("this")
  private final Map<Long, long[]> partIdsByGroup = new HashMap<>();

  /** The location id of each group's table, and then its shard's placement key, if it has one. */
  @GuardedBy("this")
  private final Map<Long, long[]> tableIdsByGroup = new HashMap<>();

  /** The largest group that begins with each part. */
  @GuardedBy("this")
  private final Map<Long, Long> groupIdsByFirstPart = new HashMap<>();

  @GuardedBy("this")
  private final Set<Long> groupIdsWithErasedRows = new HashSet<>();

  /** What decides the id of a group. */
  public record Content(List<FilePart> parts, ErasedRows erasedRows) {}

  /** Reads the groups of earlier processes. Blocks. */
  public StoredGroups(
      @Nullable DiskTier diskTier, @Nullable DiskTier stateTier, EvictionQueue queue) {
    this.stateStore = stateTier == null ? null : new StateStore(stateTier);
    this.diskTier = diskTier;
    this.queue = queue;
    this.limitBytes = queue.getCapacityBytes() / POOL_DIVISOR;
    if (diskTier == null) {
      return;
    }
    Set<Long> refusedIds = new HashSet<>();
    try (LoadBudget budget = new LoadBudget(queue, false, 1)) {
      for (long groupId : diskTier.listGroupIds()) {
        long[] partIds =
            isFull()
                ? null
                : diskTier.readRecord(RecordKey.forParts(groupId), budget, StoredGroups::decodeIds);
        if (partIds == null) {
          // No deletion of a part would find the group.
          refusedIds.add(groupId);
        } else {
          putGroup(
              groupId,
              diskTier.readRecord(RecordKey.forTable(groupId), budget, StoredGroups::decodeIds),
              partIds,
              diskTier.hasRecord(RecordKey.forErasedRows(groupId)));
        }
      }
    }
    if (!refusedIds.isEmpty()) {
      diskTier.deleteGroups(refusedIds::contains);
    }
    deleteOrphanedStates();
  }

  public @Nullable StateStore findStateStore() {
    return stateStore;
  }

  /** Records a group, and returns whether its segments may be stored. Blocks. */
  public boolean tryAddGroup(long groupId, TableDefinition table, Content content) {
    RecordKey key = RecordKey.forParts(groupId);
    if (diskTier != null && !(hasGroup(groupId) && diskTier.hasRecord(key))) {
      if (!hasGroup(groupId) && !tryMakeRoom(diskTier)) {
        return false;
      }
      long[] tableIds =
          table.getLayout().findShard() instanceof Shard shard
              ? new long[] {table.getLocationId(), shard.getPlacementKey()}
              : new long[] {table.getLocationId()};
      long[] partIds = content.parts().stream().mapToLong(FilePart::id).toArray();
      diskTier.writeRecord(
          RecordKey.forTable(groupId), DiskTier.NO_DICTIONARY, encodeIds(tableIds));
      diskTier.writeRecord(key, DiskTier.NO_DICTIONARY, encodeIds(partIds));
      putGroup(groupId, tableIds, partIds, !content.erasedRows().isEmpty());
    }
    if (diskTier != null
        && !content.erasedRows().isEmpty()
        && !diskTier.hasRecord(RecordKey.forErasedRows(groupId))) {
      diskTier.writeRecord(
          RecordKey.forErasedRows(groupId), DiskTier.NO_DICTIONARY, content.erasedRows().encode());
    }
    return true;
  }

  /**
   * Returns the erased rows of the groups that begin with any of {@code parts}, by group id. Blocks
   * if any has some.
   */
  public Map<Long, ErasedRows> readErasedRows(List<FilePart> parts) {
    Map<Long, ErasedRows> rowsByGroup = new HashMap<>();
    try (LoadBudget budget = new LoadBudget(queue, true, 1)) {
      for (long groupId : listGroupsWithErasedRows(parts)) {
        if (requireNonNull(diskTier)
                .readRecord(RecordKey.forErasedRows(groupId), budget, ErasedRows::decode)
            instanceof ErasedRows rows) {
          rowsByGroup.put(groupId, rows);
        }
      }
    } catch (QueryException failure) {
      if (!LoadBudget.isRefusal(failure)) {
        throw failure;
      }
    }
    return rowsByGroup;
  }

  private synchronized List<Long> listGroupsWithErasedRows(List<FilePart> parts) {
    List<Long> groupIds = new ArrayList<>();
    for (FilePart part : parts) {
      if (groupIdsByFirstPart.get(part.id()) instanceof Long groupId
          && groupIdsWithErasedRows.contains(groupId)) {
        groupIds.add(groupId);
      }
    }
    return groupIds;
  }

  /**
   * Removes the stored groups that {@code parts} contain from them, and returns those groups.
   *
   * @param erasedRowsByGroup from {@link #readErasedRows}. A group whose erased rows it lacks is
   *     not returned
   */
  public synchronized List<Content> extractGroups(
      List<FilePart> parts, Map<Long, ErasedRows> erasedRowsByGroup) {
    Map<Long, FilePart> remaining = new HashMap<>();
    parts.forEach(part -> remaining.put(part.id(), part));
    List<Content> groups = new ArrayList<>();
    for (FilePart part : parts) {
      if (!(groupIdsByFirstPart.get(part.id()) instanceof Long groupId)) {
        continue;
      }
      long[] partIds = requireNonNull(partIdsByGroup.get(groupId));
      ErasedRows erasedRows =
          groupIdsWithErasedRows.contains(groupId)
              ? erasedRowsByGroup.get(groupId)
              : ErasedRows.NONE;
      if (erasedRows != null && Arrays.stream(partIds).allMatch(remaining::containsKey)) {
        groups.add(
            new Content(
                Arrays.stream(partIds)
                    .mapToObj(partId -> requireNonNull(remaining.remove(partId)))
                    .toList(),
                erasedRows));
      }
    }
    parts.removeIf(part -> !remaining.containsKey(part.id()));
    return groups;
  }

  /** Returns the groups that have any of {@code partIds}. */
  public synchronized Set<Long> findGroups(LongPredicate partIds) {
    Set<Long> groupIds = new HashSet<>();
    partIdsByGroup.forEach((groupId, members) -> {
      if (Arrays.stream(members).anyMatch(partIds)) {
        groupIds.add(groupId);
      }
    });
    return groupIds;
  }

  /** Returns the parts of the groups whose tables have the location ids {@code tableIds}. */
  public synchronized long[] listPartIds(LongPredicate tableIds) {
    LongStream.Builder partIds = LongStream.builder();
    for (Map.Entry<Long, long[]> entry : tableIdsByGroup.entrySet()) {
      if (tableIds.test(entry.getValue()[0])) {
        Arrays.stream(requireNonNull(partIdsByGroup.get(entry.getKey()))).forEach(partIds);
      }
    }
    return partIds.build().toArray();
  }

  /** Returns the placement key of the shard whose rows a group has, or null. */
  public synchronized @Nullable Long findShardKey(long groupId) {
    long[] tableIds = tableIdsByGroup.get(groupId);
    return tableIds == null || tableIds.length == 1 ? null : tableIds[1];
  }

  /** Deletes the records of {@code groupIds}. Blocks. */
  public void deleteGroups(Set<Long> groupIds) {
    if (diskTier != null && groupIds.stream().filter(this::removeGroup).count() > 0) {
      diskTier.deleteGroups(groupIds::contains);
      deleteOrphanedStates();
    }
  }

  public synchronized boolean hasGroup(long groupId) {
    return partIdsByGroup.containsKey(groupId);
  }

  private void deleteOrphanedStates() {
    if (stateStore != null) {
      stateStore.deleteGroups(groupId -> !hasGroup(groupId));
    }
  }

  private synchronized boolean isFull() {
    return retainedBytes >= limitBytes;
  }

  /** Forgets the groups whose records later ones have displaced, if there is no room otherwise. */
  private synchronized boolean tryMakeRoom(DiskTier tier) {
    if (isFull()) {
      Set<Long> displacedIds = new HashSet<>(partIdsByGroup.keySet());
      displacedIds.removeAll(tier.listGroupIds());
      displacedIds.forEach(this::removeGroup);
      deleteOrphanedStates();
    }
    return !isFull();
  }

  private static long estimateBytes(long[] partIds) {
    return BYTES_PER_GROUP + (long) Long.BYTES * partIds.length;
  }

  private synchronized void putGroup(
      long groupId, long @Nullable [] tableIds, long[] partIds, boolean hasErasedRows) {
    if (hasErasedRows) {
      groupIdsWithErasedRows.add(groupId);
    }
    if (tableIds != null) {
      tableIdsByGroup.put(groupId, tableIds);
    }
    if (partIdsByGroup.putIfAbsent(groupId, partIds) == null) {
      retainedBytes += estimateBytes(partIds);
      if (!(groupIdsByFirstPart.get(partIds[0]) instanceof Long known)
          || requireNonNull(partIdsByGroup.get(known)).length <= partIds.length) {
        groupIdsByFirstPart.put(partIds[0], groupId);
      }
    }
  }

  private synchronized boolean removeGroup(long groupId) {
    tableIdsByGroup.remove(groupId);
    groupIdsWithErasedRows.remove(groupId);
    long[] partIds = partIdsByGroup.remove(groupId);
    retainedBytes -= partIds == null ? 0 : estimateBytes(partIds);
    if (partIds != null && groupIdsByFirstPart.remove(partIds[0], groupId)) {
      // A rewritten group is smaller than the one that it replaces.
      for (Map.Entry<Long, long[]> other : partIdsByGroup.entrySet()) {
        if (other.getValue()[0] == partIds[0]) {
          groupIdsByFirstPart.put(partIds[0], other.getKey());
        }
      }
    }
    return partIds != null;
  }

  private static ByteBuffer encodeIds(long[] ids) {
    ByteBuffer content =
        ByteBuffer.allocate(Long.BYTES * ids.length).order(ByteOrder.LITTLE_ENDIAN);
    content.asLongBuffer().put(ids);
    return content;
  }

  private static long[] decodeIds(ByteBuffer content) {
    long[] partIds = new long[content.remaining() / Long.BYTES];
    content.asLongBuffer().get(partIds);
    return partIds;
  }
}
