package io.sluice.function.array;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.columnar.text.Utf8;
import io.sluice.function.comparison.ValueSet;
import io.sluice.function.kernel.ByteSearcher;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.SetFunction;
import io.sluice.function.string.StringFunctions;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Functions on arrays. Arrays start at index 1, and have one dimension whose elements may be
 * arrays.
 */
public final class ArrayFunctions {
  private ArrayFunctions() {}

  public static void registerFunctions(Registry registry) {
    for (String parameters : List.of("()", "(T...)")) {
      registry.addNonStrictFunction("array" + parameters + " T[]", ArrayFunctions::constructArray);
    }
    registry.addRowFunction("array.flatten(T[]) T", ArrayFunctions::flattenArray);
    registry.addNonStrictFunction("||; array_cat(T[], T[]) T[]", ArrayFunctions::concatenateArrays);
    registry.addNonStrictFunction(
        "||; array_append(T[], T) T[]", row -> concatenateArguments(row, index -> index == 0));
    registry.addNonStrictFunction(
        "||; array_prepend(T, T[]) T[]", row -> concatenateArguments(row, index -> index == 1));
    for (String index : List.of("int4", "int8")) {
      registry.addRowFunction("subscript(T[], " + index + ") T", ArrayFunctions::getElement);
      registry.addRowFunction(
          "slice(T[], " + index + ", " + index + ") T[]", ArrayFunctions::sliceArray);
    }
    registry.addRowFunction("cardinality(T[]) int4", row -> row.returnLong(countElements(row)));
    registry.addRowFunction(
        "array_length; array_upper(T[], int4) int4", row -> returnBound(row, true));
    registry.addRowFunction("array_lower(T[], int4) int4", row -> returnBound(row, false));
    registry.addRowFunction(
        "array_ndims(T[]) int4",
        row -> {
          int count = listDimensions(row, 0).size();
          row.returnValue(count == 0 ? Values.NULL : Value.fromLong(count));
        });
    registry.addRowFunction(
        "array_dims(T[]) text",
        row ->
            row.returnText(
                countElements(row) == 0
                    ? null
                    : listDimensions(row, 0).stream()
                        .map(length -> "[1:" + length + "]")
                        .collect(Collectors.joining())));
    registry.addRowFunction("trim_array(T[], int4) T[]", ArrayFunctions::trimArray);
    registry.addRowFunction(
        "array_reverse(T[]) T[]", row -> reorderElements(row, Comparator.reverseOrder()));
    registry.addRowFunction("array_sort(T[], bool?, bool?) T[]", ArrayFunctions::sortElements);
    registry.addNonStrictFunction("array_fill(T, int4[]) T[]", ArrayFunctions::fillArray);
    registry.addRowFunction("width_bucket(T, T[]) int4", ArrayFunctions::findBucket);
    registry.addNonStrictFunction(
        "array_position(T[], T, int4?) int4", ArrayFunctions::findPosition);
    registry.addNonStrictFunction("array_positions(T[], T) int4[]", ArrayFunctions::findPositions);
    registry.addNonStrictFunction("array_remove(T[], T) T[]", ArrayFunctions::replaceElements);
    registry.addNonStrictFunction("array_replace(T[], T, T) T[]", ArrayFunctions::replaceElements);
    registry.addRowFunction(
        "@>(T[], T[]) bool", row -> row.returnBoolean(!hasElement(row, 1, 0, false)));
    registry.addRowFunction(
        "<@(T[], T[]) bool", row -> row.returnBoolean(!hasElement(row, 0, 1, false)));
    registry.addRowFunction(
        "&&(T[], T[]) bool", row -> row.returnBoolean(hasElement(row, 0, 1, true)));
    registry.addNonStrictFunction(
        "array_to_string(T[], text, text?) text", ArrayFunctions::joinElements);
    registry.addNonStrictFunction(
        "string_to_array(text, text, text?) text[]", ArrayFunctions::splitText);
    registry.addOverload(
        "string_to_table(text, text, text?) text",
        null,
        new Implementation.SetReturning(
            row -> SetFunction.copyRows(row.isNull(0) ? row.startElements() : listFields(row)),
            false));
    registry.addSetFunction("unnest(T[]) T", new Unnest());
    registry.addSetFunction(
        "generate_subscripts(T[], int4) int4",
        row -> SeriesFunctions.createProgression(1, getDimensionLength(row), 1));
  }

