package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.FileSlice;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceSetPlannerTest {
  private static final long TARGET_WEIGHT = SourceSetPlanner.CLUSTERED_TARGET_WEIGHT;
  private static final int FILE_ROW_COUNT = 40_000;

  @Test
  void coversEveryRowGroupOfLargeFileOnce() {
    int[] weights = new int[100];
    Arrays.fill(weights, 1 << 20);
    List<List<FileSlice>> sets = planSets(List.of(createFile(0, weights)));
    assertThat(sets).hasSize(6);
    assertThat(
            sets.stream()
                .flatMap(List::stream)
                .flatMapToInt(slice -> IntStream.range(slice.firstRowGroup(), slice.endRowGroup())))
        .isEqualTo(IntStream.range(0, 100).boxed().toList());
  }

  @Test
  void keepsMostSetsWhenOldestFilesAreDeleted() {
    Set<List<FileSlice>> before = planFiles(0, 20_000);
    Set<List<FileSlice>> after = planFiles(137, 20_000);
    after.removeAll(before);
    assertThat(after.size()).isLessThan(before.size() / 8);
  }

  @Test
  void keepsMostSetsOfTinyFilesWhenOneIsInserted() {
    List<CatalogFile> files = new ArrayList<>();
    IntStream.range(0, 50_000).forEach(index -> files.add(createFile(2 * index, 100)));
    List<List<FileSlice>> before = planSets(files);
    files.add(1, createFile(1, 100));
    List<List<FileSlice>> after = planSets(files);
    assertThat(after).allMatch(set -> set.size() <= 768);
    after.removeAll(before);
    assertThat(after.size()).isLessThan(before.size() / 8);
  }

  @Test
  void regroupsFewRowsForEachAppendedFile() {
    long regroupedFileCount = 0;
    Set<List<FileSlice>> previous = Set.of();
    for (int fileCount = 1; fileCount <= 1000; fileCount++) {
      Set<List<FileSlice>> current = planFiles(0, fileCount);
      for (List<FileSlice> set : current) {
        regroupedFileCount += previous.contains(set) ? 0 : set.size();
      }
      previous = current;
    }
    assertThat(regroupedFileCount / 1000).isLessThan(30);
  }

  private static Set<List<FileSlice>> planFiles(int start, int end) {
    List<CatalogFile> files =
        IntStream.range(start, end).mapToObj(index -> createFile(index, FILE_ROW_COUNT)).toList();
    return new HashSet<>(planSets(files));
  }

  private static List<List<FileSlice>> planSets(List<CatalogFile> files) {
    List<List<FileSlice>> sets = new ArrayList<>();
    SourceSetPlanner.planSets(files, TARGET_WEIGHT, sets::add);
    return sets;
  }

  private static CatalogFile createFile(int index, int... weights) {
    StoredObject object = new StoredObject("/data/t/" + (1_000_000 + index) + ".parquet", 1, "1");
    return new CatalogFile(
        object, 0, List.of(), FileOverlay.NONE, Arrays.stream(weights).sum(), weights);
  }
}
