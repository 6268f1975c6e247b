package io.sluice.execution.projection;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a key of grouping sets one dictionary, both where a set has it and where it is NULL. The
 * aggregation can then find the groups of all sets by codes.
 */
final class OptionalKeyEncoder {
  /** Copying this many bytes of a dictionary costs less than hashing one row. */
  private static final int MAX_BYTES_PER_ROW = 256;

  /**
   * An output column that is the input column {@code inputIndex} in some sets, and NULL in the
   * rest.
   */
  record Key(int outputIndex, int inputIndex) {}

  private final Key key;
  private final BufferReservation reservation;
  private final DictionaryVector encoded = new DictionaryVector();
  private @Nullable Dictionary source;
  private @Nullable Dictionary extended;
  private long reservedBytes;
  private int nullCode;

  OptionalKeyEncoder(Key key, BufferReservation reservation) {
    this.key = key;
    this.reservation = reservation;
  }

  static List<Key> listKeys(List<List<Expression>> projections) {
    List<Key> keys = new ArrayList<>();
    for (int index = 0; index < projections.getFirst().size(); index++) {
      Set<Expression> values = new HashSet<>();
      for (List<Expression> projection : projections) {
        values.add(projection.get(index));
      }
      if (values.removeIf(value -> value instanceof Expression.Constant(Value.Null _, _))
          && values.size() == 1
          && values.iterator().next() instanceof Expression.ColumnReference column) {
        keys.add(new Key(index, column.index()));
      }
    }
    return keys;
  }

  /**
   * Replaces the key in {@code output}, which is a projection of {@code input}, if it has codes.
   */
  void encodeKey(Batch input, Batch output) {
    if (!(input.getColumn(key.inputIndex) instanceof DictionaryVector column)) {
      return;
    }
    int rowCount = input.getRowCount();
    if (source != column.getDictionary()) {
      source = column.getDictionary();
      extended =
          source.isDistinct()
                  && source.getValues().getUsedBytes() <= (long) MAX_BYTES_PER_ROW * rowCount
              ? addNull(source)
              : null;
    }
    if (extended == null) {
      return;
    }
    if (output.getColumn(key.outputIndex) == column) {
      encoded.copyCodes(column, extended);
    } else {
      Arrays.fill(encoded.resetRows(extended, rowCount), 0, rowCount, nullCode);
    }
    encoded.setCodeBounds(0, extended.getEntryCount() - 1);
    output.setColumn(key.outputIndex, encoded);
  }

  private Dictionary addNull(Dictionary dictionary) {
    FlatVector entries = dictionary.getValues();
    for (nullCode = 0; nullCode < entries.getRowCount(); nullCode++) {
      if (entries.isNull(nullCode)) {
        return dictionary;
      }
    }
    FlatVector copy = entries.getLayout().createVector();
    copy.appendRange(entries, 0, entries.getRowCount());
    copy.appendNull();
    reservation.reserveBytes(Math.max(0, copy.getRetainedBytes() - reservedBytes));
    reservedBytes = Math.max(reservedBytes, copy.getRetainedBytes());
    return new Dictionary(copy, true);
  }
}
