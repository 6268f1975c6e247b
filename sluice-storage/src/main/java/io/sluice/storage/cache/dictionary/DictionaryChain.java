package io.sluice.storage.cache.dictionary;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.FlatVector;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.store.MemoryBudget;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one shared dictionary in the disk tier. Thread-safe. Calls block, except {@link
 * #hasCheckpoint} and {@link #findLastCheckpoint}.
 *
 * <p>A <em>checkpoint</em> is a hash of all entries that had been saved at some time. A stored
 * column names one, and is valid only if the dictionary has it, so a lost or replaced record never
 * changes the meaning of a code. A record's key is the checkpoint that precedes its entries. A new
 * record absorbs the last ones unless they are much larger, so the chain has logarithmic length.
 */
public final class DictionaryChain {
  /** A record stays apart if it has more than this many times the entries that follow it. */
  private static final int MERGE_RATIO = 2;

  /**
   * Restored arrays have room for this fraction in addition, so that arriving values copy nothing.
   */
  private static final int SLACK_DIVISOR = 64;

  /** The end of a record, as an index into the checkpoints and a number of entries. */
  private record Boundary(int checkpointIndex, int entryCount) {}

  /** No chain has this checkpoint. */
  private static final long SEALED_CHECKPOINT = -1;

  private volatile boolean isSealed;
  private final DictionarySet dictionarySet;
  private final SharedDictionary.Key key;

  /** Begins with that of the empty dictionary. */
  private volatile long[] checkpoints = {0};

  /** The last of {@link #boundaries}, for callers that must not wait for this monitor. */
  private volatile Boundary lastBoundary = new Boundary(0, 0);

  @GuardedBy("this")
  private final List<Boundary> boundaries = new ArrayList<>(List.of(lastBoundary));

  DictionaryChain(DictionarySet dictionarySet, SharedDictionary.Key key) {
    this.dictionarySet = dictionarySet;
    this.key = key;
  }

  /**
   * Returns the positive number by which records refer to the dictionary. It need not be unique.
   */
  public int computeDictionaryId() {
    return dictionarySet.computeDictionaryId(key);
  }

  /** Reads the entries that {@code diskTier} has, if any. This is the first call. */
  synchronized FlatVector restoreEntries(@Nullable DiskTier diskTier, MemoryBudget scratch) {
    List<ByteBuffer> vectors = new ArrayList<>();
    while (diskTier != null
        && diskTier.readContent(createRecordKey(boundaries.getLast()), scratch)
            instanceof ByteBuffer content) {
      long[] addedCheckpoints = decodeCheckpoints(content);
      vectors.add(content);
      addBoundary(
          addedCheckpoints, boundaries.getLast().entryCount() + SegmentCodec.peekRowCount(content));
    }
    return SegmentCodec.decodeVectors(vectors, dictionarySet.getType(), SLACK_DIVISOR, scratch);
  }

  boolean isSealed() {
    return isSealed;
  }

  /** Ends all writes, so that the records can be erased. */
  public synchronized void markSealed() {
    isSealed = true;
  }

  /**
   * Stores what the disk tier lacks or has lost of {@code domain}, and returns its checkpoint. That
   * of a sealed chain is never valid.
   */
  public synchronized long saveEntries(
      DictionaryDomain domain, DiskTier diskTier, MemoryBudget scratch) {
    if (isSealed) {
      return SEALED_CHECKPOINT;
    }
    FlatVector entries = domain.getDictionary().getValues();
    int intactCount = 0;
    while (intactCount < boundaries.size() - 1
        && diskTier.hasRecord(createRecordKey(boundaries.get(intactCount)))) {
      intactCount++;
    }
    if (boundaries.get(intactCount).entryCount() < entries.getRowCount()) {
      replaceRecords(
          countKeptRecords(intactCount, entries.getRowCount()), entries, diskTier, scratch);
    }
    return checkpoints[checkpoints.length - 1];
  }

  /**
   * Forgets those of {@code storedKeys} that belong to this dictionary, but not to its chain. They
   * follow a record that was lost, and have entries that the dictionary lacks.
   */
  public synchronized void removeDetachedRecords(List<RecordKey> storedKeys, DiskTier diskTier) {
    RecordKey.Dictionary name = createRecordKey(boundaries.getFirst()).decodeDictionary();
    Set<Long> chainHashes = new HashSet<>();
    for (Boundary start : boundaries.subList(0, boundaries.size() - 1)) {
      chainHashes.add(createRecordKey(start).computeHash());
    }
    storedKeys.stream()
        .filter(stored -> stored.decodeDictionary().equals(name))
        .filter(stored -> !chainHashes.contains(stored.computeHash()))
        .forEach(diskTier::removeRecord);
  }

  /**
   * Returns the checkpoint of exactly {@code entryCount} entries if it is the last, or else 0. An
   * eviction calls this under the queue's lock, which a write needs to reserve its buffers.
   */
  long findLastCheckpoint(int entryCount) {
    Boundary last = lastBoundary;
    return last.entryCount() == entryCount ? checkpoints[last.checkpointIndex()] : 0;
  }

  public long[] listCheckpoints() {
    return checkpoints.clone();
  }

  public boolean hasCheckpoint(long checkpoint) {
    return Arrays.stream(checkpoints).anyMatch(known -> known == checkpoint);
  }

  @GuardedBy("this")
  private int countKeptRecords(int intactCount, int entryCount) {
    for (int count = intactCount; count > 0; count--) {
      int end = boundaries.get(count).entryCount();
      if (end - boundaries.get(count - 1).entryCount() > (long) MERGE_RATIO * (entryCount - end)) {
        return count;
      }
    }
    return 0;
  }

  /** Writes one record in place of all but the first {@code keptCount}. */
  @GuardedBy("this")
  private void replaceRecords(
      int keptCount, FlatVector entries, DiskTier diskTier, MemoryBudget scratch) {
    Boundary start = boundaries.get(keptCount);
    int addedCount = entries.getRowCount() - start.entryCount();
    scratch.reserve(entries.getUsedBytes() * addedCount / entries.getRowCount());
    FlatVector added = dictionarySet.getType().createVector();
    added.appendRange(entries, start.entryCount(), addedCount);

    // The checkpoint at the start is hashed in the place of the new one.
    int checkpointCount = checkpoints.length - start.checkpointIndex();
    ByteBuffer content =
        SegmentCodec.allocateBuffer(
            (long) Long.BYTES * checkpointCount + added.getRetainedBytes(), scratch);
    content.putLong(checkpoints[start.checkpointIndex()]).putInt(checkpointCount);
    Arrays.stream(checkpoints).skip(start.checkpointIndex() + 1L).forEach(content::putLong);
    SegmentCodec.encodeVector(added, content);
    long checkpoint = computeCheckpoint(content.duplicate().flip());
    diskTier.writeRecord(
        createRecordKey(start), computeDictionaryId(), content.putLong(0, checkpoint).flip());

    while (boundaries.size() > keptCount + 1) {
      diskTier.removeRecord(createRecordKey(boundaries.removeLast()));
    }
    addBoundary(new long[] {checkpoint}, entries.getRowCount());
  }

  /** Tenants control the entries, so this is the first 64 bits of a cryptographic hash. */
  private static long computeCheckpoint(ByteBuffer content) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(content);
      return ByteBuffer.wrap(digest.digest()).getLong();
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK lacks SHA-256", exception);
    }
  }

  private static long[] decodeCheckpoints(ByteBuffer input) {
    long lastCheckpoint = input.getLong();
    long[] added = new long[input.getInt()];
    Arrays.setAll(added, index -> index < added.length - 1 ? input.getLong() : lastCheckpoint);
    return added;
  }

  @GuardedBy("this")
  private void addBoundary(long[] addedCheckpoints, int entryCount) {
    checkpoints =
        LongStream.concat(Arrays.stream(checkpoints), Arrays.stream(addedCheckpoints)).toArray();
    lastBoundary = new Boundary(checkpoints.length - 1, entryCount);
    boundaries.add(lastBoundary);
  }

  private RecordKey createRecordKey(Boundary start) {
    return dictionarySet.createRecordKey(key, checkpoints[start.checkpointIndex()]);
  }
}
