package io.sluice.execution.sort;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.rows.BytesColumn;
import io.sluice.execution.rows.CodedColumn;
import io.sluice.execution.rows.Int128Column;
import io.sluice.execution.rows.Int64Column;
import io.sluice.execution.rows.PlainColumn;
import io.sluice.execution.rows.StoredColumn;
import io.sluice.execution.state.PagedStrings;
import io.sluice.plan.SortKey;
import java.util.ArrayList;
import java.util.List;

/**
 * One 64-bit word of a normalized sort key. Rows are ordered by the signed order of their first
 * word, then of the next, and so on.
 *
 * @param inversionMask is XORed with the word: -1 reverses the order, and {@link Long#MIN_VALUE}
 *     makes it unsigned
 */
record SortWord(Kind kind, int columnIndex, DataType type, long inversionMask) {
  /** The bytes of a string in one word. The lowest byte of the word holds the remaining length. */
  private static final int STRING_BYTES_PER_WORD = 7;

  enum Kind {
    /** Several words, which a {@link WordPacker} loads. */
    PACKED,
    /** A dictionary code, or else the hash of a string. */
    PARTITION,
    NULL_FLAG,
    INTEGER,
    FLOATING_POINT,
    HIGH_WORD,
    LOW_WORD,
    SPAN_DAYS,
    SPAN_MICROS,
    /** The nearest double of a {@code numeric}, which leaves few rows to compare. */
    ESTIMATE,
    /** Repeats at increasing depth until the strings end. */
    STRING,
    /** The comparison with a pivot row, repeated on both sides of it as in quicksort. */
    PIVOT
  }

  static List<SortWord> listWords(List<SortKey> keys) {
    List<SortWord> words = new ArrayList<>();
    for (SortKey key : keys) {
      int index = key.column().index();
      DataType type = key.column().type();
      words.add(new SortWord(Kind.NULL_FLAG, index, type, key.nullsFirst() ? -1 : 0));
      addValueWords(index, type, key.descending() ? -1 : 0, words);
    }
    for (SortKey key : keys) {
      DataType type = key.column().type();
      if (!type.hasBitwiseEquality()) {
        addValueWords(key.column().index(), type.getLayout().getRawType(), 0, words);
      }
    }
    return words;
  }

  /** Returns the ascending word of the first bytes of {@code data[offset, offset + length)}. */
  static long getBytesWord(byte[] data, int offset, int length) {
    int byteCount = Math.min(length, STRING_BYTES_PER_WORD);
    long word = 0;
    if (offset + Long.BYTES <= data.length) {
      word = LittleEndian.readLong(data, offset) & ((1L << (Byte.SIZE * byteCount)) - 1);
    } else {
      for (int index = 0; index < byteCount; index++) {
        word |= (data[offset + index] & 0xFFL) << (Byte.SIZE * index);
      }
    }
    return (Long.reverseBytes(word) | Math.min(length, STRING_BYTES_PER_WORD + 1)) ^ Long.MIN_VALUE;
  }

  /** Returns the word of the {@code numeric} in {@code data[offset, offset + length)}. */
  static long getEstimateWord(byte[] data, int offset, int length) {
    return Numerics.computeOrderWord(data, offset, offset + length);
  }

  boolean mayRepeat() {
    return kind == Kind.STRING || kind == Kind.PIVOT;
  }

  boolean needsPivot() {
    return kind == Kind.PIVOT;
  }

  /** Returns whether rows that share {@code word} may still differ in this column. */
  boolean isRepeated(long word) {
    long plainWord = word ^ inversionMask;
    return kind == Kind.STRING
        ? (plainWord & 0xFF) > STRING_BYTES_PER_WORD
        : kind == Kind.PIVOT && plainWord != 0;
  }

