package io.sluice.storage.catalog;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.ValueOrder;
import io.sluice.storage.source.ColumnBounds;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the source sets that may match a scan's constraints, in time that follows the number of
 * matches. Immutable.
 *
 * <p>The leaves are the sets, ordered by their lowest tenant and then by time. Each node above
 * holds the bounds of its children. Sets that all span the same tenants are thus searched by time,
 * and sets of tenant ranges by tenant.
 */
final class SourceSetTree {
  private static final int FAN_OUT = 16;

  private final List<SourceSetSummary> sets;

  /** For each leaf, its index in {@link #sets}. */
  private final int[] setIndexes;

  /** For each level from the leaves up and each column, one run for each node. */
  private final List<List<ColumnBounds>> levels = new ArrayList<>();

  /** Indexes {@code sets}, which are in the order of time. */
  SourceSetTree(TableLayout layout, List<SourceSetSummary> sets) {
    this.sets = sets;
    this.setIndexes = orderLeaves(layout, sets);
    List<ColumnBounds> leaves = new ArrayList<>();
    for (int index = 0; index < layout.columns().size(); index++) {
      int column = index;
      List<ColumnBounds> setBounds =
          Arrays.stream(setIndexes).mapToObj(set -> sets.get(set).getBounds(column)).toList();
      leaves.add(ColumnBounds.coverParts(layout.getType(column), setBounds));
    }
    levels.add(leaves);
    while (countNodes(levels.size() - 1) > FAN_OUT) {
      levels.add(levels.getLast().stream().map(bounds -> bounds.coverGroups(FAN_OUT)).toList());
    }
  }

  /**
   * Returns, in the order of time, the sets whose bounds satisfy all {@code constraints}.
   *
   * @param columnIndexes the column of each constraint
   */
  List<SourceSetSummary> selectSets(List<ColumnConstraint> constraints, int[] columnIndexes) {
    BitSet matches = new BitSet(sets.size());
    searchChildren(levels.size() - 1, 0, constraints, columnIndexes, matches);
    List<SourceSetSummary> selected = new ArrayList<>(matches.cardinality());
    for (int set = matches.nextSetBit(0); set >= 0; set = matches.nextSetBit(set + 1)) {
      selected.add(sets.get(set));
    }
    return selected;
  }

  private void searchChildren(
      int level,
      int parent,
      List<ColumnConstraint> constraints,
      int[] columnIndexes,
      BitSet matches) {
    int end = Math.min((parent + 1) * FAN_OUT, countNodes(level));
    for (int node = parent * FAN_OUT; node < end; node++) {
      if (!mayMatchNode(levels.get(level), node, constraints, columnIndexes)) {
        continue;
      }
      if (level == 0) {
        matches.set(setIndexes[node]);
      } else {
        searchChildren(level - 1, node, constraints, columnIndexes, matches);
      }
    }
  }

  private int countNodes(int level) {
    return sets.isEmpty() ? 0 : levels.get(level).getFirst().getRunCount();
  }

  private static boolean mayMatchNode(
      List<ColumnBounds> bounds,
      int node,
      List<ColumnConstraint> constraints,
      int[] columnIndexes) {
    for (int index = 0; index < columnIndexes.length; index++) {
      if (!constraints.get(index).mayMatchRun(bounds.get(columnIndexes[index]), node)) {
        return false;
      }
    }
    return true;
  }

  private static int[] orderLeaves(TableLayout layout, List<SourceSetSummary> sets) {
    IntStream indexes = IntStream.range(0, sets.size());
    int column = layout.tenantColumnIndex();
    if (column < 0) {
      return indexes.toArray();
    }
    DataType type = layout.getType(column);
    List<FlatVector> mins = sets.stream().map(set -> set.getBounds(column).getMins()).toList();
    return indexes
        .boxed()
        .sorted(
            (left, right) -> ValueOrder.compareRows(type, mins.get(left), 0, mins.get(right), 0))
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
