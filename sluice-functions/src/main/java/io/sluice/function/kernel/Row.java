package io.sluice.function.kernel;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the arguments of an {@link Invocation}, which appends one result for each row.
 *
 * <p>A function reads bytes in place for free. Every method that turns a large argument into
 * objects first reserves them, together with what a function typically derives from them, and
 * counts the work. A function that needs more calls {@link #reserveObjects}.
 */
public final class Row {
  /** The objects of a smaller value are short-lived garbage, and are not reserved. */
  private static final int LARGE_VALUE_BYTES = 4 << 10;

  /** The UTF-16 string, a builder that doubles, its string, and that string's bytes. */
  private static final int BYTES_PER_DECODED_BYTE = 10;

  /** A byte can be an element, in vectors that double, with a slot in a set. */
  private static final int BYTES_PER_ELEMENT_BYTE = 16;

  /** A member of an object: a map entry, two strings and their arrays. */
  private static final int BYTES_PER_JSON_NODE = 144;

  private static final int STEPS_PER_JSON_NODE = 32;

  /** The arithmetic of a longer number counts as quadratic work. */
  private static final int SHORT_NUMBER_BYTES = 128;

  /** This cursor's own objects and arrays. */
  private static final int CURSOR_BYTES = 384;

  /** An item of a parsed template or pattern, which can have one for each byte. */
  private static final int BYTES_PER_PREPARED_BYTE = 64;

  private final Invocation call;
  private final FlatVector[] arguments;
  private final int[] rowMasks;
  private final FlatVector result;
  private final TextBuffer buffer;
  private final MutableInt128 number = new MutableInt128();
  private final MutableInt128 secondNumber = new MutableInt128();
  private final @Nullable FlatVector[] elementBuffers;
  private final @Nullable TextFormatter[] formatters;
  private final @Nullable Object[] preparedValues;
  private final byte[] @Nullable [] preparedKeys;
  private @Nullable FlatVector resultElements;

  /** Every argument from this index on is a scalar. */
  private final int allScalarFrom;

  private int rowIndex;

  private long rowObjectBytes;

  /** What remains after a row: this cursor, its strings, and what was derived from scalars. */
  private long scalarObjectBytes;

  /** What the latest result of {@link #getPrepared} has added since its creation began. */
  private long preparedObjectBytes;

  private boolean hasStartedElements;

  Row(Invocation call, FlatVector[] arguments, boolean[] scalars, FlatVector result) {
    call.reserveWorkspace(CURSOR_BYTES);
    this.scalarObjectBytes = CURSOR_BYTES;
    this.call = call;
    this.arguments = arguments;
    this.result = result;
    this.buffer = call.createTextBuffer();
    this.rowMasks = new int[arguments.length];
    this.elementBuffers = new FlatVector[arguments.length];
    this.formatters = new TextFormatter[arguments.length];
    this.preparedValues = new Object[arguments.length];
    this.preparedKeys = new byte[arguments.length][];
    int scalarStart = 0;
    for (int index = 0; index < scalars.length; index++) {
      rowMasks[index] = scalars[index] ? 0 : -1;
      scalarStart = scalars[index] ? scalarStart : index + 1;
    }
    this.allScalarFrom = scalarStart;
  }

  public void moveTo(int rowIndex) {
    this.rowIndex = rowIndex;
    rowObjectBytes = 0;
    hasStartedElements = false;
  }

  public boolean hasNullArgument() {
    for (int index = 0; index < arguments.length; index++) {
      if (isNull(index)) {
        return true;
      }
    }
    return false;
  }

  public Invocation getCall() {
    return call;
  }

  public int getArgumentCount() {
    return arguments.length;
  }

  public DataType getType(int index) {
    return call.getType(index);
  }

  /** Returns whether every argument from {@code index} on is a scalar. */
  public boolean areScalarsFrom(int index) {
    return allScalarFrom <= index;
  }

  public FlatVector getVector(int index) {
    return arguments[index];
  }

  /** Returns the position of the current row in {@link #getVector}. */
  public int getPosition(int index) {
    return rowIndex & rowMasks[index];
  }

  public boolean isNull(int index) {
    return arguments[index].isNull(getPosition(index));
  }

  public long getLong(int index) {
    return ((Int64Vector) arguments[index]).getLong(getPosition(index));
  }

  public int getInt(int index) {
    return (int) getLong(index);
  }

  /** Returns an optional argument, or {@code defaultValue} if the call omits it. */
  public int getInt(int index, int defaultValue) {
    return index < arguments.length ? getInt(index) : defaultValue;
  }

  public double getDouble(int index) {
    return Double.longBitsToDouble(getLong(index));
  }

  public long getHighWord(int index) {
    return ((Int128Vector) arguments[index]).getHighWords()[getPosition(index)];
  }

  public long getLowWord(int index) {
    return ((Int128Vector) arguments[index]).getLowWords()[getPosition(index)];
  }

  /** Returns the digits of an integer or decimal in a holder that the next call overwrites. */
  public MutableInt128 getUnscaled(int index) {
    number.loadRow(arguments[index], getPosition(index));
    return number;
  }

  /** Returns the holder of {@link #getUnscaled}, set to {@code value}. */
  public MutableInt128 startNumber(long value) {
    number.set(value);
    return number;
  }

  /** Returns a holder other than that of {@link #getUnscaled}. */
  public MutableInt128 getSecondNumber() {
    return secondNumber;
  }

  /**
   * Loads the digits of an integer or decimal and returns its scale, or returns -1 if they are too
   * many.
   */
  public int tryLoadNumber(int index, MutableInt128 unscaled) {
    int position = getPosition(index);
    if (arguments[index] instanceof BytesVector numbers) {
      return Numerics.tryLoadNumber(
          numbers.getData(),
          numbers.getOffset(position),
          numbers.getOffset(position + 1),
          unscaled);
    }
    unscaled.loadRow(arguments[index], position);
    return getType(index).scale();
  }

  /** Returns an integer or a decimal, with its display scale. */
  public BigDecimal getDecimal(int index) {
    if (!(arguments[index] instanceof BytesVector numbers)) {
      return getUnscaled(index).toBigDecimal(getType(index).scale());
    }
    long length = getLength(index);
    if (length > SHORT_NUMBER_BYTES) {
      call.chargeWork(length * length / SHORT_NUMBER_BYTES);
      prepareConversion(index, BYTES_PER_ELEMENT_BYTE);
    }
    return Numerics.decodeRow(numbers, getPosition(index));
  }

  public byte[] getData(int index) {
    return ((BytesVector) arguments[index]).getData();
  }

  public int getStart(int index) {
    return ((BytesVector) arguments[index]).getOffset(getPosition(index));
  }

  public int getEnd(int index) {
    return ((BytesVector) arguments[index]).getOffset(getPosition(index) + 1);
  }

  public int getLength(int index) {
    return ((BytesVector) arguments[index]).getLength(getPosition(index));
  }

  /** Returns the beginning of an argument, for an error message. */
  public String getTextPrefix(int index) {
    int length = Math.min(getLength(index), LARGE_VALUE_BYTES);
    return new String(getData(index), getStart(index), length, StandardCharsets.UTF_8);
  }

  /** Parses {@code data[start, end)} as {@link JsonTree#parseJson} does. */
  public Object parseJson(byte[] data, int start, int end) {
    chargeJsonParsing(data, start, end);
    return JsonTree.parseJson(data, start, end - start);
  }

  /** Charges the work and reserves the memory to parse {@code data[start, end)} into a tree. */
  public void chargeJsonParsing(byte[] data, int start, int end) {
    if (end - start > LARGE_VALUE_BYTES) {
      long nodeCount = JsonTree.countNodes(data, start, end);
      call.chargeWork(STEPS_PER_JSON_NODE * nodeCount);
      reserveObjects(BYTES_PER_JSON_NODE * nodeCount + 6L * (end - start));
    }
    call.chargeWork((end - start) / 2);
  }

  /** Reserves {@code byteCount} bytes for objects that the current row is about to allocate. */
  public void reserveObjects(long byteCount) {
    rowObjectBytes += byteCount;
    call.reserveWorkspace(scalarObjectBytes + preparedObjectBytes + rowObjectBytes);
  }

  /** Like {@link #reserveObjects}, for objects that last until the function prepares again. */
  public void reservePreparedObjects(long byteCount) {
    preparedObjectBytes += byteCount;
    reserveObjects(0);
  }

  public String getText(int index) {
    prepareConversion(index, BYTES_PER_DECODED_BYTE);
    return ((BytesVector) arguments[index]).getText(getPosition(index));
  }

  /** Returns an optional argument, or {@code defaultValue} if the call omits it. */
  public String getText(int index, String defaultValue) {
    return index < arguments.length ? getText(index) : defaultValue;
  }

  public Value getValue(int index) {
    prepareConversion(index, BYTES_PER_DECODED_BYTE);
    return arguments[index].getValue(getPosition(index));
  }

  /** Decodes an array into a buffer that belongs to the argument. NULL has no elements. */
  public FlatVector getElements(int index) {
    FlatVector elements = elementBuffers[index];
    if (elements != null && rowMasks[index] == 0) {
      return elements;
    }
    if (elements == null) {
      elements = getType(index).getElementType().createVector();
      elementBuffers[index] = elements;
    }
    elements.clear();
    if (!isNull(index)) {
      prepareConversion(index, BYTES_PER_ELEMENT_BYTE);
      ArrayCodec.appendElements(getData(index), getStart(index), elements);
    }
    return elements;
  }

  /** Appends the bytes of an argument to {@code target}. */
  public void appendArgument(int index, TextBuffer target) {
    checkResultSize((long) target.getLength() + getLength(index));
    target.appendBytes(getData(index), getStart(index), getLength(index));
  }

  /** Reserves what converting an argument to text needs, besides that text. */
  public void prepareFormatting(int index) {
    prepareConversion(index, BYTES_PER_DECODED_BYTE);
  }

  /** Returns a copy of the bytes in {@code position} of {@code strings}, which may be decoded. */
  public byte[] copyBytes(BytesVector strings, int position) {
    prepareBytes(strings.getLength(position), BYTES_PER_DECODED_BYTE);
    return strings.getValue(position).toBytes();
  }

  /** Appends the text form of a non-NULL argument to {@code target}. */
  public void formatArgument(int index, TextBuffer target) {
    TextFormatter formatter = formatters[index];
    if (formatter == null) {
      formatter = TextFormatter.create(getType(index), call.getFormatSettings());
      formatters[index] = formatter;
    }
    prepareFormatting(index);
    formatter.appendValue(arguments[index], getPosition(index), target);
    checkResultSize(target.getLength());
  }

  /**
   * Returns what {@code compiler} derives from the arguments from {@code firstIndex} to {@code
   * lastIndex}, such as a pattern. Those that the call omits or that are not byte strings are
   * ignored. The result is kept for as long as their values repeat.
   */
  public <T> T getPrepared(
      int firstIndex, int lastIndex, Class<T> type, Function<Row, T> compiler) {
    if (preparedValues[firstIndex] != null && areScalarsFrom(firstIndex)) {
      return type.cast(preparedValues[firstIndex]);
    }
    boolean changed = false;
    for (int index = firstIndex; index <= lastIndex && index < arguments.length; index++) {
      changed |= arguments[index] instanceof BytesVector && updatePreparedKey(index);
    }
    Object prepared = preparedValues[firstIndex];
    if (changed || prepared == null) {
      // The keys are already those of this row, even if the compiler throws.
      preparedValues[firstIndex] = null;
      preparedObjectBytes = 0;
      if (preparedKeys[firstIndex] instanceof byte[] key) {
        // The conversion of a large argument reserves for the rest of it.
        reservePreparedObjects(
            (long) BYTES_PER_PREPARED_BYTE * Math.min(key.length, LARGE_VALUE_BYTES));
      }
      long previousBytes = rowObjectBytes;
      prepared = compiler.apply(this);
      if (areScalarsFrom(firstIndex)) {
        scalarObjectBytes += rowObjectBytes - previousBytes;
        rowObjectBytes = previousBytes;
      }
      preparedValues[firstIndex] = prepared;
    }
    return type.cast(prepared);
  }

  /** Returns the vector to which the {@code return} methods append. */
  public FlatVector getResult() {
    return result;
  }

  /** Returns an empty buffer for the elements of an array result, or for the values of a set. */
  public FlatVector startElements() {
    if (resultElements == null) {
      DataType type = call.getResultType();
      resultElements =
          (type.kind() == TypeKind.ARRAY ? type.getElementType() : type).createVector();
      if (resultElements instanceof BytesVector strings) {
        // Elements can repeat an argument, so the size of the arguments does not bound them.
        strings.setGrowthListener((_, addedBytes) -> {
          scalarObjectBytes += addedBytes;
          reserveObjects(0);
        });
      }
    }
    // Array arguments were reserved when they were decoded, and a set calls this for each value.
    for (int index = 0; index < arguments.length && !hasStartedElements; index++) {
      if (elementBuffers[index] == null) {
        prepareConversion(index, BYTES_PER_ELEMENT_BYTE);
      }
    }
    hasStartedElements = true;
    resultElements.clear();
    return resultElements;
  }

  /** Returns an empty buffer for {@link #returnBuffer}. */
  public TextBuffer startBuffer() {
    buffer.clear();
    return buffer;
  }

  /** Throws 54000 if the result vector has no room for a value of {@code byteCount} bytes. */
  public void checkResultSize(long byteCount) {
    long totalBytes = byteCount + (result instanceof BytesVector bytes ? bytes.getDataLength() : 0);
    if (totalBytes > Invocation.MAX_RESULT_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a function returns byte_count=%d for one batch of rows, above the limit of %d"
              .formatted(totalBytes, Invocation.MAX_RESULT_BYTES));
    }
  }

  public void returnNull() {
    result.appendNull();
  }

  public void returnLong(long value) {
    ((Int64Vector) result).appendLong(value);
  }

  public void returnBoolean(boolean value) {
    returnLong(value ? 1 : 0);
  }

  public void returnDouble(double value) {
    ((Int64Vector) result).appendDouble(value);
  }

  public void returnWords(long high, long low) {
    ((Int128Vector) result).appendWords(high, low);
  }

  /** Returns digits at the scale of the integer or decimal result type, or throws 22003. */
  public void returnUnscaled(MutableInt128 value) {
    NumericErrors.checkRange(value, call.getResultType());
    if (result instanceof Int128Vector) {
      returnWords(value.getHigh(), value.getLow());
    } else {
      returnLong(value.getLow());
    }
  }

  /** Returns {@code value}, rounded if the decimal result type has a scale, or throws 22003. */
  public void returnDecimal(BigDecimal value) {
    if (result instanceof BytesVector numbers) {
      Numerics.appendNumber(Numerics.checkRange(value, Numerics.MAX_DIGIT_COUNT), numbers);
      checkResultSize(0);
    } else {
      result.appendValue(Decimals.fromBigDecimal(value, call.getResultType()));
    }
  }

  public void returnBytes(byte[] data, int start, int end) {
    checkResultSize(end - start);
    ((BytesVector) result).appendBytes(data, start, end - start);
  }

  public void returnBytes(byte[] data) {
    returnBytes(data, 0, data.length);
  }

  public void returnBuffer() {
    returnBytes(buffer.getBytes(), 0, buffer.getLength());
  }

  public void returnText(@Nullable String text) {
    if (text == null) {
      returnNull();
    } else {
      returnBytes(text.getBytes(StandardCharsets.UTF_8));
    }
  }

  public void returnValue(Value value) {
    result.appendValue(value);
  }

  void returnRow(FlatVector source, int position) {
    result.appendRow(source, position);
  }

  public void returnArgument(int index) {
    returnRow(arguments[index], getPosition(index));
  }

  public void returnArray(FlatVector elements) {
    returnArray(elements, 0, elements.getRowCount());
  }

  public void returnArray(FlatVector elements, int startRow, int count) {
    ArrayCodec.appendArray(elements, startRow, count, (BytesVector) result);
    checkResultSize(0);
  }

  /** Returns the array of the results of {@code kernel} for the elements of the only argument. */
  public void returnElementResults(Kernel kernel) {
    FlatVector elements = getElements(0);
    DataType resultType = call.getResultType().getElementType();
    Invocation elementCall =
        new Invocation(
            List.of(getType(0).getElementType()),
            new boolean[1],
            true,
            resultType,
            resultType.createVector(),
            call.getFormatSettings(),
            new ElementBudget());
    // The widest conversion, from a 128-bit value to text, in a buffer that doubles.
    reserveObjects(128L * elements.getRowCount());
    call.chargeWork(16L * elements.getRowCount());
    elementCall.startBatch(elements.getRowCount());
    elementCall.setArgument(0, elements);
    returnArray(elements.getRowCount() == 0 ? elements : kernel.computeRows(elementCall));
  }

  /** The budget of a call on the elements of an array, which counts against the array's row. */
  private final class ElementBudget implements CallBudget {
    @Override
    public FlatVector createBuffer(DataType type) {
      return type.createVector();
    }

    @Override
    public TextBuffer createTextBuffer() {
      return startBuffer();
    }

    @Override
    public void chargeWork(long stepCount) {
      call.chargeWork(stepCount);
    }

    @Override
    public void addCacheBytes(long byteCount) {
      reserveObjects(byteCount);
    }
  }

  private void prepareConversion(int index, long bytesPerByte) {
    if (arguments[index] instanceof BytesVector) {
      prepareBytes(getLength(index), bytesPerByte);
    }
  }

  private void prepareBytes(int byteCount, long bytesPerByte) {
    if (byteCount > LARGE_VALUE_BYTES) {
      call.chargeWork(byteCount);
      reserveObjects(bytesPerByte * byteCount);
    }
  }

  private boolean updatePreparedKey(int index) {
    byte[] key = preparedKeys[index];
    if (key != null
        && (rowMasks[index] == 0
            || Arrays.equals(key, 0, key.length, getData(index), getStart(index), getEnd(index)))) {
      return false;
    }
    prepareConversion(index, 1);
    preparedKeys[index] = Arrays.copyOfRange(getData(index), getStart(index), getEnd(index));
    return true;
  }
}
