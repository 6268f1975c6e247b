package io.sluice.function.kernel;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import java.util.Arrays;

/** Fills vectors of any layout. */
public final class Vectors {
  private Vectors() {}

  /** Replaces the content of {@code target} with copies of the first row of {@code scalar}. */
  public static void repeatValue(FlatVector scalar, int rowCount, FlatVector target) {
    if (scalar.isNull(0)) {
      fillNulls(target, rowCount);
    } else if (target instanceof Int64Vector longs) {
      long value = ((Int64Vector) scalar).getLong(0);
      Arrays.fill(longs.resetRows(rowCount), 0, rowCount, value);
      longs.setBounds(value, value);
    } else {
      target.clear();
      target.appendRows(scalar, new int[rowCount], 0, rowCount);
    }
  }

  /** Replaces the content of {@code target} with NULL rows. */
  public static void fillNulls(FlatVector target, int rowCount) {
    if (target instanceof BytesVector) {
      target.clear();
      for (int row = 0; row < rowCount; row++) {
        target.appendNull();
      }
    } else {
      resetFixedWidthRows(target, rowCount);
      Arrays.fill(target.getWritableNulls(), 0, rowCount, true);
    }
  }

  public static long[] getLowWords(FlatVector vector) {
    return vector instanceof Int128Vector words
        ? words.getLowWords()
        : ((Int64Vector) vector).getValues();
  }

  /** Completes a vector of numbers of which only {@link #getLowWords} were written. */
  public static FlatVector extendSigns(FlatVector vector) {
    if (vector instanceof Int128Vector words) {
      words.extendSigns(0);
    }
    return vector;
  }

  static void resetFixedWidthRows(FlatVector target, int rowCount) {
    if (target instanceof Int64Vector longs) {
      longs.resetRows(rowCount);
    } else {
      ((Int128Vector) target).resetRows(rowCount);
    }
  }
}
