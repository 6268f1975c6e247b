package io.sluice.storage.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowGroupIndexTest {
  private static final TableLayout LAYOUT =
      TableLayout.createLayout(List.of(new Column("tenant_id", DataType.BIGINT)), 0);

  @Test
  void findsSameTenantRowGroupsAsLinearSearch() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 50; iteration++) {
      List<ChunkStatistics> chunks = new ArrayList<>();
      while (chunks.size() < 300) {
        int runLength = 1 + random.nextInt(random.nextInt(5) == 0 ? 70 : 3);
        chunks.addAll(Collections.nCopies(runLength, createChunk(random)));
      }
      int[] rowCounts = chunks.stream().mapToInt(_ -> 10).toArray();
      RowGroupIndex index =
          new RowGroupIndex(LAYOUT, rowCounts, (rowGroup, _) -> chunks.get(rowGroup));
      IntStream.range(0, chunks.size()).forEach(row -> assertMatchesLinearSearch(index, row));
    }
  }

  @Test
  void countsSortedFilesOfFewRowGroupsAsClustered() {
    assertThat(indexSortedFiles(13, 6).isClustered()).isTrue();
    assertThat(indexSortedFiles(13, 1).isClustered()).isFalse();
  }

  private static RowGroupIndex indexSortedFiles(int fileCount, int rowGroupsPerFile) {
    int[] rowCounts = IntStream.range(0, fileCount * rowGroupsPerFile).map(_ -> 10).toArray();
    return new RowGroupIndex(
        LAYOUT,
        rowCounts,
        (rowGroup, _) -> {
          long minTenant = rowGroup % rowGroupsPerFile * 100L;
          return new ChunkStatistics(
              Value.fromLong(minTenant), Value.fromLong(minTenant + 100), 0, -1, 0);
        });
  }

  private static ChunkStatistics createChunk(Random random) {
    long tenant = random.nextInt(30);
    return switch (random.nextInt(12)) {
      case 0 -> ChunkStatistics.describeConstant(Values.NULL, 10);
      case 1 -> new ChunkStatistics(Values.NULL, Values.NULL, -1, -1, 0);
      case 2 -> new ChunkStatistics(Value.fromLong(tenant), Value.fromLong(tenant + 3), 0, -1, 0);
      default -> ChunkStatistics.describeConstant(Value.fromLong(tenant), 10);
    };
  }

  private static void assertMatchesLinearSearch(RowGroupIndex index, int row) {
    ColumnBounds bounds = index.getTenantBounds();
    FlatVector tenants = bounds.getMaxes();
    List<Integer> actual = new ArrayList<>();
    index.findTenantRowGroups(tenants, row, actual::add);
    List<Integer> expected =
        IntStream.range(0, index.getRowGroupCount())
            .filter(rowGroup ->
                tenants.isNull(row)
                    ? bounds.mayHaveNulls(rowGroup)
                    : bounds.mayContain(rowGroup, tenants, row))
            .boxed()
            .toList();
    assertThat(actual).isEqualTo(expected);
  }
}
