package io.sluice.function.json;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.JsonScanner;
import io.sluice.columnar.text.JsonTree;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowFunction;
import io.sluice.function.kernel.RowKernel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The operators that select a part of a JSON document. They scan its text, so they also accept type
 * text, and a part of a jsonb value is already canonical.
 */
public final class JsonExtraction implements Kernel, RowFunction {
  /** Selects the part that {@code #>} would select after a cast of the document to jsonb. */
  public static final String JSONB_PATH_IN_TEXT = JsonFunctions.TEXT_PREFIX + "#>";

  /** Selects a string of a struct or a map. Unlike {@code ->>}, it accepts U+0000. */
  public static final String STORED_TEXT = "json.stored_text";

  /**
   * Selects a part of a struct or a map that has type JSON or VARIANT. Unlike {@code ->}, it tells
   * NULL from JSON's null. The call has the stored type of the part.
   */
  public static final String STORED_DOCUMENT = "json.stored_document";

  /** How the arguments after the document identify the part. */
  private enum PathKind {
    KEY,
    STORED_KEY,
    DOCUMENT_KEY,
    INDEX,
    ARRAY,
    ARGUMENTS
  }

  private static final Pattern ARRAY_INDEX = Pattern.compile("\\s*[+-]?0*\\d{1,9}");

  /** A longer path is followed row by row, which bounds the memory of its templates. */
  private static final int MAX_KEY_COUNT = 8;

  private final PathKind pathKind;

  /**
   * Whether a path continues in every member with a repeated key, as in json, and selects its last
   * complete match. In jsonb, only the last such member exists.
   */
  private final boolean keepsRepeatedKeys;

  private final JsonScanner scanner = new JsonScanner();

  private @Nullable Kernel kernel;

  /** The selected part; {@code start} is -1 if there is none. */
  private int start;

  private int end;

  private JsonExtraction(PathKind pathKind, boolean keepsRepeatedKeys) {
    this.keepsRepeatedKeys = keepsRepeatedKeys;
    this.pathKind = pathKind;
  }

  public static void registerFunctions(Registry registry) {
    for (String source : List.of("jsonb", "json", "text")) {
      String part = source.equals("text") ? "json" : source;
      addFunction(registry, "->(%s, text) %s".formatted(source, part), PathKind.KEY);
      addFunction(registry, "->(%s, int4) %s".formatted(source, part), PathKind.INDEX);
      addFunction(registry, "#>(%s, text[]) %s".formatted(source, part), PathKind.ARRAY);
      addFunction(registry, "->>(%s, text) text".formatted(source), PathKind.KEY);
      addFunction(registry, "->>(%s, int4) text".formatted(source), PathKind.INDEX);
      addFunction(registry, "#>>(%s, text[]) text".formatted(source), PathKind.ARRAY);
      addFunction(
          registry,
          "%s_extract_path(%s, text...) %s".formatted(part, source, part),
          PathKind.ARGUMENTS);
      addFunction(
          registry,
          "%s_extract_path_text(%s, text...) text".formatted(part, source),
          PathKind.ARGUMENTS);
    }
    addFunction(registry, STORED_TEXT + "(json, text) text", PathKind.STORED_KEY);
    addFunction(registry, STORED_DOCUMENT + "(json, text) json", PathKind.DOCUMENT_KEY);
    addFunction(registry, "subscript(jsonb, text) jsonb", PathKind.ARGUMENTS);
    registry.addKernel(
        JSONB_PATH_IN_TEXT + "(text, text[]) json",
        () -> new JsonExtraction(PathKind.ARRAY, false));
  }

  private static void addFunction(Registry registry, String signature, PathKind pathKind) {
    boolean keepsRepeatedKeys = !signature.contains("(jsonb,");
    registry.addKernel(signature, () -> new JsonExtraction(pathKind, keepsRepeatedKeys));
  }

  /**
   * Appends a JSON value as it is or, for type text, with a string unquoted and null as NULL.
   *
   * @param isStored whether the value is part of a struct or a map, and so may contain U+0000
   */
  static void appendValue(
      byte[] data, int start, int end, DataType type, boolean isStored, BytesVector target) {
    if (type.kind() != TypeKind.TEXT || (data[start] != '"' && data[start] != 'n')) {
      target.appendBytes(data, start, end - start);
    } else if (data[start] == 'n') {
      target.appendNull();
    } else if (JsonScanner.hasEscape(data, start, end)) {
      // The decoded string is garbage at once, but needs memory like the result does.
      target.reserveData(end - start);
      target.appendText(
          isStored
              ? JsonTree.parseStoredString(data, start, end - start)
              : (String) JsonTree.parseJson(data, start, end - start));
    } else {
      target.appendBytes(data, start + 1, end - start - 2);
    }
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    if (kernel == null) {
      List<byte[]> keys = listScalarKeys(call.getRow());
      kernel =
          keys.isEmpty() || keys.size() > (keepsRepeatedKeys ? 1 : MAX_KEY_COUNT)
              ? new RowKernel(this)
              : new JsonMemberKernel(keys, pathKind == PathKind.STORED_KEY);
    }
    return kernel.computeRows(call);
  }

