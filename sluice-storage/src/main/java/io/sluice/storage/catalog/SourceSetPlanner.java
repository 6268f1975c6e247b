package io.sluice.storage.catalog;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.FileSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Groups a table's row groups into source sets of about a target weight, which is a row count
 * unless values are long.
 *
 * <p>The grouping depends only on the list of files, so all coordinators agree on it. It is also
 * stable: whether a set ends after a file depends on a hash of that file's name, so adding or
 * removing a file changes only its own set. The files after the last such boundary, where new files
 * usually arrive, are grouped again at a quarter of the weight, recursively. An appended file
 * therefore invalidates little, and each row is regrouped a logarithmic number of times.
 */
final class SourceSetPlanner {
  /** Large sets give a tenant few segments, and so few dictionaries. */
  static final long CLUSTERED_TARGET_WEIGHT = 16 << 20;

  /** An unclustered set is one segment and one split, so it is smaller. */
  static final long UNCLUSTERED_TARGET_WEIGHT = 1 << 20;

  private static final long MIN_TAIL_WEIGHT = 1 << 20;
  private static final int TAIL_DIVISOR = 4;

  /**
   * A file weighs at least this fraction of a set. A limit on the file count would instead move all
   * later boundaries when one file is inserted.
   */
  private static final int TARGET_FILE_COUNT = 512;

  private final Consumer<List<FileSlice>> consumer;

  private SourceSetPlanner(Consumer<List<FileSlice>> consumer) {
    this.consumer = consumer;
  }

  /** Groups {@code files}, which are sorted by location, and reports each set. */
  static void planSets(
      List<CatalogFile> files, long targetWeight, Consumer<List<FileSlice>> consumer) {
    SourceSetPlanner planner = new SourceSetPlanner(consumer);
    List<CatalogFile> smallFiles = new ArrayList<>();
    for (CatalogFile file : files) {
      if (file.getWeight() >= targetWeight / 4) {
        planner.divideFile(file, targetWeight);
      } else if (file.rowCount() > 0) {
        smallFiles.add(file);
      }
    }
    planner.groupFiles(smallFiles, targetWeight);
  }

  private void divideFile(CatalogFile file, long targetWeight) {
    int[] weights = file.rowGroupWeights();
    long fileWeight = file.getWeight();
    long partWeight = fileWeight / Math.max(1, Math.round((double) fileWeight / targetWeight));
    int start = 0;
    long weight = 0;
    for (int end = 1; end <= weights.length; end++) {
      weight += weights[end - 1];
      if (weight >= partWeight || end == weights.length) {
        consumer.accept(List.of(file.sliceRowGroups(start, end)));
        start = end;
        weight = 0;
      }
    }
  }

  private void groupFiles(List<CatalogFile> files, long targetWeight) {
    int start = 0;
    long weight = 0;
    for (int end = 1; end <= files.size(); end++) {
      CatalogFile file = files.get(end - 1);
      long fileWeight = Math.max(file.getWeight(), targetWeight / TARGET_FILE_COUNT);
      weight += fileWeight;
      if ((weight >= targetWeight / 2 && isBoundary(file, fileWeight, targetWeight / 2))
          || weight >= targetWeight * 3 / 2) {
        addSet(files.subList(start, end));
        start = end;
        weight = 0;
      }
    }
    List<CatalogFile> tail = files.subList(start, files.size());
    if (weight > MIN_TAIL_WEIGHT && tail.size() > 1 && targetWeight > MIN_TAIL_WEIGHT) {
      groupFiles(tail, targetWeight / TAIL_DIVISOR);
    } else if (!tail.isEmpty()) {
      addSet(tail);
    }
  }

  /** Selects a file with a probability that gives one boundary per {@code meanWeight}. */
  private static boolean isBoundary(CatalogFile file, long fileWeight, long meanWeight) {
    long hash = VectorHasher.hashValue(Value.fromText(file.object().location()));
    return Math.unsignedMultiplyHigh(hash, meanWeight) < fileWeight;
  }

  private void addSet(List<CatalogFile> files) {
    consumer.accept(
        files.stream().map(file -> file.sliceRowGroups(0, file.rowGroupWeights().length)).toList());
  }
}
