package io.sluice.storage.segment;

import io.sluice.columnar.Column;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.scan.MorselCursor;
import io.sluice.storage.scan.TableScan;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Loads each column of a table into a worker's cache, and prints its bytes and the load's CPU time
 * for a row. Needs the test classes of sluice-storage. Arguments: a data directory and a table.
 */
public final class ColumnSizes {
  public static void main(String[] arguments) {
    TestWorker worker = new TestWorker(arguments[0], 16L << 30);
    TableSnapshot table = worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable(arguments[1]);
    double rowCount = table.getRowCount();
    double totalBytes = 0;
    double totalNanos = 0;
    System.out.println("column              rows  dict    ns");
    for (Column column : table.getColumns()) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      collectColumns(worker, table, column);
      worker.runOperations();
      long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
      Set<DictionaryDomain> domains = new HashSet<>();
      Map<String, Integer> kinds = new TreeMap<>();
      long columnBytes = 0;
      long dictionaryBytes = 0;
      for (EncodedColumn encoded : collectColumns(worker, table, column)) {
        columnBytes += encoded.getRetainedBytes();
        kinds.merge(encoded.getDomain() == null ? encoded.getClass().getSimpleName() : "shared", 1, Integer::sum);
        if (encoded.getDomain() instanceof DictionaryDomain domain && domains.add(domain)) {
          domain.dropIndex();
          dictionaryBytes += domain.getRetainedBytes();
        }
      }
      totalBytes += columnBytes + dictionaryBytes;
      totalNanos += nanos;
      System.out.printf("%-17s %6.2f %5.2f %5.0f %s%n", column.name(), columnBytes / rowCount, dictionaryBytes / rowCount, nanos / rowCount, kinds);
    }
    System.out.printf("%-17s %12.2f %5.0f%n", "all", totalBytes / rowCount, totalNanos / rowCount);
    System.exit(0);
  }

  private static Set<EncodedColumn> collectColumns(TestWorker worker, TableSnapshot table, Column column) {
    TableScan scan = worker.createScan(table.selectSplits(List.of()), List.of(column), List.of());
    MorselCursor cursor = scan.openCursor(() -> {});
    Set<EncodedColumn> columns = new HashSet<>();
    while (true) {
      switch (scan.advanceCursor(cursor)) {
        case HAS_MORSEL -> columns.add(cursor.getRun().getColumns()[0]);
        case BLOCKED -> worker.runOperations();
        case FINISHED -> {
          scan.closeCursor(cursor);
          return columns;
        }
      }
    }
  }
}
