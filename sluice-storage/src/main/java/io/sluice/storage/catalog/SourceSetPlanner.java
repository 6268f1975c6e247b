package io.sluice.storage.catalog;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.FileSlice;
import java.util.ArrayList;
import java.util.List;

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
  private static final int MAX_FILES_PER_SET = 1024;

  private final List<List<FileSlice>> sets = new ArrayList<>();

  private SourceSetPlanner() {}

  /** Groups {@code files}, which are sorted by location. */
  static List<List<FileSlice>> planSets(List<CatalogFile> files, long targetWeight) {
    SourceSetPlanner planner = new SourceSetPlanner();
    List<CatalogFile> smallFiles = new ArrayList<>();
    for (CatalogFile file : files) {
      if (file.getWeight() >= targetWeight / 4) {
        planner.divideFile(file, targetWeight);
      } else if (file.rowCount() > 0) {
        smallFiles.add(file);
      }
    }
    planner.groupFiles(smallFiles, targetWeight);
    return planner.sets;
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
        sets.add(List.of(file.sliceRowGroups(start, end)));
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
      weight += file.getWeight();
      if ((weight >= targetWeight / 2 && isBoundary(file, targetWeight / 2))
          || weight >= targetWeight * 3 / 2
          || end - start == MAX_FILES_PER_SET) {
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
  private static boolean isBoundary(CatalogFile file, long meanWeight) {
    long hash = VectorHasher.hashValue(Value.fromText(file.object().location()));
    return Math.unsignedMultiplyHigh(hash, meanWeight) < file.getWeight();
  }

  private void addSet(List<CatalogFile> files) {
    sets.add(
        files.stream().map(file -> file.sliceRowGroups(0, file.rowGroupWeights().length)).toList());
  }
}
