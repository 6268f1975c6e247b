package io.sluice.storage.scan;

import static java.util.Objects.requireNonNull;

import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.ColumnTranslator;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.FilterWorkspace;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RowFilter;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.Translation;
import io.sluice.storage.source.ColumnConstraint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a tenant's rows in self-contained groups and in remainders the dictionary codes of its
 * other segments. Operators index their state by code, so a single row with another dictionary
 * would make them hash all keys. The caller holds the scan's lock.
 */
final class RunTranslator {
  /**
   * The origin of a run that may lack its tenant's codes.
   *
   * @param rows those that its columns can read. A range scan may read more than the run has
   * @param segment set if the run is of a segment in memory that has only this tenant's rows
   */
  record Origin(RunPinner pinner, SegmentKey tenant, Interval rows, @Nullable Segment segment) {
    boolean sharesDictionaries(Origin other) {
      return pinner.table() == other.pinner.table() && tenant.equals(other.tenant);
    }
  }

  private RunTranslator() {}

  /** Translates those of {@code runs} that have an origin, in place. */
  static void translateRuns(List<RowRun> runs) {
    List<RowRun> batch = new ArrayList<>();
    for (RowRun run : runs) {
      if (run.getRowCount() == 0) {
        run.origin = null;
      } else if (run.origin != null) {
        if (!canJoinBatch(batch, run)) {
          translateBatch(batch);
          batch.clear();
        }
        batch.add(run);
      }
    }
    if (!batch.isEmpty()) {
      translateBatch(batch);
    }
  }

  /**
   * Returns whether {@code run} needs a translation into the same dictionaries as {@code batch}.
   */
  static boolean canJoinBatch(List<RowRun> batch, RowRun run) {
    return run.origin != null
        && (batch.isEmpty()
            || run.origin.sharesDictionaries(requireNonNull(batch.getFirst().origin)));
  }

  private static void translateBatch(List<RowRun> runs) {
    Origin origin = requireNonNull(runs.getFirst().origin);
    ColumnTranslator translator = new ColumnTranslator(origin.tenant());
    int[] unreleasedCount = {runs.size()};
    for (RowRun run : runs) {
      run.addReleaseAction(() -> {
        if (--unreleasedCount[0] == 0) {
          translator.releaseDictionaries();
        }
      });
    }
    List<CachedColumn> columns = origin.pinner().columns();
    List<List<RowSelection>> selections = null;
    for (int position = 0; position < columns.size(); position++) {
      if (translator.hasDictionary(columns.get(position))) {
        selections =
            selections != null
                ? selections
                : runs.stream().map(run -> selectRows(run, columns)).toList();
        translateColumn(runs, selections, position, translator);
      }
    }
    runs.forEach(run -> run.origin = null);
  }

  private static void translateColumn(
      List<RowRun> runs,
      List<List<RowSelection>> selections,
      int position,
      ColumnTranslator translator) {
    List<RowRun> targets = new ArrayList<>();
    List<ColumnTranslator.Input> inputs = new ArrayList<>();
    for (int index = 0; index < runs.size(); index++) {
      RowRun run = runs.get(index);
      EncodedColumn column = run.getColumns()[position];
      boolean hasTenantCodes =
          column.getDomain() != null && run.getRows().tenantConstraint() == null;
      if (!hasTenantCodes
          && DictionaryDomain.hasShortValues(column)
          && !selections.get(index).isEmpty()) {
        targets.add(run);
        inputs.add(
            new ColumnTranslator.Input(
                new Translation.Source(column, run.getSegmentRowCount(), selections.get(index)),
                requireNonNull(run.origin).segment()));
      }
    }
    CachedColumn column = requireNonNull(runs.getFirst().origin).pinner().columns().get(position);
    List<EncodedColumn> translated =
        inputs.isEmpty() ? null : translator.translateColumn(column, inputs);
    for (int index = 0; translated != null && index < targets.size(); index++) {
      targets.get(index).getColumns()[position] = translated.get(index);
    }
  }

  /**
   * Returns the tenant's rows in each block that has any. No other tenant's value enters its
   * dictionaries.
   */
  private static List<RowSelection> selectRows(RowRun run, List<CachedColumn> columns) {
    ColumnConstraint tenant = run.getRows().tenantConstraint();
    RowFilter filter = RowFilter.ALL;
    for (int position = 0; tenant != null && position < columns.size(); position++) {
      if (columns.get(position).isTenantColumn()) {
        filter = run.getColumns()[position].createFilter(tenant);
      }
    }
    Interval rows = requireNonNull(run.origin).rows();
    List<RowSelection> selections = new ArrayList<>();
    FilterWorkspace workspace = new FilterWorkspace(_ -> {});
    for (int start = rows.start(), end; start < rows.end(); start = end) {
      end = Math.min(rows.end(), (start | (EncodedColumn.BLOCK_ROW_COUNT - 1)) + 1);
      RowSelection selection = new RowSelection(workspace);
      selection.resetToRange(start, end - start);
      filter.narrowSelection(selection);
      if (selection.getRowCount() > 0) {
        selections.add(selection);
      }
    }
    return selections;
  }
}
