package io.sluice.storage.cache.group;

import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import java.util.ArrayList;
import java.util.List;

/** The decisions of the cache, as pure functions. */
public final class CachePolicy {
  /** After this many misses of a column in sorted files, it is loaded for all owned tenants. */
  private static final int MISSES_BEFORE_HOT = 3;

  /** A single query misses several small groups, and must not make its columns hot. */
  private static final int SMALL_GROUP_MISSES_BEFORE_HOT = 16;

  /**
   * Misses that continue start another pass: memory may have become free, or tenants have moved.
   */
  private static final int MISSES_BETWEEN_PASSES = 256;

  /** A group is merged with the smaller ones once it has at most this many times their rows. */
  private static final int MERGE_RATIO = 1;

  /** The same once its manifest has stopped changing, so that no further rows will be merged. */
  private static final int IDLE_MERGE_RATIO = 16;

  private static final int UNSORTED_GROUP_ROW_COUNT = 768 * 1024;
  private static final int POOL_BYTES_PER_UNSORTED_ROW = 512;

  /** A load takes at most half of the pool, and up to 128 bytes for each row of a manifest. */
  private static final int POOL_BYTES_PER_TENANT_ROW = 256;

  private CachePolicy() {}

  /** How a scan of listed tenants gets rows that are not in memory or on disk. */
  public enum MissAction {
    /** Reads the files, past the cache. */
    STREAM,
    /** Reads the files, and loads the segments in the background afterwards. */
    STREAM_THEN_LOAD,
    /** Loads the segments, or waits for the load that is running. */
    LOAD
  }

  /**
   * What is known about a miss.
   *
   * @param isClustered whether a tenant's rows can be read without reading most others
   * @param isSmallGroup whether the group is loaded in one step. A table's small groups count their
   *     misses together
   * @param isLoadCheap whether a load decodes few rows, or other workers take part in it
   * @param isContended whether many other scans are cold too
   * @param isRepeated whether the same segments and columns have recently been missed
   * @param missCount the group's misses of the column that has had the fewest, this one included
   */
  public record Miss(
      boolean isClustered,
      boolean isSmallGroup,
      boolean isLoadCheap,
      boolean isContended,
      boolean isRepeated,
      int missCount) {}

  /**
   * A stream is pruned by time, runs on all I/O threads and builds no dictionaries, so it answers
   * sooner than a load. Streams share no work, though, and a load of unsorted files decodes them
   * all.
   */
  public static MissAction chooseAction(Miss miss) {

    boolean isLoadDue = miss.isClustered() || miss.missCount() >= getHotMissCount(miss);
    if (miss.isLoadCheap() || miss.isContended() || (miss.isClustered() && miss.isRepeated())) {
      return MissAction.LOAD;
    }
    return isLoadDue ? MissAction.STREAM_THEN_LOAD : MissAction.STREAM;
  }

  /** Returns whether the load also takes the owned tenants that share its row groups. */
  public static boolean includesNeighbors(Miss miss) {
    return !miss.isClustered() || miss.isContended();
  }

  /** Returns whether a column's miss number {@code missCount} loads it for all owned tenants. */
  public static boolean startsPass(Miss miss, int missCount) {
    return missCount % MISSES_BETWEEN_PASSES == getHotMissCount(miss);
  }

  /**
   * Divides parts of {@code manifest} that have no group yet into groups. One thread loads a group
   * of unsorted files, all tenants at once, so those groups start small and are merged once they
   * are loaded. A group of sorted files ends before its largest tenant would exceed a load.
   *
   * @param isLasting whether the files are expected to stay
   */
  static List<List<FilePart>> divideNewParts(
      List<FilePart> parts, Manifest manifest, boolean isLasting, long poolBytes) {
    boolean isSorted = manifest.isClustered() && isLasting;
    long targetRowCount =
        isSorted
            ? computeMaxGroupRows(manifest, poolBytes)
            : Math.min(UNSORTED_GROUP_ROW_COUNT, poolBytes / POOL_BYTES_PER_UNSORTED_ROW);
    List<List<FilePart>> groups = new ArrayList<>();
    long rowCount = 0;
    for (int start = 0, end = 1; end <= parts.size(); end++) {
      rowCount += parts.get(end - 1).rowCount();
      if (end == parts.size()
          || rowCount + (isSorted ? parts.get(end).rowCount() : 0) >= targetRowCount) {
        groups.add(List.copyOf(parts.subList(start, end)));
        start = end;
        rowCount = 0;
      }
    }
    return groups;
  }

  /**
   * Returns the rows of {@code manifest} among which its largest tenant fills a load. They are the
   * same on all workers of one size, so that those can copy each other's groups.
   */
  public static long computeMaxGroupRows(Manifest manifest, long poolBytes) {
    double rowCount = manifest.parts().stream().mapToLong(FilePart::rowCount).sum();
    return manifest.largestTenantRowCount() == 0
        ? Long.MAX_VALUE
        : (long)
            (rowCount * poolBytes / POOL_BYTES_PER_TENANT_ROW / manifest.largestTenantRowCount());
  }

  /**
   * Returns how many of the smallest groups to merge, given all their ascending {@code rowCounts}.
   * Afterwards the sizes grow geometrically, so both the number of groups and the number of merges
   * of a row are logarithmic.
   */
  public static int countMergeInputs(int[] rowCounts, boolean isIdle) {
    int ratio = isIdle ? IDLE_MERGE_RATIO : MERGE_RATIO;
    int inputCount = 0;
    long smallerRowCount = 0;
    for (int index = 0; index < rowCounts.length; index++) {
      if (rowCounts[index] <= ratio * smallerRowCount) {
        inputCount = index + 1;
      }
      smallerRowCount += rowCounts[index];
    }
    return inputCount;
  }

  private static int getHotMissCount(Miss miss) {
    if (miss.isSmallGroup()) {
      return SMALL_GROUP_MISSES_BEFORE_HOT;
    }
    return miss.isClustered() ? MISSES_BEFORE_HOT : miss.isLoadCheap() ? 1 : 2;
  }
}
