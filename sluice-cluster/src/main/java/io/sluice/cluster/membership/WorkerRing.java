package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.columnar.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of workers in the order of their placement hashes.
 *
 * <p>The placement map gives each key a first and a second owner, and a lost first owner is
 * replaced by the second. Rendezvous hashing supplies the owners that the map lacks. Workers that
 * <em>hold</em> a unit, because they have caught up on its rows, precede those that do not. Work
 * that needs more workers takes the first owner's successors on the ring, which bounds the peers of
 * a worker whatever the size of the cluster.
 */
public final class WorkerRing {
  private static final int CACHE_SIZE = 1 << 12;

  /**
   * The positions of a key's owners. They are equal only in a ring of one worker.
   *
   * @param hasStandby whether the second owner has the key's rows too. If no worker holds them,
   *     whether it is that of the map
   * @param isReplicable whether other workers may cache the key's rows too
   * @param replicaCount how many replicas the map plans for them
   * @param copyCount how many of the map's owners and replicas are in this ring
   */
  public record Owners(
      long key,
      int firstIndex,
      int secondIndex,
      boolean hasStandby,
      boolean isReplicable,
      int replicaCount,
      int copyCount) {}

  private final Member[] workers;
  private final long[] hashes;
  private final int threadCount;
  private final PlacementMap map;
  private final PlacementMap nextMap;

  /** By worker index, the placement keys that it held when the ring was created. */
  private final List<Set<Long>> heldKeys;

  private final List<Set<Long>> everHeldKeys;

  /** For each hot key, the indexes of the workers besides its owners, by descending score. */
  private final Map<Owners, int[]> replicaIndexes = new ConcurrentHashMap<>();

  /** The inverse of {@link #heldKeys}, built when an owner first lacks its unit. */
  private volatile @Nullable Map<Long, List<Integer>> holderIndexes;

  /** Direct-mapped. Its entries are immutable, so a race costs only a repeated computation. */
  private final @Nullable Owners[] cachedOwners;

  public WorkerRing(List<Member> members, PlacementMap map) {
    this(members, map, map);
  }

  /** Creates a ring in which the first owners of {@code nextMap} take the units that they hold. */
  WorkerRing(List<Member> members, PlacementMap map, PlacementMap nextMap) {
    this.map = map;
    this.nextMap = nextMap;
    workers = members.toArray(Member[]::new);
    Arrays.sort(workers, Comparator.comparingLong(Member::getPlacementHash));
    hashes = Arrays.stream(workers).mapToLong(Member::getPlacementHash).toArray();
    heldKeys =
        Arrays.stream(workers).map(worker -> worker.getCacheProgress().getHeldKeys()).toList();
    everHeldKeys =
        Arrays.stream(workers).map(worker -> worker.getCacheProgress().getEverHeldKeys()).toList();
    threadCount = members.stream().mapToInt(member -> member.getDescription().threadCount()).sum();
    cachedOwners = new Owners[workers.length > 1 ? CACHE_SIZE : 1];
  }

  public PlacementMap getMap() {
    return map;
  }

  /** Returns a ring of the same maps, with other {@code members}. */
  WorkerRing withWorkers(List<Member> members) {
    return new WorkerRing(members, map, nextMap);
  }

  /** Returns whether the worker at {@code index}, which wraps around, holds the unit of a key. */
  public boolean holdsUnit(int index, long key) {
    return heldKeys.get(index % workers.length).contains(key);
  }

  public List<Member> listWorkers() {
    return List.of(workers);
  }

  public int getWorkerCount() {
    return workers.length;
  }

  public int getThreadCount() {
    return threadCount;
  }

  /** Returns the worker at {@code index}, which wraps around. */
  public Member getWorker(int index) {
    return workers[index % workers.length];
  }

  /** Returns the index of a key's replica. {@code rank} is below the worker count less two. */
  public int findReplica(Owners owners, int rank) {
    return replicaIndexes
        .computeIfAbsent(
            owners,
            _ ->
                IntStream.range(0, workers.length)
                    .filter(index -> index != owners.firstIndex && index != owners.secondIndex)
                    .boxed()
                    .sorted(
                        Comparator.comparingLong(index -> ~computeScore(owners.key, hashes[index])))
                    .mapToInt(Integer::intValue)
                    .toArray())[rank];
  }

  public boolean containsWorker(Member worker) {
    int index = findIndex(worker);
    return index >= 0 && workers[index] == worker;
  }

  /** Returns the index of {@code worker}, which is in the ring. */
  public int findIndex(Member worker) {
    return Arrays.binarySearch(hashes, worker.getPlacementHash());
  }

  /** Returns the owners of {@code key}. The ring must not be empty. */
  public Owners findOwners(long key) {
    int slot = (int) key & (cachedOwners.length - 1);
    Owners owners = cachedOwners[slot];
    if (owners == null || owners.key != key) {
      owners = computeOwners(key);
      cachedOwners[slot] = owners;
    }
    return owners;
  }

  /**
   * Returns the offset of the worker that ranks highest for {@code key}, among the {@code
   * workerCount} workers from {@code startIndex} on. Overlapping ranges thus mostly agree.
   */
  public int findOwnerOffset(long key, int startIndex, int workerCount) {
    if (workerCount == workers.length) {
      return Math.floorMod(findOwners(key).firstIndex - startIndex, workers.length);
    }
    return findOwnerOffset(key, startIndex, workerCount, _ -> true);
  }

