package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.columnar.TypeKind;
import io.sluice.storage.source.TableLayout;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the column by which one table's cached rows are sorted: the declared one, or else the one
 * that queries restrict. Another column means loading the table again, so it must be far ahead of
 * the current one. Thread-safe.
 */
final class TimeColumnSelector {
  static final int MIN_SCAN_COUNT = 32;
  private static final int MIN_LEAD_FACTOR = 8;

  private static final Logger LOGGER = LoggerFactory.getLogger(TimeColumnSelector.class);

  private final Supplier<@Nullable String> declaration;
  private final Map<String, LongAdder> scanCountsByColumn = new ConcurrentHashMap<>();
  private volatile @Nullable String currentName;

  /** The declaration at the last {@link #selectLayout}. */
  private volatile @Nullable String appliedName;

  /** Creates a selector whose column may be declared later. */
  TimeColumnSelector(Supplier<@Nullable String> declaration) {
    this.declaration = declaration;
  }

  /** Counts a scan that restricts {@code column} to a range. */
  void recordRestriction(Column column) {
    if (declaration.get() == null && isTime(column)) {
      scanCountsByColumn.computeIfAbsent(column.name(), _ -> new LongAdder()).increment();
    }
  }

  /** Returns whether {@link #selectLayout} would now select another column. */
  boolean isOutdated() {
    String current = currentName;
    String declaredName = declaration.get();
    return current != null
        && (declaredName == null
            ? !findLeader(current).equals(current)
            : !declaredName.equals(appliedName));
  }

  /** Returns {@code defaultLayout} with the selected time column. */
  TableLayout selectLayout(TableLayout defaultLayout) {
    String declaredName = declaration.get();
    appliedName = declaredName;
    if (defaultLayout.timeColumnIndex() < 0) {
      currentName = null;
      return defaultLayout;
    }
    List<Column> columns = defaultLayout.columns();
    List<String> names = columns.stream().map(Column::name).toList();
    List<String> candidates =
        columns.stream().filter(TimeColumnSelector::isTime).map(Column::name).toList();
    scanCountsByColumn.keySet().retainAll(candidates);
    String current = declaredName != null ? declaredName : currentName;
    if (current == null || !candidates.contains(current)) {
      if (declaredName != null && currentName == null) {
        LOGGER.warn(
            "--time-columns names column \"{}\", but the table's timestamps and dates are {}",
            declaredName,
            candidates);
      }
      current = names.get(defaultLayout.timeColumnIndex());
    }
    String selected = declaredName == null ? findLeader(current) : current;
    currentName = selected;
    return new TableLayout(columns, defaultLayout.tenantColumnIndex(), names.indexOf(selected));
  }

  private String findLeader(String current) {
    long threshold = Math.max(MIN_SCAN_COUNT, MIN_LEAD_FACTOR * getScanCount(current));
    return scanCountsByColumn.keySet().stream()
        .filter(name -> getScanCount(name) >= threshold)
        .max(Comparator.comparingLong(this::getScanCount))
        .orElse(current);
  }

  private long getScanCount(String name) {
    return scanCountsByColumn.get(name) instanceof LongAdder count ? count.sum() : 0;
  }

  private static boolean isTime(Column column) {
    TypeKind kind = column.type().kind();
    return kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ || kind == TypeKind.DATE;
  }
}
