package io.sluice.storage.source;

import io.sluice.columnar.Column;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Numbers the derived columns that scans have asked of one {@link TableLayout} instance. The
 * numbers are never sent to another node or stored. Thread-safe.
 */
public final class DerivedColumns {
  private final List<Column> columns = new CopyOnWriteArrayList<>();
  private final Map<Column, Integer> indexes = new ConcurrentHashMap<>();

  int assignIndex(Column column) {
    Integer index = indexes.get(column);
    return index != null ? index : indexes.computeIfAbsent(column, this::appendColumn);
  }

  Column getColumn(int index) {
    return columns.get(index);
  }

  private synchronized int appendColumn(Column column) {
    columns.add(column);
    return columns.size() - 1;
  }
}
