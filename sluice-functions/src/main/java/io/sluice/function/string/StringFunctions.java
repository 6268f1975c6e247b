package io.sluice.function.string;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.Utf8;
import io.sluice.function.kernel.ByteSearcher;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Arrays;
import java.util.List;

/** Functions on text that work on its UTF-8 bytes, without decoding them. */
public final class StringFunctions {
  private static final byte[] SPACE = {' '};

  /** A block stays in the cache, and its copy does not delay a safepoint. */
  private static final int MAX_REPEATED_BLOCK_BYTES = 16 << 10;

  private StringFunctions() {}

  public static void registerFunctions(Registry registry) {
    registry.addKernel(
        "length; char_length; character_length(text) int4", () -> call -> measureRows(call, true));
    registry.addKernel("octet_length(text) int4", () -> call -> measureRows(call, false));
    registry.addKernel("length; octet_length(bytea) int4", () -> call -> measureRows(call, false));
    registry.addRowFunction("bit_length(text) int4", row -> row.returnLong(8L * row.getLength(0)));
    registry.addKernel("lower(text) text", () -> call -> convertCase(call, false));
    registry.addKernel("upper(text) text", () -> call -> convertCase(call, true));
    for (String operands :
        List.of(
            "(text, text) text",
            "(bytea, bytea) bytea",
            "(text, nonarray) text",
            "(nonarray, text) text")) {
      registry.addRowFunction("||" + operands, row -> concatenateArguments(row, 0, true));
    }
    registry.addNonStrictFunction(
        "concat(any...) text", row -> concatenateArguments(row, 0, false));
    registry.addNonStrictFunction(
        "concat_ws(text, any...) text", row -> concatenateArguments(row, 1, false));
    registry.addRowFunction(
        "substring; substr(text, int4, int4?) text", StringFunctions::takeSubstring);
    registry.addRowFunction(
        "substring; substr(bytea, int4, int4?) bytea", StringFunctions::takeSubstring);
    registry.addRowFunction(
        "left(text, int4) text",
        row ->
            row.returnBytes(row.getData(0), row.getStart(0), findSplit(row, row.getLong(1), true)));
    // As in PostgreSQL, the negation of -2147483648 overflows, which selects the whole string.
    registry.addRowFunction(
        "right(text, int4) text",
        row ->
            row.returnBytes(row.getData(0), findSplit(row, -row.getInt(1), false), row.getEnd(0)));
    registry.addRowFunction("overlay(text, text, int4, int4?) text", StringFunctions::overlayText);
    registry.addRowFunction("btrim; trim(text, text?) text", row -> trimText(row, true, true));
    registry.addRowFunction("ltrim(text, text?) text", row -> trimText(row, true, false));
    registry.addRowFunction("rtrim(text, text?) text", row -> trimText(row, false, true));
    registry.addRowFunction("lpad(text, int4, text?) text", row -> padText(row, true));
    registry.addRowFunction("rpad(text, int4, text?) text", row -> padText(row, false));
    registry.addRowFunction("strpos(text, text) int4", StringFunctions::findPosition);
    registry.addRowFunction("starts_with; ^@(text, text) bool", StringFunctions::testPrefix);
    registry.addRowFunction("replace(text, text, text) text", StringFunctions::replaceText);
    registry.addRowFunction("split_part(text, text, int4) text", StringFunctions::takePart);
    registry.addRowFunction("repeat(text, int4) text", StringFunctions::repeatText);
    registry.addRowFunction("reverse(text) text", StringFunctions::reverseText);
  }

  private static FlatVector measureRows(Invocation call, boolean inCharacters) {
    Int64Vector result = call.startInt64Result();
    BytesVector texts = (BytesVector) call.getColumn(0);
    int[] offsets = texts.getOffsets();
    long[] target = result.getValues();
    int count = call.getRowCount();
    boolean decodes = inCharacters && !Utf8.isAscii(texts.getData(), 0, offsets[count]);
    for (int row = 0; row < count; row++) {
      target[row] =
          decodes
              ? Utf8.countCharacters(texts.getData(), offsets[row], offsets[row + 1])
              : offsets[row + 1] - offsets[row];
    }
    return result;
  }

  /** Converts a batch of ASCII text in one pass, because no length changes. */
  private static FlatVector convertCase(Invocation call, boolean uppercase) {
    BytesVector texts = (BytesVector) call.getColumn(0);
    int byteCount = texts.getOffset(call.getRowCount());
    if (!Utf8.isAscii(texts.getData(), 0, byteCount)) {
      return RowKernel.applyFunction(
          call,
          row -> {
            Utf8.appendConverted(
                row.getData(0), row.getStart(0), row.getEnd(0), uppercase, row.startBuffer());
            row.returnBuffer();
          });
    }
    BytesVector result = (BytesVector) call.startAppendedResult();
    result.appendRange(texts, 0, call.getRowCount());
    Utf8.convertAscii(result.getData(), 0, byteCount, uppercase, result.getData(), 0);
    return result;
  }

