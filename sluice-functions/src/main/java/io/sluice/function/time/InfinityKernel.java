package io.sluice.function.time;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.time.Dates;
import io.sluice.function.kernel.Bounds;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.runtime.error.QueryException;
import java.util.Arrays;

/**
 * Keeps infinite dates and timestamps from a kernel that computes with finite ones. A date or
 * timestamp result is then the same infinity, and any other result is error 0A000.
 */
public final class InfinityKernel implements Kernel {
  private final String name;
  private final Kernel finiteKernel;

  private InfinityKernel(String name, Kernel finiteKernel) {
    this.name = name;
    this.finiteKernel = finiteKernel;
  }

  public static Implementation wrapImplementation(String name, Implementation implementation) {
    return implementation instanceof Implementation.Scalar scalar
        ? new Implementation.Scalar(
            () -> new InfinityKernel(name, scalar.kernelFactory().get()), scalar.strict(), false)
        : implementation;
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    byte[] signs = null;
    for (int index = 0; index < call.getArgumentCount(); index++) {
      if (mayHaveInfinity(call, index)) {
        signs = signs == null ? new byte[call.getRowCount()] : signs;
        replaceInfinities(call, index, signs);
      }
    }
    FlatVector result = finiteKernel.computeRows(call);
    return signs == null ? result : restoreInfinities(result, call.getResultType(), signs);
  }

  private static boolean mayHaveInfinity(Invocation call, int index) {
    DataType type = call.getType(index);
    if (!type.isDateOrTimestamp()) {
      return false;
    }
    Bounds bounds = call.getBounds(index);
    return Dates.getInfinitySign(type.kind(), bounds.lower()) != 0
        || Dates.getInfinitySign(type.kind(), bounds.upper()) != 0;
  }

  /** Replaces an argument with a finite copy, and marks its infinite rows in {@code signs}. */
  private void replaceInfinities(Invocation call, int index, byte[] signs) {
    TypeKind kind = call.getType(index).kind();
    Int64Vector source = (Int64Vector) call.getVector(index);
    Int64Vector finite = copyRows(source);
    for (int row = 0; row < signs.length; row++) {
      int position = row & call.getRowMask(index);
      int sign = Dates.getInfinitySign(kind, source.getLong(position));
      if (sign != 0) {
        if (name.equals("date_bin") && index == 2 && !source.isNull(position)) {
          throw Dates.createRangeError("origin");
        }
        finite.getValues()[position] = 0;
        signs[row] = (byte) sign;
      }
    }
    call.setArgument(index, finite);
  }

  private FlatVector restoreInfinities(FlatVector result, DataType type, byte[] signs) {
    FlatVector restored = type.isDateOrTimestamp() ? copyRows((Int64Vector) result) : result;
    for (int row = 0; row < signs.length; row++) {
      if (signs[row] != 0 && !result.isNull(row)) {
        if (!type.isDateOrTimestamp()) {
          throw QueryException.createUnsupported(
              "%s of an infinite date or timestamp with result type %s".formatted(name, type));
        }
        ((Int64Vector) restored).getValues()[row] = Dates.createInfinity(type.kind(), signs[row]);
      }
    }
    return restored;
  }

  /** Copies values and NULLs, but not the bounds. */
  private static Int64Vector copyRows(Int64Vector source) {
    Int64Vector copy = new Int64Vector(Arrays.copyOf(source.getValues(), source.getRowCount()));
    copy.addNullsFrom(source);
    return copy;
  }
}
