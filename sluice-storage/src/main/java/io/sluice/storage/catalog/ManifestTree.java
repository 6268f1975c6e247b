package io.sluice.storage.catalog;

import io.sluice.columnar.order.ValueOrder;
import io.sluice.plan.catalog.ColumnStatistics;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.ColumnSummary;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The manifests of one table. Immutable: a changed tree shares all nodes with its predecessor but
 * those above the changes, so that building it and comparing the two take time in proportion to the
 * changes.
 *
 * <p>The leaves are ordered by their lowest tenant and then by time, and each node holds the bounds
 * of its children. Manifests that all span the same tenants are thus searched by time, and
 * manifests of tenant ranges by tenant.
 */
final class ManifestTree {
  private static final int MAX_ESTIMATED_BRANCH_COUNT = 32;

  private static final Comparator<ManifestSummary> TIME_ORDER =
      Comparator.comparingLong(ManifestSummary::getMaxTime)
          .thenComparingLong(ManifestSummary::getOrdinal);

  /** A manifest, or a branch above some. All manifests of a tree have the same depth. */
  sealed interface Node permits ManifestSummary, Branch {
    /** Returns a column's statistics in all rows below the node. */
    ColumnSummary getSummary(int columnIndex);

    long getRowCount();
  }

  /**
   * The manifests that only one of two trees has.
   *
   * @param removedBranchCount the branches that only the first has
   * @param removedEntryCount the children of those
   */
  record Difference(
      List<ManifestSummary> removed,
      List<ManifestSummary> added,
      int removedBranchCount,
      int removedEntryCount) {}

  private static final class Branch implements Node {
    final List<Node> children;
    final int height;
    final long rowCount;
    final ManifestSummary first;
    final ManifestSummary newest;

    /** Their bounds have one run for each child. */
    final ColumnSummary[] summaries;

    Branch(TableLayout layout, List<Node> children) {
      this.children = List.copyOf(children);
      this.height = getHeight(children.getFirst()) + 1;
      this.rowCount = children.stream().mapToLong(Node::getRowCount).sum();
      this.first = getFirst(children.getFirst());
      this.newest = children.stream().map(ManifestTree::getNewest).max(TIME_ORDER).orElseThrow();
      this.summaries = new ColumnSummary[layout.columns().size()];
      Arrays.setAll(
          summaries,
          column ->
              StatisticsEstimator.coverSummaries(
                  layout.getType(column),
                  children.stream().map(child -> child.getSummary(column)).toList()));
    }

    @Override
    public ColumnSummary getSummary(int columnIndex) {
      return summaries[columnIndex];
    }

    @Override
    public long getRowCount() {
      return rowCount;
    }
  }

  private final TableLayout layout;
  private final int maxChildCount;

  /** Null if the tree is empty. */
  private final @Nullable Branch root;

  /** Creates an empty tree. */
  ManifestTree(TableLayout layout, CatalogLimits limits) {
    this(layout, limits.maxChildCount(), null);
  }

  private ManifestTree(TableLayout layout, int maxChildCount, @Nullable Branch root) {
    this.layout = layout;
    this.maxChildCount = maxChildCount;
    this.root = root;
  }

  /** Returns this tree without {@code removed}, which it has, and with {@code added}. */
  ManifestTree replaceManifests(List<ManifestSummary> removed, List<ManifestSummary> added) {
    if (removed.isEmpty() && added.isEmpty()) {
      return this;
    }
    List<ManifestSummary> sortedAdded = added.stream().sorted(this::compareLeaves).toList();
    List<Node> nodes =
        root == null
            ? groupNodes(List.copyOf(sortedAdded))
            : replaceBelow(
                root, removed.stream().sorted(this::compareLeaves).toList(), sortedAdded);
    while (nodes.size() > 1) {
      nodes = groupNodes(nodes);
    }
    Branch top = nodes.isEmpty() ? null : (Branch) nodes.getFirst();
    while (top != null
        && top.children.size() == 1
        && top.children.getFirst() instanceof Branch child) {
      top = child;
    }
    return new ManifestTree(layout, maxChildCount, top);
  }

  ManifestTree createEmptyTree() {
    return new ManifestTree(layout, maxChildCount, null);
  }

