package io.sluice.execution.aggregate.grouping;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the rows of each key arrive together, as those of a tenant's sessions or of a sorted
 * column do.
 *
 * <p>The input is divided into sections, which end where a key's dictionary changes or after {@link
 * #MAX_SECTION_GROUP_COUNT} new groups. If rows rarely belong to groups of earlier sections, a
 * PARTIAL step emits each section by itself. Its table then stays in the cache, and finds groups by
 * code without hashing any key.
 */
public final class KeyClustering {
  private static final int MAX_SECTION_GROUP_COUNT = 1 << 16;

  /** The new groups, after a table's first section, on which a decision is based. */
  private static final int TRIAL_GROUP_COUNT = 1 << 15;

  /** Bounds the additional states that separate sections emit. */
  private static final double MAX_RETURNING_ROWS_PER_GROUP = 0.25;

  private static final int CLUSTERED_ROWS_PER_TRIAL_ROW = 64;

  private final int[] keyIndexes;
  private final @Nullable Dictionary[] dictionaries;

  private int groupCount;
  private int sectionStartGroup;
  private long trialRowCount;
  private long trialGroupCount;
  private long returningRowCount;

  /** The rows for which the last decision still holds. */
  private long clusteredRowCount;

  public KeyClustering(int[] keyIndexes) {
    this.keyIndexes = keyIndexes;
    this.dictionaries = new Dictionary[keyIndexes.length];
  }

  public boolean isClustered() {
    return clusteredRowCount > 0;
  }

  /** Returns whether the table should be emitted before {@code batch}, which is the next input. */
  public boolean startBatch(Batch batch) {
    boolean endsSection = groupCount - sectionStartGroup >= MAX_SECTION_GROUP_COUNT;
    for (int key = 0; key < keyIndexes.length; key++) {
      Dictionary dictionary =
          batch.getColumn(keyIndexes[key]) instanceof DictionaryVector encoded
              ? encoded.getDictionary()
              : null;
      endsSection |=
          dictionary == null
              ? dictionaries[key] != null
              : !dictionary.sharesCodes(dictionaries[key]);
      dictionaries[key] = dictionary;
    }
    sectionStartGroup = endsSection ? groupCount : sectionStartGroup;
    return isClustered() && sectionStartGroup > 0;
  }

  /** Records the groups of a batch, after which the table has {@code newGroupCount} groups. */
  public void finishBatch(GroupAssignment groups, int newGroupCount) {
    int addedCount = newGroupCount - groupCount;
    groupCount = newGroupCount;
    if (isClustered()) {
      clusteredRowCount -= groups.getRowCount();
      return;
    }
    if (sectionStartGroup == 0) {
      return;
    }
    trialRowCount += groups.getRowCount();
    trialGroupCount += addedCount;
    returningRowCount += countReturningRows(groups);
    double maxReturningRowCount = MAX_RETURNING_ROWS_PER_GROUP * TRIAL_GROUP_COUNT;
    if (trialGroupCount >= TRIAL_GROUP_COUNT || returningRowCount > maxReturningRowCount) {
      clusteredRowCount =
          returningRowCount > maxReturningRowCount
              ? 0
              : CLUSTERED_ROWS_PER_TRIAL_ROW * trialRowCount;
      trialRowCount = 0;
      trialGroupCount = 0;
      returningRowCount = 0;
    }
  }

  public void startTable() {
    groupCount = 0;
    sectionStartGroup = 0;
  }

  private int countReturningRows(GroupAssignment groups) {
    int startGroup = sectionStartGroup;
    int count = 0;
    if (groups.hasRuns()) {
      for (int run = 0; run < groups.getRunCount(); run++) {
        count += (groups.getRunGroup(run) - startGroup) >>> 31;
      }
      return count;
    }
    int[] ids = groups.getGroupIds();
    for (int row = 0, rowCount = groups.getRowCount(); row < rowCount; row++) {
      count += (ids[row] - startGroup) >>> 31;
    }
    return count;
  }
}
