package io.sluice.function.string;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import java.util.function.Function;

/** LIKE and ILIKE. */
public final class LikeKernel implements Kernel {
  private final Function<Row, LikePattern> compiler;
  private final boolean negated;

  private LikeKernel(boolean ignoresCase, boolean negated) {
    this.compiler = row -> new LikePattern(row.getText(1), row.getText(2, "\\"), ignoresCase, row);
    this.negated = negated;
  }

  public static void registerFunctions(Registry registry) {
    registry.addKernel("like; ~~(text, text, text?) bool", () -> new LikeKernel(false, false));
    registry.addKernel("ilike; ~~*(text, text, text?) bool", () -> new LikeKernel(true, false));
    registry.addKernel("!~~(text, text) bool", () -> new LikeKernel(false, true));
    registry.addKernel("!~~*(text, text) bool", () -> new LikeKernel(true, true));
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    Int64Vector result = call.startInt64Result();
    long[] target = result.getValues();
    BytesVector texts = (BytesVector) call.getVector(0);
    int mask = call.getRowMask(0);
    boolean scalarPattern = call.isScalar(1) && call.isScalar(call.getArgumentCount() - 1);
    Row cursor = call.getRow();
    LikePattern pattern = null;
    LiteralScanner scanner = null;
    int candidateOffset = -1;
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      if (result.isNull(row)) {
        continue;
      }
      if (pattern == null || !scalarPattern) {
        cursor.moveTo(row);
        pattern = cursor.getPrepared(1, 2, LikePattern.class, compiler);
        call.chargeWork(
            pattern.estimateWork(scalarPattern ? texts.getDataLength() : cursor.getLength(0)));
        scanner = scalarPattern && mask != 0 ? pattern.findScanner() : null;
      }
      int start = texts.getOffset(row & mask);
      int end = texts.getOffset((row & mask) + 1);
      if (scanner != null && candidateOffset < start) {
        candidateOffset = scanner.findCandidate(texts.getData(), start, texts.getDataLength());
      }
      boolean matches = candidateOffset < end && pattern.matches(texts.getData(), start, end);
      target[row] = matches != negated ? 1 : 0;
      if (scanner != null) {
        for (int[] offsets = texts.getOffsets();
            row + 1 < count && offsets[row + 2] <= candidateOffset; ) {
          target[++row] = negated ? 1 : 0;
        }
      }
    }
    result.setBounds(0, 1);
    return result;
  }
}