  /**
   * Estimates the share of the rows that match {@code bounds}, apart from its tenants. It is 0 only
   * if none does. This visits a bounded number of nodes.
   */
  double estimateMatchingShare(ScanBounds bounds) {
    if (root == null) {
      return 0;
    }
    List<ColumnConstraint> constraints = new ArrayList<>(bounds.constraints().size());
    int[] columnIndexes = new int[bounds.columnIndexes().length];
    for (int index = 0; index < columnIndexes.length; index++) {
      if (bounds.columnIndexes()[index] != layout.tenantColumnIndex()) {
        columnIndexes[constraints.size()] = bounds.columnIndexes()[index];
        constraints.add(bounds.constraints().get(index));
      }
    }
    columnIndexes = Arrays.copyOf(columnIndexes, constraints.size());

    double rowCount = 0;
    int timeColumn = layout.timeColumnIndex();
    Deque<Branch> branches = new ArrayDeque<>(List.of(root));
    for (int branchCount = 1; !branches.isEmpty(); ) {
      Branch branch = branches.remove();
      for (int child = 0; child < branch.children.size(); child++) {
        if (!mayMatchChild(branch, child, constraints, columnIndexes)) {
          continue;
        }
        Node node = branch.children.get(child);
        double share =
            timeColumn < 0
                ? 1
                : bounds.timeRange().estimateFraction(branch.summaries[timeColumn].bounds(), child);
        if (share < 1 && branchCount < MAX_ESTIMATED_BRANCH_COUNT && node instanceof Branch lower) {
          branches.add(lower);
          branchCount++;
        } else {
          rowCount += Math.max(1, share * (double) node.getRowCount());
        }
      }
    }
    return rowCount / (double) root.rowCount;
  }

  /** Returns null if the tree is empty. */
  @Nullable ManifestSummary findNewestManifest() {
    return root == null ? null : root.newest;
  }

  long getRowCount() {
    return root == null ? 0 : root.rowCount;
  }

  ColumnStatistics estimateStatistics(int columnIndex) {
    return StatisticsEstimator.estimateStatistics(
        layout.getType(columnIndex),
        Stream.ofNullable(root).map(top -> top.getSummary(columnIndex)).toList(),
        getRowCount());
  }

  /** Returns all manifests, in the order of the leaves. */
  Stream<ManifestSummary> streamManifests() {
    return Stream.ofNullable(root).mapMulti(ManifestTree::visitLeaves);
  }

  /** Returns the manifests of {@code trees} from the newest on, and visits only those consumed. */
  static Iterator<ManifestSummary> iterateNewestFirst(List<ManifestTree> trees) {
    Queue<Node> nodes =
        new PriorityQueue<>(Comparator.comparing(ManifestTree::getNewest, TIME_ORDER.reversed()));
    nodes.addAll(listRoots(trees));
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !nodes.isEmpty();
      }

