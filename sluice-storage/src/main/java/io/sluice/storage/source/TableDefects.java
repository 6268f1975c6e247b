package io.sluice.storage.source;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unreadable files and columns of one table. Scans omit those files and read those columns as
 * NULL, so a scan may run only if {@link #checkScan} shows that it needs neither. Immutable.
 */
public final class TableDefects {
  public static final TableDefects NONE = new TableDefects(List.of(), List.of());

  private final List<Column> columns;
  private final List<FileDefect> defects;
  private final Map<Optional<String>, DefectGroup> groupsByColumn = new LinkedHashMap<>();
  private final int fileCount;

  /** Defects with the bounds of their files, which are built for the columns that scans test. */
  private record DefectGroup(List<FileDefect> defects, Map<String, ColumnBounds> boundsByColumn) {}

  public TableDefects(List<Column> columns, List<FileDefect> defects) {
    this.columns = columns;
    this.defects = defects;
    for (FileDefect defect : defects) {
      groupsByColumn
          .computeIfAbsent(
              Optional.ofNullable(defect.getColumnName()),
              _ -> new DefectGroup(new ArrayList<>(), new ConcurrentHashMap<>()))
          .defects()
          .add(defect);
    }
    this.fileCount = (int) defects.stream().map(FileDefect::getLocation).distinct().count();
  }

  public int getFileCount() {
    return fileCount;
  }

  /** Returns the names of the columns that are unreadable in some files. */
  public List<String> listColumnNames() {
    return groupsByColumn.keySet().stream().flatMap(Optional::stream).toList();
  }

  /** Returns whether a file counts as unreadable because it was removed during the listing. */
  public boolean hasUncertainFiles() {
    return defects.stream().anyMatch(defect -> defect.getSqlState() == SqlState.SNAPSHOT_TOO_OLD);
  }

  /** Returns the failure of the first defect, or null if there is none. */
  public @Nullable QueryException findFirstFailure() {
    return defects.isEmpty() ? null : defects.getFirst().createFailure();
  }

  /** Fails if a scan of {@code scannedColumns} under {@code constraints} may reach a defect. */
  public void checkScan(List<Column> scannedColumns, List<ColumnConstraint> constraints) {
    groupsByColumn.forEach((columnName, group) -> {
      if (columnName.isEmpty()
          || Stream.concat(
                  scannedColumns.stream(), constraints.stream().map(ColumnConstraint::getColumn))
              .anyMatch(column -> column.findBaseColumn().name().equals(columnName.get()))) {
        checkGroup(group, constraints);
      }
    });
  }

  private void checkGroup(DefectGroup group, List<ColumnConstraint> constraints) {
    IntStream candidates = IntStream.range(0, group.defects().size());
    for (ColumnConstraint constraint : constraints) {
      ColumnBounds bounds =
          group
              .boundsByColumn()
              .computeIfAbsent(
                  constraint.getColumn().findBaseColumn().name(),
                  _ -> buildBounds(group.defects(), constraint.getColumn().findBaseColumn()));
      // The statistics of a column say nothing about its parts, unless it is NULL.
      candidates =
          candidates.filter(index ->
              (constraint.getColumn().selectsPart() && !bounds.hasOnlyNulls(index))
                  || constraint.mayMatchRun(bounds, index));
    }
    int index = candidates.findFirst().orElse(-1);
    if (index >= 0) {
      throw group.defects().get(index).createFailure();
    }
  }

  private ColumnBounds buildBounds(List<FileDefect> members, Column column) {
    int columnIndex = TableLayout.createLayout(columns, -1).getColumnIndex(column);
    ColumnBounds bounds = new ColumnBounds(column.type(), members.size());
    members.forEach(defect -> bounds.appendRun(defect.getStatistics(columnIndex), 1));
    return bounds;
  }
}
