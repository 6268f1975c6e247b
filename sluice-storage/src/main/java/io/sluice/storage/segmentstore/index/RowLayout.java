package io.sluice.storage.segmentstore.index;

import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.storage.segment.ColumnRows;
import io.sluice.storage.segment.RowOrder;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.source.Shard;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The division of some rows into sections. The sections of a partition are adjacent.
 *
 * @param order places the rows of one section after another
 */
record RowLayout(List<Run> runs, RowOrder order) {
  /** Below this size, the fixed cost of a section exceeds that of its rows. */
  private static final int MIN_TENANT_ROW_COUNT = 2048;

  /** The tenants below that size share a section for each bucket if there are more than this. */
  private static final int MAX_SMALL_TENANT_COUNT = 256;

  private static final int BYTES_PER_TENANT = 160;
  private static final int OMITTED = -1;

  private static final Shard.KeyRange FINEST_RANGE =
      new Shard.KeyRange(Values.NULL, 0, PartitionMap.MAX_RANGE_COUNT);

  /** The positions {@code [start, end)} of one section. */
  record Run(PartitionId partition, @Nullable Value tenant, int start, int end) {
    int getRowCount() {
      return end - start;
    }
  }

  /**
   * Where the rows of one tenant go. Its keys are divided into {@code rangeCount} ranges, and those
   * from {@code firstRange} on belong to {@code partitions}. The other rows are omitted.
   */
  record Route(List<? extends PartitionId> partitions, int firstRange, int rangeCount) {
    static final Route NOWHERE = new Route(List.of(), 0, 1);

    boolean isBucket() {
      return partitions.size() == 1
          && partitions.getFirst() instanceof PartitionId.Tenants(Shard.OtherTenants _);
    }
  }

  private record Target(PartitionId partition, @Nullable Value tenant) {}

