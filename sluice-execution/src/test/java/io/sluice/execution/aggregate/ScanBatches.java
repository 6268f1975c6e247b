package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.PackedRows;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.decimal.Decimals;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Random batches in the encodings of a scan. Between batches, a column now and then changes its
 * encoding, its dictionary, its range or whether it has NULLs.
 */
final class ScanBatches {
  static final int KEY_COUNT = 3;
  static final int FLAG = 8;
  static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.createDecimal(18, 2),
          DataType.createDecimal(30, 3),
          DataType.DOUBLE,
          DataType.BOOLEAN);

  private enum Encoding {
    PACKED,
    DICTIONARY,
    FLAT
  }

  private final Random random;
  private final List<List<Value>> rows = new ArrayList<>();
  private final List<List<Supplier<ColumnVector>>> batches = new ArrayList<>();

  ScanBatches(Random random) {
    this.random = random;
    List<ColumnGenerator> generators =
        IntStream.range(0, TYPES.size()).mapToObj(ColumnGenerator::new).toList();
    for (int batch = random.nextInt(1, 12); batch > 0; batch--) {
      int rowCount = random.nextInt(3) == 0 ? random.nextInt(1, 200) : Batch.MAX_ROW_COUNT;
      List<List<Value>> newRows =
          Stream.<List<Value>>generate(ArrayList::new).limit(rowCount).toList();
      batches.add(generators.stream().map(generator -> generator.appendColumn(newRows)).toList());
      rows.addAll(newRows);
    }
  }

  List<List<Value>> getRows() {
    return rows;
  }

  /** Returns new vectors, because reading the values of a packed one discards its codes. */
  List<Batch> createBatches() {
    return batches.stream()
        .map(columns -> columns.stream().map(Supplier::get).toArray(ColumnVector[]::new))
        .map(columns -> new Batch(columns[0].getRowCount(), columns))
        .toList();
  }

  /** The values of the codes below {@code codeCount}, which is the code of NULL. */
  private record Domain(DataType type, long base, long step, int codeCount) {
    Value getValue(int code) {
      if (code == codeCount) {
        return Values.NULL;
      }
      return type.isFloatingPoint()
          ? Value.fromDouble((double) (base + code) / step)
          : Value.fromUnscaled(BigInteger.valueOf(base + code * step), type);
    }

    FlatVector createVector(IntStream codes) {
      FlatVector vector = type.createVector();
      codes.forEach(code -> vector.appendValue(getValue(code)));
      return vector;
    }
  }

  private final class ColumnGenerator {
    private final int column;
    private Domain domain;
    private Encoding encoding;
    private @Nullable Dictionary dictionary;
    private boolean hasNulls = random.nextInt(4) == 0;
    private final int meanRunLength = random.nextInt(10) == 0 ? 700 : 1;
    private final boolean hasMovingRange = random.nextBoolean();

    ColumnGenerator(int column) {
      this.column = column;
      this.domain = drawDomain();
      this.encoding = drawEncoding();
    }

    /** Appends a value to each of {@code newRows}, and returns a factory of their vector. */
    Supplier<ColumnVector> appendColumn(List<List<Value>> newRows) {
      switch (random.nextInt(24)) {
        case 0 -> {
          domain = drawDomain();
          dictionary = null;
        }
        case 1 -> encoding = drawEncoding();
        case 2, 3 -> hasNulls = !hasNulls;
        default -> {}
      }
      int[] codes = drawCodes(newRows.size());
      Domain values = domain;
      for (int row = 0; row < codes.length; row++) {
        newRows.get(row).add(values.getValue(codes[row]));
      }
      if (encoding == Encoding.DICTIONARY && values.codeCount() <= 1 << 14) {
        DictionaryVector vector = encodeCodes(codes);
        return () -> vector;
      }
      return encoding == Encoding.FLAT || values.type().getLayout() != Layout.INT64
          ? () -> values.createVector(Arrays.stream(codes))
          : () -> packCodes(values, codes);
    }

    private Encoding drawEncoding() {
      Encoding usual = column < KEY_COUNT ? Encoding.DICTIONARY : Encoding.PACKED;
      return random.nextBoolean() ? usual : Encoding.values()[random.nextInt(3)];
    }

    private Domain drawDomain() {
      DataType type = TYPES.get(column);
      if (column == FLAG) {
        return new Domain(type, 0, 1, 2);
      } else if (column < KEY_COUNT) {
        return new Domain(
            type,
            random.nextInt(-3, 4),
            1,
            1 + random.nextInt(2 << random.nextInt(column == 0 ? 14 : 9)));
      }
      int codeCount = 1 << random.nextInt(20);
      long limit =
          1L << random.nextInt(type.equals(DataType.INTEGER) || random.nextInt(4) > 0 ? 28 : 52);
      long base = random.nextLong(-limit, limit) - codeCount / 2;
      if (type.equals(DataType.BIGINT) && random.nextInt(8) == 0) {
        return new Domain(type, random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE - 1, 1, 2);
      }
      return new Domain(
          type,
          base,
          Decimals.getPowerOfTen(random.nextInt(type.isFloatingPoint() ? 7 : 3)),
          codeCount);
    }

    private int[] drawCodes(int rowCount) {
      int length = hasMovingRange ? Math.ceilDiv(domain.codeCount() + 1, 4) : domain.codeCount();
      int firstCode = random.nextInt(domain.codeCount() - length + 1);
      int[] codes = new int[rowCount];
      for (int row = 0; row < rowCount; row++) {
        int code =
            hasNulls && random.nextInt(4) == 0
                ? domain.codeCount()
                : firstCode + random.nextInt(length);
        codes[row] = row > 0 && random.nextInt(meanRunLength) > 0 ? codes[row - 1] : code;
      }
      return codes;
    }

    private DictionaryVector encodeCodes(int[] codes) {
      int entryCount = domain.codeCount() + (hasNulls ? 1 : 0);
      if (dictionary == null || dictionary.getEntryCount() < entryCount) {
        boolean isDistinct = random.nextInt(6) > 0;
        IntStream entries =
            IntStream.range(0, isDistinct ? entryCount : 2 * (domain.codeCount() + 1));
        dictionary =
            new Dictionary(
                domain.createVector(entries.map(code -> code % (domain.codeCount() + 1))),
                isDistinct);
      }
      DictionaryVector vector = new DictionaryVector();
      int[] target = vector.resetRows(dictionary, codes.length);
      for (int row = 0; row < codes.length; row++) {
        target[row] =
            codes[row]
                + (dictionary.isDistinct() || random.nextBoolean() ? 0 : domain.codeCount() + 1);
      }
      var statistics = Arrays.stream(target, 0, codes.length).summaryStatistics();
      vector.setCodeBounds(statistics.getMin(), statistics.getMax());
      return vector;
    }

    private static Int64Vector packCodes(Domain values, int[] codes) {
      PackedRows packed = new PackedRows();
      packed.setEncoding(values.base(), values.step(), values.type().isFloatingPoint(), false);
      System.arraycopy(codes, 0, packed.resetRows(codes.length), 0, codes.length);
      Int64Vector vector = new Int64Vector();
      vector.deferRows(codes.length, packed);
      IntStream.range(0, codes.length)
          .filter(row -> codes[row] == values.codeCount())
          .forEach(vector::setNull);
      var statistics =
          Arrays.stream(codes).filter(code -> code < values.codeCount()).summaryStatistics();
      if (!values.type().isFloatingPoint() && statistics.getCount() > 0) {
        vector.setBounds(
            values.getValue(statistics.getMin()).toLong(),
            values.getValue(statistics.getMax()).toLong());
      }
      return vector;
    }
  }
}