  /**
   * Writes the words of {@code rows[0, count)} to {@code words}.
   *
   * @param depth how often this word has been repeated for these rows
   * @param pivotRows if the word {@link #needsPivot}, one row that is the same throughout a range
   */
  void loadWords(
      StoredColumn column, int[] rows, int count, int depth, int[] pivotRows, long[] words) {
    if (column instanceof CodedColumn coded) {
      loadCodedWords(coded, rows, count, depth, pivotRows, words);
    } else {
      loadPlainWords((PlainColumn) column, rows, count, depth, pivotRows, words);
    }
    if (inversionMask != 0) {
      for (int index = 0; index < count; index++) {
        words[index] ^= inversionMask;
      }
    }
  }

  private void loadCodedWords(
      CodedColumn column, int[] rows, int count, int depth, int[] pivotRows, long[] words) {
    // In separate loops, the cache misses of different rows overlap.
    for (int index = 0; index < count; index++) {
      words[index] = column.getCode(rows[index]);
    }
    if (kind == Kind.PARTITION) {
      return;
    }
    FlatVector entries = column.getDictionary().getValues();

    long nullWord = kind == Kind.NULL_FLAG ? 1 : 0;
    for (int index = 0; index < count; index++) {
      int code = (int) words[index];
      int pivotCode = needsPivot() ? column.getCode(pivotRows[index]) : 0;
      words[index] =
          entries.isNull(code) ? nullWord : getEntryWord(entries, code, depth, pivotCode);
    }
  }

  private long getEntryWord(FlatVector entries, int code, int depth, int pivotCode) {
    return switch (kind) {
      case PACKED -> throw new IllegalStateException("a packed word has no column");
      case PARTITION -> code;
      case NULL_FLAG -> 0;
      case INTEGER -> ((Int64Vector) entries).getLong(code);
      case FLOATING_POINT -> ValueOrder.getDoubleSortKey(((Int64Vector) entries).getLong(code));
      case HIGH_WORD -> ((Int128Vector) entries).getHighWords()[code];
      case LOW_WORD -> ((Int128Vector) entries).getLowWords()[code];
      case SPAN_DAYS ->
          Intervals.getSpanDays(
              ((Int128Vector) entries).getHighWords()[code],
              ((Int128Vector) entries).getLowWords()[code]);
      case SPAN_MICROS -> Intervals.getSpanMicros(((Int128Vector) entries).getLowWords()[code]);
      case ESTIMATE -> {
        BytesVector numbers = (BytesVector) entries;
        yield getEstimateWord(numbers.getData(), numbers.getOffset(code), numbers.getLength(code));
      }
      case STRING -> {
        BytesVector strings = (BytesVector) entries;
        int skippedBytes = depth * STRING_BYTES_PER_WORD;
        yield getBytesWord(
            strings.getData(),
            strings.getOffset(code) + skippedBytes,
            strings.getLength(code) - skippedBytes);
      }
      case PIVOT -> Integer.signum(ValueOrder.compareRows(type, entries, code, entries, pivotCode));
    };
  }

  private void loadPlainWords(
      PlainColumn column, int[] rows, int count, int depth, int[] pivotRows, long[] words) {
    switch (kind) {
      case NULL_FLAG -> {
        for (int index = 0; index < count; index++) {
          words[index] = column.isNull(rows[index]) ? 1 : 0;
        }
      }
      case INTEGER -> ((Int64Column) column).getValues().gatherElements(rows, count, words);
      case FLOATING_POINT -> {
        ((Int64Column) column).getValues().gatherElements(rows, count, words);
        for (int index = 0; index < count; index++) {
          words[index] = ValueOrder.getDoubleSortKey(words[index]);
        }
      }
      case HIGH_WORD -> ((Int128Column) column).getHighWords().gatherElements(rows, count, words);
      case LOW_WORD -> ((Int128Column) column).getLowWords().gatherElements(rows, count, words);
      case SPAN_DAYS, SPAN_MICROS -> loadSpans((Int128Column) column, rows, count, words);
      case PACKED -> throw new IllegalStateException("a packed word has no column");
      case PARTITION -> hashStrings((BytesColumn) column, rows, count, words);
      case ESTIMATE -> loadEstimates((BytesColumn) column, rows, count, words);
      case STRING -> loadStrings((BytesColumn) column, rows, count, depth, words);
      case PIVOT -> compareWithPivot((BytesColumn) column, rows, count, pivotRows, words);
    }
  }