  private static final class Unnest implements SetFunction {
    @Override
    public Generator createGenerator(Row row) {
      return SetFunction.copyRows(row.getElements(0));
    }

    @Override
    public boolean tryAppendAll(Row row, FlatVector target, int limit) {
      boolean fits = countElements(row) < limit;
      if (fits) {
        ArrayCodec.appendElements(row.getData(0), row.getStart(0), target);
      }
      return fits;
    }
  }

  /**
   * Returns one array of all arguments, with the elements of those that {@code expands} selects.
   */
  private static void joinArguments(Row row, IntPredicate expands) {
    FlatVector joined = row.startElements();
    // In PostgreSQL an array without elements has no dimension, so it adds none.
    boolean dropsSubarrays =
        row.getCall().getResultType().getElementType().kind() == TypeKind.ARRAY
            && IntStream.range(0, row.getArgumentCount())
                .allMatch(
                    index -> expands.test(index) || row.getElements(index).getRowCount() == 0);
    for (int index = 0; index < row.getArgumentCount(); index++) {
      if (expands.test(index)) {
        FlatVector elements = row.getElements(index);
        joined.appendRange(elements, 0, elements.getRowCount());
      } else if (!dropsSubarrays) {
        joined.appendRow(row.getVector(index), row.getPosition(index));
      }
    }
    row.returnArray(joined);
  }

  private static void constructArray(Row row) {
    if (row.getCall().getResultType().getElementType().kind() == TypeKind.ARRAY) {
      for (int index = 1; index < row.getArgumentCount(); index++) {
        checkDimensions(
            "multidimensional arrays must have array expressions with matching dimensions",
            listDimensions(row, 0),
            listDimensions(row, index));
      }
    }
    joinArguments(row, _ -> false);
  }

  private static List<Integer> listDimensions(Row row, int index) {
    return ArrayCodec.listDimensions(
        row.getType(index), row.getVector(index), row.getPosition(index));
  }

  /**
   * Concatenates like {@link #joinArguments}, if the subarrays of both arguments have the same
   * dimensions. An array without elements adds nothing.
   */
  private static void concatenateArguments(Row row, IntPredicate expands) {
    if (row.getCall().getResultType().getElementType().kind() == TypeKind.ARRAY) {
      List<Integer> left = listDimensions(row, 0);
      List<Integer> right = listDimensions(row, 1);
      if (!left.isEmpty() && !right.isEmpty()) {
        checkDimensions(
            "cannot concatenate arrays whose subarrays have different dimensions",
            left.subList(expands.test(0) ? 1 : 0, left.size()),
            right.subList(expands.test(1) ? 1 : 0, right.size()));
      }
    }
    joinArguments(row, expands);
  }

  private static void checkDimensions(String message, List<Integer> left, List<Integer> right) {
    if (!left.equals(right)) {
      throw new QueryException(
          SqlState.ARRAY_SUBSCRIPT_ERROR, "%s: %s and %s".formatted(message, left, right));
    }
  }

  private static void flattenArray(Row row) {
    if (row.getType(0).getElementType().kind() != TypeKind.ARRAY) {
      throw new IllegalArgumentException("cannot flatten type " + row.getType(0));
    }
    BytesVector subarrays = (BytesVector) row.getElements(0);
    FlatVector elements = row.startElements();
    for (int index = 0; index < subarrays.getRowCount(); index++) {
      if (!subarrays.isNull(index)) {
        ArrayCodec.appendElements(subarrays, index, elements);
      }
    }
    row.returnArray(elements);
  }

  private static void concatenateArrays(Row row) {
    if (row.isNull(0) && row.isNull(1)) {
      row.returnNull();
    } else {
      concatenateArguments(row, _ -> true);
    }
  }

  private static int countElements(Row row) {
    return ArrayCodec.getElementCount((BytesVector) row.getVector(0), row.getPosition(0));
  }

