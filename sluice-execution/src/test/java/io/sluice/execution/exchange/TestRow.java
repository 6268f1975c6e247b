package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** A row of the tables and results of exchange tests. Its text is NULL for some values. */
record TestRow(long key, long value) implements Comparable<TestRow> {
  static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT);

  static Batch createBatch(List<TestRow> rows) {
    Int64Vector keys = new Int64Vector();
    Int64Vector values = new Int64Vector();
    BytesVector texts = new BytesVector();
    for (TestRow row : rows) {
      keys.appendLong(row.key);
      values.appendLong(row.value);
      if (row.getText() == null) {
        texts.appendNull();
      } else {
        texts.appendText(row.getText());
      }
    }
    return new Batch(rows.size(), new ColumnVector[] {keys, values, texts});
  }

  /** Returns one row of {@code batch}, after checking that its text belongs to its value. */
  static TestRow readRow(Batch batch, int index) {
    TestRow row =
        new TestRow(
            batch.getColumn(0).getValue(index).toLong(),
            batch.getColumn(1).getValue(index).toLong());
    Value text = batch.getColumn(2).getValue(index);
    if (!Objects.equals(
        row.getText(), text.isNull() ? null : new String(text.toBytes(), StandardCharsets.UTF_8))) {
      throw new AssertionError(row + " has text=" + text);
    }
    return row;
  }

  @Override
  public int compareTo(TestRow other) {
    return key != other.key ? Long.compare(key, other.key) : Long.compare(value, other.value);
  }

  private String getText() {
    return value % 7 == 0 ? null : "x".repeat((int) (value % 40));
  }
}
