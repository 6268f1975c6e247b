package io.sluice.function.json;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.text.JsonMemberFinder;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import java.util.List;

/** Follows a path of object keys that is the same in all rows, one key at a time. */
final class JsonMemberKernel implements Kernel {
  private final List<JsonMemberFinder> finders;
  private final boolean isStored;
  private int[] starts = {};
  private int[] ends = {};

  JsonMemberKernel(List<byte[]> keys, boolean isStored) {
    this.isStored = isStored;
    this.finders = keys.stream().map(JsonMemberFinder::new).toList();
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    BytesVector documents = (BytesVector) call.getColumn(0);
    int rowCount = call.getRowCount();
    if (starts.length < rowCount) {
      starts = new int[rowCount];
      ends = new int[rowCount];
    }
    System.arraycopy(documents.getOffsets(), 0, starts, 0, rowCount);
    System.arraycopy(documents.getOffsets(), 1, ends, 0, rowCount);
    for (int row = 0; documents.mayHaveNulls() && row < rowCount; row++) {
      starts[row] = documents.isNull(row) ? -1 : starts[row];
    }
    byte[] data = documents.getData();
    for (JsonMemberFinder finder : finders) {
      finder.selectMembers(data, starts, ends, rowCount);
    }
    BytesVector result = (BytesVector) call.startAppendedResult();
    DataType type = call.getResultType();
    for (int row = 0; row < rowCount; row++) {
      if (starts[row] < 0) {
        result.appendNull();
      } else {
        JsonExtraction.appendValue(data, starts[row], ends[row], type, isStored, result);
      }
    }
    return result;
  }
}