  /** Puts all rows but {@code omittedRows} in one section without a tenant. */
  static RowLayout keepRows(
      PartitionId partition, int rowCount, BitSet omittedRows, MemoryBudget budget) {
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      int[] slots = scratch.allocateInts(rowCount);
      Arrays.fill(slots, 0, rowCount, 0);
      return distributeRows(
          List.of(new Target(partition, null)), slots, rowCount, omittedRows, budget);
    }
  }

  /**
   * Divides all rows but {@code omittedRows} by tenant and key.
   *
   * @param keys supplies the shard keys if any tenant is divided, or null if the table has none
   */
  static RowLayout divideRows(
      ColumnRows tenants,
      Supplier<@Nullable ColumnRows> keys,
      Function<Value, Route> router,
      BitSet omittedRows,
      MemoryBudget budget) {
    int rowCount = tenants.getRowCount();
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      ColumnRows.Groups groups = tenants.groupRows(scratch);
      int tenantCount = groups.values().getRowCount();
      scratch.reserve((long) BYTES_PER_TENANT * tenantCount);
      int[] rowCounts = new int[tenantCount];
      countRuns(groups.codes(), rowCount, rowCounts);
      boolean mixesTenants =
          Arrays.stream(rowCounts)
                  .filter(count -> count > 0 && count < MIN_TENANT_ROW_COUNT)
                  .count()
              > MAX_SMALL_TENANT_COUNT;

      List<Target> targets = new ArrayList<>();
      Map<PartitionId, Integer> mixedSlots = new HashMap<>();
      Route[] routes = new Route[tenantCount];
      int[] firstSlots = new int[tenantCount];
      for (int code = 0; code < tenantCount; code++) {
        Value tenant = groups.values().getValue(code);
        Route route = rowCounts[code] == 0 ? Route.NOWHERE : router.apply(tenant);
        routes[code] = route;
        if (mixesTenants && rowCounts[code] < MIN_TENANT_ROW_COUNT && route.isBucket()) {
          PartitionId bucket = route.partitions().getFirst();
          firstSlots[code] = mixedSlots.computeIfAbsent(bucket, _ -> targets.size());
          if (firstSlots[code] == targets.size()) {
            targets.add(new Target(bucket, null));
          }
        } else {
          firstSlots[code] = targets.size();
          route.partitions().forEach(partition -> targets.add(new Target(partition, tenant)));
        }
      }
      ColumnRows keyRows =
          Arrays.stream(routes).anyMatch(route -> route.rangeCount() > 1) ? keys.get() : null;
      int[] ranges =
          keyRows == null ? null : keyRows.mapHashes(FINEST_RANGE::computeIndex, scratch);
      assignSlots(groups.codes(), ranges, rowCount, routes, firstSlots);
      return distributeRows(targets, groups.codes(), rowCount, omittedRows, budget);
    }
  }

  /** Returns this layout with each run sorted by {@code times}, and may reuse its arrays. */
  RowLayout sortRuns(ColumnRows times, MemoryBudget budget) {
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      ColumnRows placedTimes = times.reorderRows(order, scratch);
      List<Run> unsortedRuns =
          runs.stream().filter(run -> !placedTimes.isAscending(run.start(), run.end())).toList();
      if (unsortedRuns.isEmpty()) {
        return this;
      }
      int[] inputRows = scratch.allocateInts(order.outputCount() + 1);
      for (int row = 0; row < order.inputCount(); row++) {
        inputRows[order.getDestination(row)] = row;
      }
      unsortedRuns.forEach(run -> placedTimes.sortByValues(inputRows, run.start(), run.end()));
      int[] destinations =
          order.destinations() instanceof int[] reused
              ? reused
              : budget.allocateInts(order.inputCount());
      for (int position = 0; position < order.outputCount(); position++) {
        destinations[inputRows[position]] = position;
      }
      return new RowLayout(
          runs, new RowOrder(order.inputCount(), order.outputCount(), destinations));
    }
  }

  int findMaxRunLength() {
    return runs.stream().mapToInt(Run::getRowCount).max().orElse(0);
  }

  /** Returns this layout with each run cut into equal ones of at most {@code maxRowCount} rows. */
  RowLayout limitRuns(int maxRowCount) {
    List<Run> limited = new ArrayList<>();
    for (Run run : runs) {
      int length = Math.ceilDiv(run.getRowCount(), Math.ceilDiv(run.getRowCount(), maxRowCount));
      for (int start = run.start(); start < run.end(); start += length) {
        limited.add(
            new Run(run.partition(), run.tenant(), start, Math.min(run.end(), start + length)));
      }
    }
    return new RowLayout(limited, order);
  }

  /** Replaces each row's tenant code with its slot. */
  private static void assignSlots(
      int[] codes, int @Nullable [] finestRanges, int rowCount, Route[] routes, int[] firstSlots) {
    for (int start = 0, end; start < rowCount; start = end) {
      int code = codes[start];
      Route route = routes[code];
      int shift = Integer.numberOfTrailingZeros(PartitionMap.MAX_RANGE_COUNT / route.rangeCount());
      int partitionCount = route.partitions().size();
      for (end = start; end < rowCount && codes[end] == code; end++) {
        int offset = (finestRanges == null ? 0 : finestRanges[end] >>> shift) - route.firstRange();
        codes[end] = offset >= 0 && offset < partitionCount ? firstSlots[code] + offset : OMITTED;
      }
    }
  }

  private static RowLayout distributeRows(
      List<Target> targets, int[] slots, int rowCount, BitSet omittedRows, MemoryBudget budget) {
    omittedRows.stream().forEach(row -> slots[row] = OMITTED);
    int[] offsets = new int[targets.size()];
    countRuns(slots, rowCount, offsets);
    long[] partitionHashes =
        targets.stream().mapToLong(target -> target.partition().computeHash()).toArray();
    List<Integer> usedSlots = new ArrayList<>();
    for (int slot = 0; slot < offsets.length; slot++) {
      if (offsets[slot] > 0) {
        usedSlots.add(slot);
      }
    }
    usedSlots.sort(Comparator.comparingLong(slot -> partitionHashes[slot]));
    List<Run> runs = new ArrayList<>();
    int start = 0;
    for (int slot : usedSlots) {
      Target target = targets.get(slot);
      runs.add(new Run(target.partition(), target.tenant(), start, start + offsets[slot]));
      offsets[slot] = start;
      start = runs.getLast().end();
    }
    int[] destinations = budget.allocateInts(rowCount);
    boolean keepsOrder = assignPositions(slots, rowCount, offsets, start, destinations);
    return new RowLayout(
        runs, new RowOrder(rowCount, start, keepsOrder && start == rowCount ? null : destinations));
  }

  /**
   * Gives each row the next offset of its slot, and returns whether every row keeps its position.
   */
  private static boolean assignPositions(
      int[] slots, int rowCount, int[] offsets, int outputCount, int[] destinations) {
    int differences = 0;
    for (int row = 0; row < rowCount; row++) {
      destinations[row] = slots[row] == OMITTED ? outputCount : offsets[slots[row]]++;
      differences |= destinations[row] ^ row;
    }
    return differences == 0;
  }

  /** Counts by runs, since the increments of one counter wait for each other. */
  private static void countRuns(int[] codes, int rowCount, int[] counts) {
    for (int start = 0, end = 1; start < rowCount; start = end++) {
      while (end < rowCount && codes[end] == codes[start]) {
        end++;
      }
      if (codes[start] != OMITTED) {
        counts[codes[start]] += end - start;
      }
    }
  }
}