  /**
   * Joins the non-NULL arguments from {@code firstIndex}, with argument 0 as separator if that is
   * 1.
   *
   * @param casts whether values are cast to text as by the operator, rather than written in their
   *     output form
   */
  private static void concatenateArguments(Row row, int firstIndex, boolean casts) {
    if (firstIndex > 0 && row.isNull(0)) {
      row.returnNull();
      return;
    }
    TextBuffer buffer = row.startBuffer();
    boolean separates = false;
    for (int index = firstIndex; index < row.getArgumentCount(); index++) {
      if (row.isNull(index)) {
        continue;
      }
      if (separates) {
        row.appendArgument(0, buffer);
      }
      TypeKind kind = row.getType(index).kind();
      if (row.getType(index).equals(DataType.TEXT)
          || row.getCall().getResultType().kind() == TypeKind.BYTEA) {
        row.appendArgument(index, buffer);
      } else if (casts && kind == TypeKind.BOOLEAN) {
        buffer.appendText(row.getLong(index) != 0 ? "true" : "false");
      } else {
        row.formatArgument(index, buffer);
      }
      separates = firstIndex > 0;
    }
    row.returnBuffer();
  }

  private static void takeSubstring(Row row) {
    long first = row.getLong(1);
    long count = row.getArgumentCount() > 2 ? row.getLong(2) : Long.MAX_VALUE / 2;
    if (count < 0) {
      throw createNegativeLengthError(count);
    }
    int start = skipUnits(row, row.getStart(0), first - 1);
    row.returnBytes(row.getData(0), start, skipUnits(row, start, count + Math.min(first - 1, 0)));
  }

  /** Advances within argument 0 by characters, or by bytes if it is a bytea. */
  private static int skipUnits(Row row, int offset, long count) {
    return row.getType(0).kind() == TypeKind.BYTEA
        ? Math.clamp(offset + count, offset, row.getEnd(0))
        : Utf8.skipCharacters(row.getData(0), offset, row.getEnd(0), count);
  }

  /** Returns the offset after {@code count} characters, or if negative, before the last ones. */
  private static int findSplit(Row row, long count, boolean zeroIsStart) {
    return count > 0 || (count == 0 && zeroIsStart)
        ? skipUnits(row, row.getStart(0), count)
        : Utf8.skipCharactersBackward(row.getData(0), row.getStart(0), row.getEnd(0), -count);
  }

  private static void overlayText(Row row) {
    long skipped = row.getLong(2) - 1;
    if (skipped < 0) {
      throw createNegativeLengthError(skipped);
    }
    int replaced =
        row.getInt(3, Utf8.countCharacters(row.getData(1), row.getStart(1), row.getEnd(1)));
    int start = row.getStart(0);
    int suffixStart = skipUnits(row, start, skipped + replaced);
    TextBuffer buffer = row.startBuffer();
    buffer.appendBytes(row.getData(0), start, skipUnits(row, start, skipped) - start);
    row.appendArgument(1, buffer);
    buffer.appendBytes(row.getData(0), suffixStart, row.getEnd(0) - suffixStart);
    row.returnBuffer();
  }

  private static void trimText(Row row, boolean leading, boolean trailing) {
    byte[] data = row.getData(0);
    int start = row.getStart(0);
    int end = row.getEnd(0);
    while (leading && start < end) {
      int next = Utf8.skipCharacters(data, start, end, 1);
      if (!isTrimmed(row, start, next)) {
        break;
      }
      start = next;
    }
    while (trailing && start < end) {
      int previous = Utf8.skipCharactersBackward(data, start, end, 1);
      if (!isTrimmed(row, previous, end)) {
        break;
      }
      end = previous;
    }
    row.returnBytes(data, start, end);
  }

  /** Returns whether the character at {@code [start, end)} of argument 0 is one to remove. */
  private static boolean isTrimmed(Row row, int start, int end) {
    byte[] data = row.getData(0);
    if (row.getArgumentCount() == 1) {
      return data[start] == ' ';
    }
    byte[] characters = row.getData(1);
    row.getCall().chargeWork(row.getLength(1) / 8);
    for (int index = row.getStart(1), last = row.getEnd(1) - (end - start);
        index <= last;
        index++) {
      if (characters[index] == data[start]
          && Arrays.equals(characters, index, index + end - start, data, start, end)) {
        return true;
      }
    }
    return false;
  }

