package io.sluice.execution.join;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.execution.rows.CodedColumn;
import org.jspecify.annotations.Nullable;

/** One runtime filter of one instance, which tests codes or values, whichever the table can. */
final class JoinScanFilter implements ScanFilter {
  private final int filterIndex;
  private final Int64Vector buffer = new Int64Vector();
  private @Nullable JoinTable table;

  JoinScanFilter(JoinTable table, int filterIndex) {
    this.table = table;
    this.filterIndex = filterIndex;
  }

  /** Makes the filter accept every row, because the table's pages are about to be reused. */
  void detachTable() {
    table = null;
  }

  @Override
  public long getLowerBound() {
    KeyFilter filter = findValueFilter();
    return filter == null ? Long.MIN_VALUE : filter.getBounds().min();
  }

  @Override
  public long getUpperBound() {
    KeyFilter filter = findValueFilter();
    return filter == null ? Long.MAX_VALUE : filter.getBounds().max();
  }

  @Override
  public boolean acceptsNulls() {
    KeyFilter filter = findValueFilter();
    return filter == null || filter.acceptsNulls();
  }

  @Override
  public @Nullable ColumnVector listValues() {
    return table == null ? null : table.listFewKeys(filterIndex);
  }

  @Override
  public boolean testsRows() {
    return table != null;
  }

  @Override
  public int selectRows(ColumnVector values, int rowCount, int[] rows) {
    KeyFilter codeFilter = table == null ? null : table.getCodeFilter();
    if (table != null && codeFilter != null && table.sharesKeyDictionary(values)) {
      CodedColumn.convertCodes((DictionaryVector) values, rowCount, buffer);
      return codeFilter.selectRows(buffer, rowCount, rows);
    }
    KeyFilter filter = findValueFilter();
    if (filter == null) {
      System.arraycopy(VectorRows.getIdentity(), 0, rows, 0, rowCount);
      return rowCount;
    }
    return filter.selectRows(
        values.getLayout() == Layout.INT64 ? values.flattenInto(buffer) : values, rowCount, rows);
  }

  private @Nullable KeyFilter findValueFilter() {
    return table == null ? null : table.getValueFilter(filterIndex);
  }
}
