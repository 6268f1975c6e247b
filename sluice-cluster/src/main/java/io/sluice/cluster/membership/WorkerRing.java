package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.OwnedBuckets;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.TenantBuckets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of workers in the order of their placement hashes.
 *
 * <p>Rendezvous hashing gives each key a first and a second owner, so adding or losing a worker
 * moves only that worker's keys, and a lost first owner is replaced by the second. Work that needs
 * more workers takes the first owner's successors on the ring, which bounds the peers of a worker
 * whatever the size of the cluster.
 */
public final class WorkerRing {
  private static final int CACHE_SIZE = 1 << 12;

  /** The positions of a key's owners. They are equal only in a ring of one worker. */
  public record Owners(long key, int firstIndex, int secondIndex) {}

  private final Member[] workers;
  private final long[] hashes;
  private final int threadCount;

  /** Direct-mapped. Its entries are immutable, so a race costs only a repeated computation. */
  private final @Nullable Owners[] cachedOwners;

  public WorkerRing(List<Member> members) {
    workers = members.toArray(Member[]::new);
    Arrays.sort(workers, Comparator.comparingLong(Member::getPlacementHash));
    hashes = Arrays.stream(workers).mapToLong(Member::getPlacementHash).toArray();
    threadCount = members.stream().mapToInt(member -> member.getDescription().threadCount()).sum();
    cachedOwners = new Owners[workers.length > 1 ? CACHE_SIZE : 1];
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
      long score = computeScore(key, (startIndex + offset) % workers.length);
      if (score >= bestScore && filter.test(offset)) {
        bestOffset = offset;
        bestScore = score;
      }
    }
    return bestOffset;
  }

  /** Returns the tenant buckets of which each worker is the first or the second owner. */
  Map<Member, OwnedBuckets> assignBuckets() {
    Map<Member, OwnedBuckets> buckets = new HashMap<>();
    for (Member worker : workers) {
      buckets.put(worker, new OwnedBuckets(new BitSet(), new BitSet()));
    }
    for (int bucket = 0; bucket < TenantBuckets.COUNT && workers.length > 0; bucket++) {
      Owners owners = findOwners(TenantBuckets.getPlacementKey(bucket));
      Objects.requireNonNull(buckets.get(workers[owners.firstIndex])).first().set(bucket);
      if (owners.secondIndex != owners.firstIndex) {
        Objects.requireNonNull(buckets.get(workers[owners.secondIndex])).second().set(bucket);
      }
    }
    return buckets;
  }

  /** The score must mix both words: a sum of two hashes would give the workers uneven arcs. */
  private long computeScore(long key, int workerIndex) {
    return VectorHasher.hashLong(key ^ hashes[workerIndex]);
  }

  private Owners computeOwners(long key) {
    int firstIndex = 0;
    int secondIndex = 0;
    long firstScore = Long.MIN_VALUE;
    long secondScore = Long.MIN_VALUE;
    for (int index = 0; index < hashes.length; index++) {
      long score = computeScore(key, index);
      if (score >= firstScore) {
        secondIndex = firstIndex;
        secondScore = firstScore;
        firstIndex = index;
        firstScore = score;
      } else if (score >= secondScore) {
        secondIndex = index;
        secondScore = score;
      }
    }
    return new Owners(key, firstIndex, secondIndex);
  }
}
