package io.sluice.execution.join;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.execution.hash.VectorRows;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.execution.rows.CodedColumn;

/** One runtime filter of one instance, which tests codes or values, whichever the table can. */
final class JoinScanFilter implements ScanFilter {
  private final JoinTable table;
  private final int filterIndex;
  private final Int64Vector buffer = new Int64Vector();

  JoinScanFilter(JoinTable table, int filterIndex) {
    this.table = table;
    this.filterIndex = filterIndex;
  }

  @Override
  public long getLowerBound() {
    KeyFilter filter = table.getValueFilter(filterIndex);
    return filter == null ? Long.MIN_VALUE : filter.getBounds().min();
  }

  @Override
  public long getUpperBound() {
    KeyFilter filter = table.getValueFilter(filterIndex);
    return filter == null ? Long.MAX_VALUE : filter.getBounds().max();
  }

  @Override
  public boolean acceptsNulls() {
    KeyFilter filter = table.getValueFilter(filterIndex);
    return filter == null || filter.acceptsNulls();
  }

  @Override
  public boolean testsRows() {
    return true;
  }

  @Override
  public int selectRows(ColumnVector values, int rowCount, int[] rows) {
    KeyFilter codeFilter = table.getCodeFilter();
    if (codeFilter != null && table.sharesKeyDictionary(values)) {
      CodedColumn.convertCodes((DictionaryVector) values, rowCount, buffer);
      return codeFilter.selectRows(buffer, rowCount, rows);
    }
    KeyFilter filter = table.getValueFilter(filterIndex);
    if (filter == null) {
      System.arraycopy(VectorRows.getIdentity(), 0, rows, 0, rowCount);
      return rowCount;
    }
    return filter.selectRows(
        values.getLayout() == Layout.INT64 ? values.flattenInto(buffer) : values, rowCount, rows);
  }
}