  private static void addValueWords(int index, DataType type, long mask, List<SortWord> words) {
    if (type.kind() == TypeKind.INTERVAL) {
      words.add(new SortWord(Kind.SPAN_DAYS, index, type, mask));
      words.add(new SortWord(Kind.SPAN_MICROS, index, type, mask));
      return;
    }
    if (type.kind() == TypeKind.NUMERIC) {
      words.add(new SortWord(Kind.ESTIMATE, index, type, mask));
    }
    Kind kind =
        switch (type.getLayout()) {
          case INT64 -> type.isFloatingPoint() ? Kind.FLOATING_POINT : Kind.INTEGER;
          case INT128 -> Kind.HIGH_WORD;
          case BYTES -> type.hasStructuralOrder() ? Kind.PIVOT : Kind.STRING;
        };
    long unsignedMask = mask ^ Long.MIN_VALUE;
    words.add(new SortWord(kind, index, type, type.kind() == TypeKind.UUID ? unsignedMask : mask));
    if (kind == Kind.HIGH_WORD) {
      words.add(new SortWord(Kind.LOW_WORD, index, type, unsignedMask));
    }
  }

  private void loadSpans(Int128Column column, int[] rows, int count, long[] words) {
    for (int index = 0; index < count; index++) {
      long micros = column.getLowWords().getLong(rows[index]);
      words[index] =
          kind == Kind.SPAN_DAYS
              ? Intervals.getSpanDays(column.getHighWords().getLong(rows[index]), micros)
              : Intervals.getSpanMicros(micros);
    }
  }

  private static void loadStrings(
      BytesColumn column, int[] rows, int count, int depth, long[] words) {
    int skippedBytes = depth * STRING_BYTES_PER_WORD;
    column.getAddresses().gatherElements(rows, count, words);
    for (int index = 0; index < count; index++) {
      long address = words[index];
      words[index] =
          getBytesWord(
              column.getStrings().getPage(address),
              PagedStrings.getOffset(address) + skippedBytes,
              column.getStrings().getLength(address) - skippedBytes);
    }
  }

  private static void loadEstimates(BytesColumn column, int[] rows, int count, long[] words) {
    column.getAddresses().gatherElements(rows, count, words);
    PagedStrings numbers = column.getStrings();
    for (int index = 0; index < count; index++) {
      long address = words[index];
      words[index] =
          column.isNull(rows[index])
              ? 0
              : getEstimateWord(
                  numbers.getPage(address),
                  PagedStrings.getOffset(address),
                  numbers.getLength(address));
    }
  }

  private static void hashStrings(BytesColumn column, int[] rows, int count, long[] words) {
    column.getAddresses().gatherElements(rows, count, words);
    PagedStrings strings = column.getStrings();
    for (int index = 0; index < count; index++) {
      long address = words[index];
      words[index] =
          VectorHasher.hashBytes(
              strings.getPage(address),
              PagedStrings.getOffset(address),
              strings.getLength(address));
    }
  }

  private void compareWithPivot(
      BytesColumn column, int[] rows, int count, int[] pivotRows, long[] words) {
    for (int index = 0; index < count; index++) {
      long pivot = column.getAddresses().getLong(pivotRows[index]);
      long address = column.getAddresses().getLong(rows[index]);
      // Rows that tie on the NULL flag are either all NULL or all values.
      words[index] =
          column.isNull(pivotRows[index])
              ? 0
              : Integer.signum(
                  ValueOrder.compareBytes(
                      type,
                      column.getStrings().getPage(address),
                      PagedStrings.getOffset(address),
                      PagedStrings.getOffset(address) + column.getStrings().getLength(address),
                      column.getStrings().getPage(pivot),
                      PagedStrings.getOffset(pivot),
                      PagedStrings.getOffset(pivot) + column.getStrings().getLength(pivot)));
    }
  }
}