  /** Returns the length of the dimension that argument 1 numbers, or 0 if there is none. */
  private static int getDimensionLength(Row row) {
    int dimension = row.getInt(1);
    return dimension == 1
        ? countElements(row)
        : dimension < 1
            ? 0
            : listDimensions(row, 0).stream().skip(dimension - 1L).findFirst().orElse(0);
  }

  private static void returnBound(Row row, boolean upper) {
    int length = getDimensionLength(row);
    if (length == 0) {
      row.returnNull();
    } else {
      row.returnLong(upper ? length : 1);
    }
  }

  private static void trimArray(Row row) {
    if (row.getInt(1) < 0 || row.getInt(1) > countElements(row)) {
      throw new QueryException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "cannot trim count=%d of %d elements".formatted(row.getInt(1), countElements(row)));
    }
    row.returnArray(row.getElements(0), 0, countElements(row) - row.getInt(1));
  }

  /** The optional arguments select descending order and NULLS FIRST. */
  private static void sortElements(Row row) {
    FlatVector elements = row.getElements(0);
    DataType type = row.getType(0).getElementType();
    int descending = row.getInt(1, 0);
    boolean nullsFirst = row.getInt(2, descending) != 0;
    row.getCall().chargeWork(64L * elements.getRowCount());
    reorderElements(
        row,
        Comparator.<Integer, Boolean>comparing(index -> elements.isNull(index) != nullsFirst)
            .thenComparing((left, right) ->
                (descending != 0 ? -1 : 1)
                    * ValueOrder.compareRows(type, elements, left, elements, right)));
  }

  private static void reorderElements(Row row, Comparator<Integer> indexOrder) {
    FlatVector elements = row.getElements(0);
    FlatVector reordered = row.startElements();
    IntStream.range(0, elements.getRowCount())
        .boxed()
        .sorted(indexOrder)
        .forEach(index -> reordered.appendRow(elements, index));
    row.returnArray(reordered);
  }

  private static void fillArray(Row row) {
    Int64Vector lengths = (Int64Vector) row.getElements(1);
    if (lengths.getRowCount() != 1 || lengths.isNull(0) || lengths.getLong(0) < 0) {
      throw QueryException.createUnsupported(
          "array_fill with anything but one non-negative length");
    }
    FlatVector elements = row.startElements();
    row.checkResultSize(
        lengths.getLong(0)
            * (2L * Long.BYTES + (elements instanceof BytesVector ? row.getLength(0) : 0)));
    // An element has at most two words and a NULL flag. Strings are reserved as they grow.
    row.reserveObjects(lengths.getLong(0) * (2L * Long.BYTES + 1));
    elements.ensureCapacity((int) lengths.getLong(0));
    for (long index = 0; index < lengths.getLong(0); index++) {
      elements.appendRow(row.getVector(0), row.getPosition(0));
    }
    row.returnArray(elements);
  }

  /** Counts the sorted thresholds that are at most the operand. */
  private static void findBucket(Row row) {
    FlatVector thresholds = row.getElements(1);
    if (thresholds.mayHaveNulls()
        && IntStream.range(0, thresholds.getRowCount()).anyMatch(thresholds::isNull)) {
      throw new QueryException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs");
    }
    int low = 0;
    for (int high = thresholds.getRowCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (ValueOrder.compareRows(
              row.getType(0), row.getVector(0), row.getPosition(0), thresholds, middle)
          < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    row.returnLong(low);
  }

  private static void getElement(Row row) {
    if (row.getLong(1) < 1 || row.getLong(1) > countElements(row)) {
      row.returnNull();
    } else {
      ArrayCodec.appendElement(row.getData(0), row.getStart(0), row.getInt(1) - 1, row.getResult());
    }
  }

  private static void sliceArray(Row row) {
    FlatVector elements = row.getElements(0);
    int start = Math.clamp(row.getLong(1), 1, elements.getRowCount() + 1) - 1;
    row.returnArray(
        elements, start, Math.clamp(row.getLong(2), start, elements.getRowCount()) - start);
  }

  /** Returns whether an element is not distinct from argument 1. */
  private static boolean isSought(Row row, FlatVector elements, int index) {
    return ValueOrder.compareRows(
            row.getType(1), elements, index, row.getVector(1), row.getPosition(1))
        == 0;
  }

  private static void findPosition(Row row) {
    FlatVector elements = row.getElements(0);
    if (row.getArgumentCount() > 2 && row.isNull(2) && elements.getRowCount() > 0) {
      throw new QueryException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
    }
    for (int index = Math.max(row.getInt(2, 1), 1) - 1; index < elements.getRowCount(); index++) {
      if (isSought(row, elements, index)) {
        row.returnLong(index + 1L);
        return;
      }
    }
    row.returnNull();
  }

  private static void findPositions(Row row) {
    FlatVector elements = row.getElements(0);
    Int64Vector positions = (Int64Vector) row.startElements();
    for (int index = 0; index < elements.getRowCount(); index++) {
      if (isSought(row, elements, index)) {
        positions.appendLong(index + 1L);
      }
    }
    returnArrayOrNull(row, positions);
  }

  /** Replaces the elements that equal argument 1 with argument 2, or removes them without one. */
  private static void replaceElements(Row row) {
    FlatVector elements = row.getElements(0);
    FlatVector replaced = row.startElements();
    for (int index = 0; index < elements.getRowCount(); index++) {
      if (!isSought(row, elements, index)) {
        replaced.appendRow(elements, index);
      } else if (row.getArgumentCount() > 2) {
        if (row.getType(2).kind() == TypeKind.ARRAY) {
          checkDimensions(
              "array_replace cannot change the dimensions of a subarray",
              listDimensions(row, 1),
              listDimensions(row, 2));
        }
        replaced.appendRow(row.getVector(2), row.getPosition(2));
      }
    }
    returnArrayOrNull(row, replaced);
  }

  private static void returnArrayOrNull(Row row, FlatVector elements) {
    if (row.isNull(0)) {
      row.returnNull();
    } else {
      row.returnArray(elements);
    }
  }

  /** Returns whether some element of one argument has the given membership in another. */
  private static boolean hasElement(Row row, int elementsIndex, int setIndex, boolean member) {
    ValueSet set = ValueSet.getArraySet(row, setIndex);
    FlatVector elements = row.getElements(elementsIndex);
    for (int index = 0; index < elements.getRowCount(); index++) {
      if (set.containsRow(elements, index) == member) {
        return true;
      }
    }
    return false;
  }

  private static void joinElements(Row row) {
    if (row.isNull(0) || row.isNull(1)) {
      row.returnNull();
      return;
    }
    FlatVector elements = row.getElements(0);
    TextFormatter formatter =
        TextFormatter.create(row.getType(0).getElementType(), row.getCall().getFormatSettings());
    TextBuffer buffer = row.startBuffer();
    boolean separates = false;
    for (int index = 0; index < elements.getRowCount(); index++) {
      if (elements.isNull(index) && (row.getArgumentCount() < 3 || row.isNull(2))) {
        continue;
      }
      if (separates) {
        row.appendArgument(1, buffer);
      }
      if (elements.isNull(index)) {
        row.appendArgument(2, buffer);
      } else {
        formatter.appendValue(elements, index, buffer);
      }
      separates = true;
    }
    row.returnBuffer();
  }

  private static void splitText(Row row) {
    if (row.isNull(0)) {
      row.returnNull();
    } else {
      row.returnArray(listFields(row));
    }
  }

  /**
   * Splits at argument 1, or into characters if it is NULL. Fields equal to argument 2 are NULL.
   */
  private static FlatVector listFields(Row row) {
    BytesVector fields = (BytesVector) row.startElements();
    ByteSearcher delimiter = row.isNull(1) ? null : ByteSearcher.getSearcher(row, 1);
    int start = row.getStart(0);
    for (int end = start; end < row.getEnd(0); ) {
      end =
          delimiter == null
              ? Utf8.skipCharacters(row.getData(0), start, row.getEnd(0), 1)
              : StringFunctions.findFieldEnd(row, delimiter, start);
      fields.appendBytes(row.getData(0), start, end - start);
      int last = fields.getRowCount() - 1;
      if (row.getArgumentCount() > 2
          && ValueOrder.compareRows(
                  DataType.TEXT, fields, last, row.getVector(2), row.getPosition(2))
              == 0) {
        fields.setNull(last);
      }
      start = end + (delimiter == null ? 0 : delimiter.getLength());
    }
    return fields;
  }
}
