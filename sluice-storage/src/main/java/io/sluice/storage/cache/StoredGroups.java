package io.sluice.storage.cache;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.source.FilePart;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the file groups that have records on disk. After a restart or an eviction, a worker
 * forms the same groups again, so that those records serve it. Thread-safe.
 */
final class StoredGroups {
  private final @Nullable DiskTier diskTier;

  @GuardedBy("this")
  private final Map<Long, long[]> partIdsByGroup = new HashMap<>();

  /** The part ids of the largest group that begins with each part. */
  @GuardedBy("this")
  private final Map<Long, long[]> partIdsByFirstPart = new HashMap<>();

  /** Reads the groups of earlier processes. Blocks. */
  StoredGroups(@Nullable DiskTier diskTier, EvictionQueue queue) {
    this.diskTier = diskTier;
    if (diskTier == null) {
      return;
    }
    try (LoadBudget budget = new LoadBudget(queue, false, 1)) {
      for (long groupId : diskTier.listGroupIds()) {
        long[] partIds =
            diskTier.readRecord(
                RecordKey.forParts(groupId), RecordSelector.ALL, budget, StoredGroups::decodeIds);
        putGroup(groupId, Objects.requireNonNullElse(partIds, new long[] {groupId}));
      }
    }
  }

  /** Records {@code group} before any of its segments is stored. Blocks. */
  void addGroup(FileGroup group) {
    RecordKey key = RecordKey.forParts(group.getId());
    if (diskTier != null && !(hasGroup(group.getId()) && diskTier.hasRecord(key))) {
      long[] partIds = group.getParts().stream().mapToLong(FilePart::id).toArray();
      ByteBuffer content =
          ByteBuffer.allocate(Long.BYTES * partIds.length).order(ByteOrder.LITTLE_ENDIAN);
      content.asLongBuffer().put(partIds);
      diskTier.writeRecord(key, RecordIndex.NO_DICTIONARY, content);
      putGroup(group.getId(), partIds);
    }
  }

  /** Removes the stored groups that {@code parts} contain from them, and returns those groups. */
  synchronized List<List<FilePart>> extractGroups(List<FilePart> parts) {
    Map<Long, FilePart> remaining = new HashMap<>();
    parts.forEach(part -> remaining.put(part.id(), part));
    List<List<FilePart>> groups = new ArrayList<>();
    for (FilePart part : parts) {
      long[] partIds = partIdsByFirstPart.get(part.id());
      if (partIds != null && Arrays.stream(partIds).allMatch(remaining::containsKey)) {
        groups.add(
            Arrays.stream(partIds)
                .mapToObj(partId -> requireNonNull(remaining.remove(partId)))
                .toList());
      }
    }
    parts.removeIf(part -> !remaining.containsKey(part.id()));
    return groups;
  }

  /** Returns the groups that have any of {@code partIds}. */
  synchronized Set<Long> findGroups(LongPredicate partIds) {
    Set<Long> groupIds = new HashSet<>();
    partIdsByGroup.forEach((groupId, members) -> {
      if (Arrays.stream(members).anyMatch(partIds)) {
        groupIds.add(groupId);
      }
    });
    return groupIds;
  }

  /** Deletes the records of {@code groupIds}. Blocks. */
  void deleteGroups(Set<Long> groupIds) {
    if (diskTier != null && groupIds.stream().filter(this::removeGroup).count() > 0) {
      diskTier.deleteGroups(groupIds::contains);
    }
  }

  synchronized boolean hasGroup(long groupId) {
    return partIdsByGroup.containsKey(groupId);
  }

  private synchronized void putGroup(long groupId, long[] partIds) {
    if (partIdsByGroup.putIfAbsent(groupId, partIds) == null) {
      partIdsByFirstPart.merge(
          partIds[0], partIds, (known, added) -> known.length > added.length ? known : added);
    }
  }

  private synchronized boolean removeGroup(long groupId) {
    long[] partIds = partIdsByGroup.remove(groupId);
    if (partIds != null && partIdsByFirstPart.remove(partIds[0], partIds)) {
      // A rewritten group is smaller than the one that it replaces.
      for (long[] other : partIdsByGroup.values()) {
        if (other[0] == partIds[0]) {
          partIdsByFirstPart.put(other[0], other);
        }
      }
    }
    return partIds != null;
  }

  private static long[] decodeIds(ByteBuffer content) {
    long[] partIds = new long[content.remaining() / Long.BYTES];
    content.asLongBuffer().get(partIds);
    return partIds;
  }
}
