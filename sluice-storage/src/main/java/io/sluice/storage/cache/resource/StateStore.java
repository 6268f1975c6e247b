package io.sluice.storage.cache.resource;

import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.disk.RecordReader;
import io.sluice.storage.disk.RecordSelection;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The share of a worker's disk tier that holds aggregation states of stored segments. It is a log
 * of its own, so states never displace columns. A state is deleted with its file group.
 * Thread-safe.
 *
 * <p>The tier treats the label of a fragment as the dictionary of its states, and so erases it
 * after the last of them.
 */
public final class StateStore {
  /** States get this fraction of the disk tier's capacity. */
  public static final int SHARE_DIVISOR = 8;

  private static final int MAX_COUNTED_FRAGMENT_COUNT = 1 << 14;

  /**
   * What identifies a fragment with its parameters on disk.
   *
   * @param label describes it in {@link #listFragments}
   */
  public record FragmentName(byte[] digest, Supplier<byte[]> label) {
    /** Returns the positive tag of the fragment's records. It need not be unique. */
    int computeTag() {
      return 1 + Math.floorMod(Arrays.hashCode(digest), Integer.MAX_VALUE);
    }
  }

  /** The states of one fragment that this process has read, and the work that they stood for. */
  public record Reads(long stateCount, long sourceRowCount, long sourceNanos) {
    static final Reads NONE = new Reads(0, 0, 0);

    Reads addReads(Reads other) {
      return new Reads(
          stateCount + other.stateCount,
          sourceRowCount + other.sourceRowCount,
          sourceNanos + other.sourceNanos);
    }
  }

  public record StoredFragment(ByteBuffer label, long stateCount, long sizeBytes, Reads reads) {}

  private final DiskTier tier;
  private final Map<Integer, Reads> readsByTag = new ConcurrentHashMap<>();

  StateStore(DiskTier tier) {
    this.tier = tier;
  }

  public long getUsedBytes() {
    return tier.getUsedBytes();
  }

  /** Returns whether some process has stored a state of the fragment. Does not block. */
  public boolean hasFragment(byte[] fragmentDigest) {
    return tier.hasRecord(RecordKey.forFragment(fragmentDigest));
  }

  public DiskTier getTier() {
    return tier;
  }

  /** Returns the fragments with the most stored bytes. Blocks. */
  public List<StoredFragment> listFragments(int maxCount) {
    RecordSelection records = tier.selectRecords(_ -> true);
    List<StoredFragment> fragments = new ArrayList<>();
    records.summarizeLengths().entrySet().stream()
        .filter(entry -> entry.getKey() > 0)
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().getSum()))
        .limit(maxCount)
        .forEach(entry -> {
          for (RecordKey key : records.readKeys(-entry.getKey())) {
            if (readContent(key) instanceof ByteBuffer label) {
              fragments.add(
                  new StoredFragment(
                      label,
                      entry.getValue().getCount(),
                      entry.getValue().getSum(),
                      readsByTag.getOrDefault(entry.getKey(), Reads.NONE)));
            }
          }
        });
    return fragments;
  }

  /** Returns the content of a record, or null if it is not stored or is damaged. Blocks. */
  public @Nullable ByteBuffer readContent(RecordKey key) {
    RecordReader record = tier.findRecord(key);
    if (record == null) {
      return null;
    }
    ByteBuffer content = ByteBuffer.allocate(record.getLength()).order(ByteOrder.LITTLE_ENDIAN);
    return record.tryRead(0, content.limit(), 0, content.array(), 0) ? content : null;
  }

  public void recordReads(FragmentName fragment, Reads reads) {
    if (readsByTag.size() >= MAX_COUNTED_FRAGMENT_COUNT) {
      readsByTag.clear();
    }
    readsByTag.merge(fragment.computeTag(), reads, Reads::addReads);
  }

  /** Stores a state, and the label of its fragment unless that is stored. Blocks. */
  public void writeState(FragmentName fragment, RecordKey key, ByteBuffer content) {
    tier.writeRecord(key, fragment.computeTag(), content);
    if (!hasFragment(fragment.digest())) {
      tier.writeRecord(
          RecordKey.forFragment(fragment.digest()),
          fragment.computeTag(),
          ByteBuffer.wrap(fragment.label().get()));
    }
  }

  /** Erases the states of {@code groupIds}. Blocks. */
  public void deleteGroups(LongPredicate groupIds) {
    Set<Long> deletedIds =
        tier.listGroupIds().stream().filter(groupIds::test).collect(Collectors.toSet());
    if (!deletedIds.isEmpty()) {
      tier.deleteGroups(deletedIds::contains);
    }
  }
}
