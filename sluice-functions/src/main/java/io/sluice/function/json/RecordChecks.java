package io.sluice.function.json;

import io.sluice.columnar.text.Utf8;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/** The errors of {@code json_to_record} that an extraction and a cast would not raise. */
final class RecordChecks {
  private RecordChecks() {}

  static void registerFunctions(Registry registry) {
    registry.addRowFunction("check.object(text) bool", RecordChecks::checkObject);
    registry.addRowFunction("check.length(text, int4) text", RecordChecks::checkLength);
  }

  /** The argument is a result of {@code json_typeof}. */
  private static void checkObject(Row row) {
    if (!row.getText(0).equals("object")) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a record must be a JSON object, not of type=" + row.getText(0));
    }
    row.returnBoolean(true);
  }

  /** Returns the text, unless it has more characters than the limit before its trailing spaces. */
  private static void checkLength(Row row) {
    byte[] data = row.getData(0);
    int end = row.getEnd(0);
    while (end > row.getStart(0) && data[end - 1] == ' ') {
      end--;
    }
    if (Utf8.countCharacters(data, row.getStart(0), end) > row.getInt(1)) {
      throw new QueryException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION,
          "value too long for a character type of length=" + row.getInt(1));
    }
    row.returnArgument(0);
  }
}