  /** As above, among the offsets that pass {@code filter}. Returns -1 if there is none. */
  public int findOwnerOffset(long key, int startIndex, int workerCount, IntPredicate filter) {
    int bestOffset = -1;
    long bestScore = Long.MIN_VALUE;
    for (int offset = 0; offset < workerCount; offset++) {
      long score = computeScore(key, hashes[(startIndex + offset) % workers.length]);
      if (score >= bestScore && filter.test(offset)) {
        bestOffset = offset;
        bestScore = score;
      }
    }
    return bestOffset;
  }

  /** The score must mix both words: a sum of two hashes would give the workers uneven arcs. */
  public static long computeScore(long key, long workerHash) {
    return VectorHasher.hashLong(key ^ workerHash);
  }

  private Owners computeOwners(long key) {
    Owners assigned = findAssignedOwners(key);
    if (map.findEntry(key) == null) {
      return assigned;
    }
    int nextIndex =
        nextMap.findEntry(key) instanceof PlacementMap.Entry next
            ? Arrays.binarySearch(hashes, next.firstOwner())
            : -1;
    int firstIndex = findHolder(key, nextIndex, assigned, -1);
    if (firstIndex < 0) {
      return assigned;
    }
    int standbyIndex = findHolder(key, nextIndex, assigned, firstIndex);
    boolean hasStandby = standbyIndex >= 0;
    int otherIndex = firstIndex == assigned.firstIndex ? assigned.secondIndex : assigned.firstIndex;
    return new Owners(
        key,
        firstIndex,
        hasStandby ? standbyIndex : otherIndex,
        hasStandby,
        assigned.isReplicable,
        assigned.replicaCount,
        assigned.copyCount);
  }

  /** Returns the most preferred holder of a unit other than {@code excludedIndex}, or -1. */
  private int findHolder(long key, int nextIndex, Owners assigned, int excludedIndex) {
    for (int index : new int[] {nextIndex, assigned.firstIndex, assigned.secondIndex}) {
      if (index >= 0 && index != excludedIndex && holdsUnit(index, key)) {
        return index;
      }
    }
    for (int index : getHolderIndexes().getOrDefault(key, List.of())) {
      if (index != excludedIndex) {
        return index;
      }
    }
    return -1;
  }

  /** A race costs only a repeated computation. */
  private Map<Long, List<Integer>> getHolderIndexes() {
    Map<Long, List<Integer>> indexes = holderIndexes;
    if (indexes == null) {
      indexes = new HashMap<>();
      for (int index = 0; index < workers.length; index++) {
        for (Long key : heldKeys.get(index)) {
          indexes.computeIfAbsent(key, _ -> new ArrayList<>(2)).add(index);
        }
      }
      holderIndexes = indexes;
    }
    return indexes;
  }

  /** Returns the owners of {@code key} by the map alone. They are the ones that load its rows. */
  Owners findAssignedOwners(long key) {
    PlacementMap.Entry entry = map.findEntry(key);
    int firstIndex = findOwnerExcept(key, entry, -1);
    int secondIndex = workers.length == 1 ? 0 : findOwnerExcept(key, entry, firstIndex);
    if (entry == null) {
      return new Owners(key, firstIndex, secondIndex, true, true, 0, 2);
    }
    // The worker that replaces an absent one has yet to load the rows.
    boolean hasStandby = hashes[secondIndex] == entry.secondOwner();
    int ownerCount =
        (Arrays.binarySearch(hashes, entry.firstOwner()) >= 0 ? 1 : 0)
            + (Arrays.binarySearch(hashes, entry.secondOwner()) >= 0 ? 1 : 0);
    return new Owners(
        key,
        firstIndex,
        secondIndex,
        hasStandby,
        entry.unit().isReplicable(),
        entry.unit().replicaCount(),
        ownerCount + listPlannedReplicas(entry).length);
  }

  /**
   * Returns the indexes of the replicas of {@code entry} that are in this ring. They are ranked
   * among the map's workers, so an absence makes no other worker load or drop the unit.
   */
  int[] listPlannedReplicas(PlacementMap.Entry entry) {
    long key = entry.unit().getKey();
    int replicaCount = entry.unit().replicaCount();
    return replicaCount == 0
        ? new int[0]
        : map.getWorkerHashes().stream()
            .filter(hash -> hash != entry.firstOwner() && hash != entry.secondOwner())
            .sorted(Comparator.comparingLong(hash -> ~computeScore(key, hash)))
            .limit(replicaCount)
            .mapToInt(hash -> Arrays.binarySearch(hashes, hash))
            .filter(index -> index >= 0)
            .toArray();
  }

  private int findOwnerExcept(long key, PlacementMap.@Nullable Entry entry, int excludedIndex) {
    for (long hash :
        entry == null ? new long[0] : new long[] {entry.firstOwner(), entry.secondOwner()}) {
      int index = Arrays.binarySearch(hashes, hash);
      if (index >= 0 && index != excludedIndex) {
        return index;
      }
    }
    // A former owner lacks only the files that have arrived since.
    int formerIndex =
        entry == null || excludedIndex >= 0
            ? -1
            : findOwnerOffset(
                key, 0, workers.length, index -> everHeldKeys.get(index).contains(key));
    return formerIndex >= 0
        ? formerIndex
        : findOwnerOffset(key, 0, workers.length, index -> index != excludedIndex);
  }
}
