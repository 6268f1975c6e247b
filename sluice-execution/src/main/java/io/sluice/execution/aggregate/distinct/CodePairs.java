package io.sluice.execution.aggregate.distinct;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import org.jspecify.annotations.Nullable;

/** Pairs of a group and a code of one distinct dictionary, in a form that suits some inputs. */
public abstract sealed class CodePairs permits CodeBitmaps, LoggedPairs {
  final DictionaryVector codes = new DictionaryVector();
  final ColumnVector[] codeColumns = {codes};
  final GroupAssignment codeGroups = new GroupAssignment();
  private boolean hasDictionary;

  /** Adds the rows, or returns false and adds none. All ids are below {@code groupCount}. */
  public final boolean tryAddRows(ColumnVector column, GroupAssignment groups, int groupCount) {
    if (!(column instanceof DictionaryVector encoded) || !encoded.getDictionary().isDistinct()) {
      return false;
    }
    boolean isFirstBatch = !hasDictionary;
    if (isFirstBatch) {
      codes.resetRows(encoded.getDictionary(), 0);
      hasDictionary = true;
    }
    return codes.getDictionary() == encoded.getDictionary()
        && tryAddCodes(encoded, groups, groupCount, isFirstBatch);
  }

  abstract boolean tryAddCodes(
      DictionaryVector column, GroupAssignment groups, int groupCount, boolean isFirstBatch);

  /**
   * Continues an iteration that loads every pair at least once into {@link #codes} and {@link
   * #codeGroups}. Loads up to {@code maxCount} pairs, and returns whether there was any.
   */
  abstract boolean readNextCodes(int maxCount);

  /** Restarts the iteration, which {@link #finishInput} may have advanced. */
  abstract void rewindCursor();

  /**
   * Passes a bounded part of the distinct pairs to one of the sinks, and returns whether none
   * remains.
   */
  abstract boolean finishInput(
      int groupCount, DistinctSet.Sink sink, DistinctSet.@Nullable CountSink countSink);
}
