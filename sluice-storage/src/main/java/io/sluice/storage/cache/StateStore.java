package io.sluice.storage.cache;

import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * The share of a worker's disk tier that holds aggregation states of stored segments. It is a log
 * of its own, so states never displace columns. A state is deleted with its file group.
 * Thread-safe.
 */
public final class StateStore {
  /** States get this fraction of the disk tier's capacity. */
  public static final int SHARE_DIVISOR = 8;

  private final DiskTier tier;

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

  DiskTier getTier() {
    return tier;
  }

  void addFragment(byte[] fragmentDigest) {
    if (!hasFragment(fragmentDigest)) {
      tier.writeRecord(
          RecordKey.forFragment(fragmentDigest), DiskTier.NO_DICTIONARY, ByteBuffer.allocate(1));
    }
  }

  /** Erases the states of {@code groupIds}. Blocks. */
  void deleteGroups(LongPredicate groupIds) {
    Set<Long> deletedIds =
        tier.listGroupIds().stream().filter(groupIds::test).collect(Collectors.toSet());
    if (!deletedIds.isEmpty()) {
      tier.deleteGroups(deletedIds::contains);
    }
  }
}