      @Override
      public ManifestSummary next() {
        while (nodes.peek() instanceof Branch branch) {
          nodes.remove();
          nodes.addAll(branch.children);
        }
        return (ManifestSummary) nodes.remove();
      }
    };
  }

  /**
   * Returns, in the order of time, the manifests whose bounds satisfy all {@code constraints}.
   *
   * @param columnIndexes the column of each constraint
   */
  List<ManifestSummary> selectManifests(List<ColumnConstraint> constraints, int[] columnIndexes) {
    List<ManifestSummary> selected = new ArrayList<>();
    if (root != null) {
      searchBranch(root, constraints, columnIndexes, selected);
    }
    selected.sort(TIME_ORDER);
    return selected;
  }

  /** Compares the manifests of two lists of trees by identity, and skips the shared branches. */
  static Difference compareTrees(List<ManifestTree> before, List<ManifestTree> after) {
    List<Node> oldNodes = listRoots(before);
    List<Node> newNodes = listRoots(after);
    int branchCount = 0;
    int entryCount = 0;
    int maxHeight =
        Stream.concat(oldNodes.stream(), newNodes.stream())
            .mapToInt(ManifestTree::getHeight)
            .max()
            .orElse(0);
    for (int height = maxHeight; height >= 0; height--) {
      if (!oldNodes.isEmpty() && !newNodes.isEmpty()) {
        Set<Node> shared = new HashSet<>(oldNodes);
        shared.retainAll(new HashSet<>(newNodes));
        oldNodes.removeIf(shared::contains);
        newNodes.removeIf(shared::contains);
      }
      for (Node node : oldNodes) {
        if (node instanceof Branch branch && branch.height == height) {
          branchCount++;
          entryCount += branch.children.size();
        }
      }
      oldNodes = expandBranches(oldNodes, height);
      newNodes = expandBranches(newNodes, height);
    }
    return new Difference(
        oldNodes.stream().map(ManifestSummary.class::cast).toList(),
        newNodes.stream().map(ManifestSummary.class::cast).toList(),
        branchCount,
        entryCount);
  }

  private static List<Node> listRoots(List<ManifestTree> trees) {
    return trees.stream()
        .<Node>flatMap(tree -> Stream.ofNullable(tree.root))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static List<Node> expandBranches(List<Node> nodes, int height) {
    List<Node> expanded = new ArrayList<>();
    for (Node node : nodes) {
      if (node instanceof Branch branch && branch.height == height) {
        expanded.addAll(branch.children);
      } else {
        expanded.add(node);
      }
    }
    return expanded;
  }

  /**
   * Returns the branches that replace {@code branch}. Both lists are in the order of the leaves.
   */
  private List<Node> replaceBelow(
      Branch branch, List<ManifestSummary> removed, List<ManifestSummary> added) {
    if (removed.isEmpty() && added.isEmpty()) {
      return List.of(branch);
    } else if (branch.height == 1) {
      Set<Node> removedLeaves = Set.copyOf(removed);
      return groupNodes(
          Stream.concat(
                  branch.children.stream().filter(leaf -> !removedLeaves.contains(leaf)),
                  added.stream())
              .sorted(Comparator.comparing(ManifestTree::getFirst, this::compareLeaves))
              .toList());
    }
    List<Node> children = new ArrayList<>();
    int removedStart = 0;
    int addedStart = 0;
    for (int index = 0; index < branch.children.size(); index++) {
      Node next = index + 1 < branch.children.size() ? branch.children.get(index + 1) : null;
      int removedEnd = countBefore(removed, next);
      int addedEnd = countBefore(added, next);
      children.addAll(
          replaceBelow(
              (Branch) branch.children.get(index),
              removed.subList(removedStart, removedEnd),
              added.subList(addedStart, addedEnd)));
      removedStart = removedEnd;
      addedStart = addedEnd;
    }
    return groupNodes(children);
  }

  /** Returns how many of the sorted {@code leaves} precede {@code node}: all if it is null. */
  private int countBefore(List<ManifestSummary> leaves, @Nullable Node node) {
    int index =
        node == null
            ? leaves.size()
            : Collections.binarySearch(leaves, getFirst(node), this::compareLeaves);
    return index >= 0 ? index : -index - 1;
  }

  /** Puts {@code nodes} below as few branches as possible, of equal sizes. */
  private List<Node> groupNodes(List<Node> nodes) {
    long branchCount = Math.ceilDiv(nodes.size(), maxChildCount);
    List<Node> branches = new ArrayList<>();
    for (long index = 0; index < branchCount; index++) {
      int start = (int) (index * nodes.size() / branchCount);
      int end = (int) ((index + 1) * nodes.size() / branchCount);
      branches.add(new Branch(layout, nodes.subList(start, end)));
    }
    return branches;
  }

  private int compareLeaves(ManifestSummary left, ManifestSummary right) {
    int column = layout.tenantColumnIndex();
    int order =
        column < 0
            ? 0
            : ValueOrder.compareRows(
                layout.getType(column),
                left.getBounds(column).getMins(),
                0,
                right.getBounds(column).getMins(),
                0);
    return order != 0 ? order : TIME_ORDER.compare(left, right);
  }

  private static void searchBranch(
      Branch branch,
      List<ColumnConstraint> constraints,
      int[] columnIndexes,
      List<ManifestSummary> selected) {
    for (int child = 0; child < branch.children.size(); child++) {
      if (mayMatchChild(branch, child, constraints, columnIndexes)) {
        switch (branch.children.get(child)) {
          case ManifestSummary summary -> selected.add(summary);
          case Branch lower -> searchBranch(lower, constraints, columnIndexes, selected);
        }
      }
    }
  }

  private static boolean mayMatchChild(
      Branch branch, int child, List<ColumnConstraint> constraints, int[] columnIndexes) {
    for (int index = 0; index < columnIndexes.length; index++) {
      if (!constraints
          .get(index)
          .mayMatchRun(branch.summaries[columnIndexes[index]].bounds(), child)) {
        return false;
      }
    }
    return true;
  }

  private static void visitLeaves(Node node, Consumer<ManifestSummary> visitor) {
    switch (node) {
      case ManifestSummary summary -> visitor.accept(summary);
      case Branch branch -> branch.children.forEach(child -> visitLeaves(child, visitor));
    }
  }

  private static int getHeight(Node node) {
    return node instanceof Branch branch ? branch.height : 0;
  }

  private static ManifestSummary getFirst(Node node) {
    return node instanceof Branch branch ? branch.first : (ManifestSummary) node;
  }

  private static ManifestSummary getNewest(Node node) {
    return node instanceof Branch branch ? branch.newest : (ManifestSummary) node;
  }
}
