package io.sluice.storage.catalog;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.storage.source.ColumnBounds;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the manifests that may match a scan's constraints, in time that follows the number of
 * matches. Immutable.
 *
 * <p>The leaves are the manifests, ordered by their lowest tenant and then by time. Each node above
 * holds the bounds of its children. Manifests that all span the same tenants are thus searched by
 * time, and manifests of tenant ranges by tenant.
 */
final class ManifestTree {
  private static final int FAN_OUT = 16;

  private final List<ManifestSummary> summaries;

  /** For each leaf, its index in {@link #summaries}. */
  private final int[] manifestIndexes;

  /** For each level from the leaves up and each column, one run for each node. */
  private final List<List<ColumnBounds>> levels = new ArrayList<>();

  /** Indexes {@code manifests}, which are in the order of time. */
  ManifestTree(TableLayout layout, List<ManifestSummary> summaries) {
    this.summaries = summaries;
    this.manifestIndexes = orderLeaves(layout, summaries);
    List<ColumnBounds> leaves = new ArrayList<>();
    for (int index = 0; index < layout.columns().size(); index++) {
      int column = index;
      List<ColumnBounds> manifestBounds =
          Arrays.stream(manifestIndexes)
              .mapToObj(summary -> summaries.get(summary).getBounds(column))
              .toList();
      leaves.add(ColumnBounds.coverParts(layout.getType(column), manifestBounds));
    }
    levels.add(leaves);
    while (countNodes(levels.size() - 1) > FAN_OUT) {
      levels.add(levels.getLast().stream().map(bounds -> bounds.coverGroups(FAN_OUT)).toList());
    }
  }

  /**
   * Returns, in the order of time, the manifests whose bounds satisfy all {@code constraints}.
   *
   * @param columnIndexes the column of each constraint
   */
  List<ManifestSummary> selectManifests(List<ColumnConstraint> constraints, int[] columnIndexes) {
    BitSet matches = new BitSet(summaries.size());
    searchChildren(levels.size() - 1, 0, constraints, columnIndexes, matches);
    List<ManifestSummary> selected = new ArrayList<>(matches.cardinality());
    for (int summary = matches.nextSetBit(0);
        summary >= 0;
        summary = matches.nextSetBit(summary + 1)) {
      selected.add(summaries.get(summary));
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
        matches.set(manifestIndexes[node]);
      } else {
        searchChildren(level - 1, node, constraints, columnIndexes, matches);
      }
    }
  }

  private int countNodes(int level) {
    return summaries.isEmpty() ? 0 : levels.get(level).getFirst().getRunCount();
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

  private static int[] orderLeaves(TableLayout layout, List<ManifestSummary> summaries) {
    IntStream indexes = IntStream.range(0, summaries.size());
    int column = layout.tenantColumnIndex();
    if (column < 0) {
      return indexes.toArray();
    }
    DataType type = layout.getType(column);
    List<FlatVector> mins =
        summaries.stream().map(summary -> summary.getBounds(column).getMins()).toList();
    return indexes
        .boxed()
        .sorted(
            (left, right) -> ValueOrder.compareRows(type, mins.get(left), 0, mins.get(right), 0))
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