  private static void padText(Row row, boolean leading) {
    int start = row.getStart(0);
    int end = skipUnits(row, start, row.getLong(1));
    boolean hasFill = row.getArgumentCount() > 2;
    byte[] fill = hasFill ? row.getData(2) : SPACE;
    int fillStart = hasFill ? row.getStart(2) : 0;
    int fillEnd = hasFill ? row.getEnd(2) : 1;
    int fillCount = Utf8.countCharacters(fill, fillStart, fillEnd);
    long missingCount =
        fillCount == 0 ? 0 : row.getLong(1) - Utf8.countCharacters(row.getData(0), start, end);
    row.checkResultSize(missingCount);
    TextBuffer buffer = row.startBuffer();
    buffer.appendBytes(row.getData(0), start, leading ? 0 : end - start);
    for (; missingCount > 0; missingCount -= fillCount) {
      buffer.appendBytes(
          fill, fillStart, Utf8.skipCharacters(fill, fillStart, fillEnd, missingCount) - fillStart);
    }
    buffer.appendBytes(row.getData(0), start, leading ? end - start : 0);
    row.returnBuffer();
  }

  private static void findPosition(Row row) {
    int offset =
        ByteSearcher.getSearcher(row, 1).findFirst(row.getData(0), row.getStart(0), row.getEnd(0));
    row.returnLong(
        offset < 0 ? 0 : Utf8.countCharacters(row.getData(0), row.getStart(0), offset) + 1L);
  }

  private static void testPrefix(Row row) {
    row.returnBoolean(
        row.getLength(0) >= row.getLength(1)
            && ByteSearcher.getSearcher(row, 1).occursAt(row.getData(0), row.getStart(0)));
  }

  /** Returns the end of the field of argument 0 that begins at {@code start}. */
  public static int findFieldEnd(Row row, ByteSearcher delimiter, int start) {
    int offset =
        delimiter.getLength() == 0 ? -1 : delimiter.findFirst(row.getData(0), start, row.getEnd(0));
    return offset < 0 ? row.getEnd(0) : offset;
  }

  private static void replaceText(Row row) {
    ByteSearcher searcher = ByteSearcher.getSearcher(row, 1);
    TextBuffer buffer = row.startBuffer();
    int start = row.getStart(0);
    while (true) {
      int end = findFieldEnd(row, searcher, start);
      buffer.appendBytes(row.getData(0), start, end - start);
      if (end == row.getEnd(0)) {
        row.returnBuffer();
        return;
      }
      row.appendArgument(2, buffer);
      start = end + searcher.getLength();
    }
  }

  private static void takePart(Row row) {
    ByteSearcher delimiter = ByteSearcher.getSearcher(row, 1);
    long position = row.getLong(2);
    if (position == 0) {
      throw new QueryException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    int start = row.getStart(0);
    int end = findFieldEnd(row, delimiter, start);
    if (position < 0) {
      position += 2;
      for (int offset = end;
          offset < row.getEnd(0);
          offset = findFieldEnd(row, delimiter, offset + delimiter.getLength())) {
        position++;
      }
    }
    for (; position > 1 && end < row.getEnd(0); position--) {
      start = end + delimiter.getLength();
      end = findFieldEnd(row, delimiter, start);
    }
    row.returnBytes(row.getData(0), start, position == 1 ? end : start);
  }

  private static void repeatText(Row row) {
    long count = row.getLength(0) == 0 ? 0 : row.getLong(1);
    row.checkResultSize(count * row.getLength(0));
    BytesVector result = (BytesVector) row.getResult();
    int length = (int) (Math.max(count, 0) * row.getLength(0));
    byte[] data = result.reserveData(length);
    int start = result.getDataLength();
    System.arraycopy(
        row.getData(0), row.getStart(0), data, start, Math.min(length, row.getLength(0)));
    int blockLength = row.getLength(0);
    for (int filledLength = blockLength; filledLength < length; filledLength += blockLength) {
      blockLength = filledLength <= MAX_REPEATED_BLOCK_BYTES ? filledLength : blockLength;
      System.arraycopy(
          data, start, data, start + filledLength, Math.min(blockLength, length - filledLength));
    }
    result.appendReserved(length);
  }

  private static void reverseText(Row row) {
    TextBuffer buffer = row.startBuffer();
    byte[] data = row.getData(0);
    int start = row.getStart(0);
    for (int end = row.getEnd(0); end > start; ) {
      int previous = Utf8.skipCharactersBackward(data, start, end, 1);
      for (int index = previous; index < end; index++) {
        buffer.appendByte(data[index]);
      }
      end = previous;
    }
    row.returnBuffer();
  }

  private static QueryException createNegativeLengthError(long length) {
    return new QueryException(
        SqlState.SUBSTRING_ERROR, "negative substring length not allowed: length=" + length);
  }
}
