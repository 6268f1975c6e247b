package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.InlineSource;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestTreeTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("tenant_id", DataType.BIGINT), new Column("event_time", DataType.TIMESTAMP));
  private static final TableLayout LAYOUT = TableLayout.createLayout(COLUMNS, 0);
  private static final int VALUE_COUNT = 500;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16, 17, 256, 257, 3000})
  void selectsSameManifestsAsLinearSearch(int manifestCount) {
    Random random = new Random(manifestCount);
    List<List<Value>> rows = new ArrayList<>();
    for (int summary = 0; summary < manifestCount; summary++) {
      int tenant = random.nextInt(VALUE_COUNT);
      int time = random.nextInt(VALUE_COUNT);
      rows.add(List.of(drawValue(random, tenant), drawValue(random, time)));
      rows.add(List.of(drawValue(random, tenant), drawValue(random, time)));
    }
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable("t", COLUMNS, rows, 1);
    List<ManifestSummary> summaries = new ArrayList<>();
    catalog.getSnapshot().findTable("t").iterateNewestManifests().forEach(summaries::addFirst);
    assertThat(summaries)
        .hasSize(manifestCount)
        .isSortedAccordingTo(Comparator.comparingLong(ManifestSummary::getMaxTime));
    ManifestTree tree =
        new ManifestTree(LAYOUT, CatalogLimits.DEFAULT).replaceManifests(List.of(), summaries);
    for (int trial = 0; trial < 300; trial++) {
      ColumnConstraint tenant = drawConstraint(random, COLUMNS.get(0));
      ColumnConstraint time = drawConstraint(random, COLUMNS.get(1));
      assertThat(tree.selectManifests(List.of(tenant, time), new int[] {0, 1}))
          .isEqualTo(
              summaries.stream()
                  .filter(summary ->
                      tenant.mayMatchRun(summary.getBounds(0), 0)
                          && time.mayMatchRun(summary.getBounds(1), 0))
                  .toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void equalsARebuiltTreeAfterRandomChanges(int seed) {
    Random random = new Random(seed);
    TableDefinition table = TableDefinition.defineInlineTable(LAYOUT);
    ManifestTree emptyTree =
        new ManifestTree(LAYOUT, seed == 1 ? CatalogLimits.DEFAULT : CatalogLimits.MINIMAL);
    List<ManifestTree> trees = new ArrayList<>(List.of(emptyTree));
    List<Set<ManifestSummary>> contents = new ArrayList<>(List.of(Set.of()));
    for (int round = 0, ordinal = 0; round < 150; round++) {
      double removedShare = round % 50 == 49 ? 1 : Math.pow(random.nextDouble(), 12);
      List<ManifestSummary> removed =
          trees
              .getLast()
              .streamManifests()
              .filter(_ -> random.nextDouble() < removedShare)
              .toList();
      List<ManifestSummary> added = new ArrayList<>();
      // A new version of a manifest keeps its ordinal.
      removed.stream()
          .filter(_ -> random.nextInt(4) == 0)
          .forEach(old -> added.add(drawManifest(random, table, old.getOrdinal())));
      for (int count = random.nextInt(1 << random.nextInt(7)); count > 0; count--) {
        added.add(drawManifest(random, table, ordinal++));
      }
      Set<ManifestSummary> content = new HashSet<>(contents.getLast());
      removed.forEach(content::remove);
      content.addAll(added);

      ManifestTree tree = trees.getLast().replaceManifests(removed, added);

      ManifestTree rebuilt = emptyTree.replaceManifests(List.of(), List.copyOf(content));
      assertThat(tree.streamManifests().toList())
          .hasSize(content.size())
          .isEqualTo(rebuilt.streamManifests().toList());
      assertThat(tree.getRowCount()).isEqualTo(content.size());
      assertThat(tree.estimateStatistics(1)).isEqualTo(rebuilt.estimateStatistics(1));
      ColumnConstraint time = drawConstraint(random, COLUMNS.get(1));
      assertThat(Set.copyOf(tree.selectManifests(List.of(time), new int[] {1})))
          .isEqualTo(
              content.stream()
                  .filter(each -> time.mayMatchRun(each.getBounds(1), 0))
                  .collect(Collectors.toSet()));
      int otherIndex = random.nextInt(Math.max(0, trees.size() - 5), trees.size());
      ManifestTree.Difference difference =
          ManifestTree.compareTrees(List.of(trees.get(otherIndex)), List.of(tree));
      assertThat(Set.copyOf(difference.added()))
          .isEqualTo(subtractSet(content, contents.get(otherIndex)));
      assertThat(Set.copyOf(difference.removed()))
          .isEqualTo(subtractSet(contents.get(otherIndex), content));
      trees.add(tree);
      contents.add(content);
    }
  }

  private static Set<ManifestSummary> subtractSet(
      Set<ManifestSummary> all, Set<ManifestSummary> excluded) {
    return all.stream().filter(each -> !excluded.contains(each)).collect(Collectors.toSet());
  }

  private static ManifestSummary drawManifest(Random random, TableDefinition table, long ordinal) {
    List<Value> row = List.of(drawValue(random, 0), drawValue(random, random.nextInt(3) * 200));
    List<FilePart> parts = List.of(MemoryCatalog.describeRows(table, List.of(row), ordinal));
    return new ManifestSummary(
        Manifest.createManifest(ordinal, table, parts, false),
        InlineSource.openParts(LAYOUT, parts).getIndex(),
        ordinal);
  }

  private static Value drawValue(Random random, int lowerBound) {
    return random.nextInt(5) == 0 ? Values.NULL : Value.fromLong(lowerBound + random.nextInt(10));
  }

  private static ColumnConstraint drawConstraint(Random random, Column column) {
    Comparison comparison = Comparison.values()[random.nextInt(Comparison.values().length)];
    return new ColumnConstraint(
        column, comparison, List.of(Value.fromLong(random.nextInt(VALUE_COUNT))));
  }
}
