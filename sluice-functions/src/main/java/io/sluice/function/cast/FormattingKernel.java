package io.sluice.function.cast;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import org.jspecify.annotations.Nullable;

/** Casts fixed-width values to text. It formats a chunk of rows, and then copies them together. */
final class FormattingKernel implements Kernel {
  private static final int CHUNK_LENGTH = 64;

  private final TextBuffer buffer = new TextBuffer();
  private final int[] offsets = new int[CHUNK_LENGTH + 1];
  private @Nullable TextFormatter formatter;

  @Override
  public FlatVector computeRows(Invocation call) {
    if (formatter == null) {
      formatter = TextFormatter.create(call.getType(0), call.getFormatSettings());
    }
    FlatVector source = call.getColumn(0);
    FlatVector result = call.startAppendedResult();
    for (int start = 0; start < call.getRowCount(); start += CHUNK_LENGTH) {
      int count = Math.min(call.getRowCount() - start, CHUNK_LENGTH);
      buffer.clear();
      for (int index = 0; index < count; index++) {
        if (!source.isNull(start + index)) {
          formatter.appendValue(source, start + index, buffer);
        }
        offsets[index + 1] = buffer.getLength();
      }
      result.appendRange(new BytesVector(buffer.getBytes(), offsets), 0, count);
    }
    result.addNullsFrom(source);
    return result;
  }
}