  @Override
  public void computeRow(Row row) {
    byte[] data = row.getData(0);
    boolean returnsJson = row.getCall().getResultType().kind() == TypeKind.JSON;
    start = row.getStart(0);
    end = row.getEnd(0);
    switch (pathKind) {
      case KEY, STORED_KEY, DOCUMENT_KEY -> selectMember(data, row.getValue(1).toBytes());
      case INDEX -> {
        // A jsonb scalar counts as an array of itself.
        boolean selectsScalar =
            row.getType(0).kind() == TypeKind.JSONB
                && data[start] != '{'
                && data[start] != '['
                && (row.getLong(1) == 0 || row.getLong(1) == -1);
        if (!selectsScalar) {
          selectElement(data, row.getLong(1));
        }
      }
      case ARRAY -> {
        BytesVector path = (BytesVector) row.getElements(1);
        followPath(data, returnsJson, path.getRowCount(), index -> copyStep(row, path, index));
      }
      case ARGUMENTS ->
          followPath(
              data,
              returnsJson,
              row.getArgumentCount() - 1,
              index ->
                  copyStep(
                      row, (BytesVector) row.getVector(index + 1), row.getPosition(index + 1)));
    }
    if (start < 0 || (pathKind == PathKind.DOCUMENT_KEY && NestedType.isNullPart(data, start))) {
      row.returnNull();
    } else {
      appendValue(
          data,
          start,
          end,
          row.getCall().getResultType(),
          pathKind == PathKind.STORED_KEY,
          (BytesVector) row.getResult());
    }
  }

  /** Returns the path if it is the same in all rows and cannot index an array, or else nothing. */
  private List<byte[]> listScalarKeys(Row row) {
    if (pathKind == PathKind.INDEX || pathKind == PathKind.DOCUMENT_KEY || !row.areScalarsFrom(1)) {
      return List.of();
    }
    List<Value> steps =
        pathKind == PathKind.ARRAY
            ? ArrayCodec.decodeArray(DataType.TEXT, row.getValue(1))
            : IntStream.range(1, row.getArgumentCount()).mapToObj(row::getValue).toList();
    return pathKind == PathKind.KEY
            || pathKind == PathKind.STORED_KEY
            || steps.stream()
                .noneMatch(step -> step.isNull() || ARRAY_INDEX.matcher(step.toText()).matches())
        ? steps.stream().map(Value::toBytes).toList()
        : List.of();
  }

  private static byte @Nullable [] copyStep(Row row, BytesVector steps, int position) {
    return steps.isNull(position) ? null : row.copyBytes(steps, position);
  }

  private void followPath(
      byte[] data, boolean returnsJson, int stepCount, IntFunction<byte @Nullable []> steps) {
    if (stepCount == 0) {
      int documentStart = start;
      scanner.validateDocument(data, start, end);
      selectCurrentValue();
      // PostgreSQL returns a scalar that it does not decode with the white space before it.
      if (keepsRepeatedKeys && (returnsJson ? "{[" : "{[\"n").indexOf(data[start]) < 0) {
        start = documentStart;
      }
    }
    followSteps(data, 0, stepCount, steps);
  }

  /** Narrows the selected part by the steps from {@code stepIndex} on. */
  private void followSteps(
      byte[] data, int stepIndex, int stepCount, IntFunction<byte @Nullable []> steps) {
    if (stepIndex == stepCount || start < 0) {
      return;
    }
    JsonScanner members = new JsonScanner();
    int container = members.openDocument(data, start, end);
    byte[] key = steps.apply(stepIndex);
    if (key == null) {
      start = -1;
      return;
    }
    if (container != '{' || !keepsRepeatedKeys) {
      String index = container == '[' ? new String(key, StandardCharsets.UTF_8) : "";
      if (ARRAY_INDEX.matcher(index).matches()) {
        selectElement(data, Integer.parseInt(index.strip()));
      } else {
        selectMember(data, key);
      }
      followSteps(data, stepIndex + 1, stepCount, steps);
      return;
    }
    int matchStart = -1;
    int matchEnd = -1;
    while (members.advanceItem()) {
      if (members.hasKey(key)) {
        start = members.getValueStart();
        end = members.getValueEnd();
        followSteps(data, stepIndex + 1, stepCount, steps);
        if (start >= 0) {
          matchStart = start;
          matchEnd = end;
        }
      }
    }
    start = matchStart;
    end = matchEnd;
  }

  private void selectMember(byte[] data, byte[] key) {
    if (scanner.findMember(data, start, end, key)) {
      selectCurrentValue();
    } else {
      start = -1;
    }
  }

  /** A negative {@code index} counts from the end. */
  private void selectElement(byte[] data, long index) {
    int documentStart = start;
    int documentEnd = end;
    int container = scanner.openDocument(data, start, end);
    start = -1;
    int count = 0;
    for (; (container == '{' || container == '[') && scanner.advanceItem(); count++) {
      if (container == '[' && count == index) {
        selectCurrentValue();
      }
    }
    if (index < 0 && index + count >= 0) {
      start = documentStart;
      end = documentEnd;
      selectElement(data, index + count);
    }
  }

  private void selectCurrentValue() {
    start = scanner.getValueStart();
    end = scanner.getValueEnd();
  }
}
