package io.sluice.function.json;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.text.JsonScanner;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.JsonbWriter;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;
import io.sluice.function.kernel.SetFunction;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Functions that inspect, expand, compare and modify JSON documents. */
public final class JsonFunctions {
  /** Names the form of a jsonb operator whose left operand is JSON text in any form. */
  public static final String TEXT_PREFIX = "text.";

  /** The keys of an object, as an array. */
  public static final String KEY_ARRAY = "json.keys";

  /** The cast of json or json[] to jsonb, which also accepts U+0000, as a struct may contain it. */
  public static final String SORT_KEY = "json.sort_key";

  /** Scanning an object for each of more keys costs more than parsing it. */
  private static final int MAX_SCANNED_KEY_COUNT = 8;

  private JsonFunctions() {}

  public static void registerFunctions(Registry registry) {
    RecordChecks.registerFunctions(registry);
    for (String type : List.of("json", "jsonb")) {
      registry.addRowFunction(type + "_typeof(" + type + ") text", JsonFunctions::describeType);
      registry.addRowFunction(
          type + "_array_length(" + type + ") int4", JsonFunctions::countElements);
      registry.addSetFunction(
          type + "_array_elements(" + type + ") " + type, row -> generateValues(row, '['));
      registry.addSetFunction(
          type + "_array_elements_text(" + type + ") text", row -> generateValues(row, '['));
      registry.addSetFunction(
          type + "_each.value(" + type + ") " + type, row -> generateValues(row, '{'));
      registry.addSetFunction(
          type + "_each_text.value(" + type + ") text", row -> generateValues(row, '{'));
      registry.addSetFunction(
          "%s_object_keys; %s_each.key; %s_each_text.key(%s) text".replace("%s", type),
          JsonFunctions::generateKeys);
    }
    registry.addRowFunction("json.elements(json) text[]", JsonFunctions::collectElements);
    registry.addRowFunction(
        "@>(jsonb, jsonb) bool",
        row -> row.returnBoolean(JsonContainment.containsArgument(row, 0, 1)));
    registry.addRowFunction(
        "<@(jsonb, jsonb) bool",
        row -> row.returnBoolean(JsonContainment.containsArgument(row, 1, 0)));
    registry.addRowFunction("?; jsonb_exists(jsonb, text) bool", JsonFunctions::testKey);
    registry.addRowFunction(
        TEXT_PREFIX + "@>(text, jsonb) bool",
        row -> row.returnBoolean(JsonContainment.containsArgument(row, 0, 1)));
    registry.addRowFunction(KEY_ARRAY + "(json) text[]", JsonFunctions::collectKeys);
    registry.addRowFunction(
        SORT_KEY + "(any) jsonb",
        (types, _) -> getSortKeyType(types.getFirst()),
        JsonFunctions::computeSortKey);
    registry.addRowFunction(TEXT_PREFIX + "?(text, text) bool", JsonFunctions::testKey);
    registry.addRowFunction(
        "?|; jsonb_exists_any(jsonb, text[]) bool", row -> testKeys(row, false));
    registry.addRowFunction("?&; jsonb_exists_all(jsonb, text[]) bool", row -> testKeys(row, true));
    registry.addRowFunction(
        "||(jsonb, jsonb) jsonb",
        row -> returnTree(row, concatenateTrees(getTree(row, 0), getTree(row, 1))));
    registry.addRowFunction("-(jsonb, text) jsonb", row -> removeKeys(row, Set.of(row.getText(1))));
    registry.addRowFunction("-(jsonb, text[]) jsonb", row -> removeKeys(row, getNames(row)));
    registry.addRowFunction(
        "jsonb_strip_nulls(jsonb) jsonb", row -> returnTree(row, stripNulls(getTree(row, 0))));
  }

  /** Returns the cast of text or json to json, which only validates, or to jsonb. */
  public static Implementation createCast(boolean canonicalizes) {
    return new Implementation.Scalar(
        () -> {
          JsonScanner scanner = new JsonScanner();
          return new RowKernel(row -> convertDocument(row, scanner, canonicalizes));
        },
        true,
        false);
  }

  static void returnTree(Row row, Object tree) {
    JsonTree.appendJsonb(tree, row.startBuffer());
    row.returnBuffer();
  }

  private static void convertDocument(Row row, JsonScanner scanner, boolean canonicalizes) {
    byte[] data = row.getData(0);
    if (canonicalizes && JsonbWriter.canWrite(data, row.getStart(0), row.getEnd(0))) {
      JsonbWriter.appendDocument(data, row.getStart(0), row.getEnd(0), row.startBuffer());
      row.returnBuffer();
      return;
    }
    scanner.validateDocument(data, row.getStart(0), row.getEnd(0));
    if (canonicalizes) {
      returnTree(row, row.parseJson(data, scanner.getValueStart(), scanner.getValueEnd()));
    } else {
      row.returnArgument(0);
    }
  }

  /** Checks {@code argumentType}, because a signature cannot name arrays of any dimension count. */
  private static DataType getSortKeyType(DataType argumentType) {
    if (!argumentType.getScalarType().equals(DataType.JSON)) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s(%s) does not exist".formatted(SORT_KEY, argumentType));
    }
    return argumentType.withScalarType(DataType.JSONB);
  }

  private static void computeSortKey(Row row) {
    if (row.getType(0).element() != null) {
      row.returnElementResults(new RowKernel(JsonFunctions::computeSortKey));
      return;
    }
    byte[] data = row.getData(0);
    int start = row.getStart(0);
    int end = row.getEnd(0);
    if (JsonbWriter.canWrite(data, start, end)) {
      JsonbWriter.appendDocument(data, start, end, row.startBuffer());
      row.returnBuffer();
      return;
    }
    new JsonScanner().validateDocument(data, start, end);
    row.chargeJsonParsing(data, start, end);
    returnTree(row, JsonTree.parseStoredJson(data, start, end - start));
  }

  public static Object getTree(Row row, int index) {
    return row.getPrepared(
        index,
        index,
        Object.class,
        current ->
            current.parseJson(
                current.getData(index), current.getStart(index), current.getEnd(index)));
  }

  private static void describeType(Row row) {
    row.returnText(
        switch (new JsonScanner().openDocument(row.getData(0), row.getStart(0), row.getEnd(0))) {
          case '{' -> "object";
          case '[' -> "array";
          case '"' -> "string";
          case 't', 'f' -> "boolean";
          case 'n' -> "null";
          default -> "number";
        });
  }

  private static JsonScanner openContainer(Row row, char bracket) {
    JsonScanner scanner = new JsonScanner();
    if (scanner.openDocument(row.getData(0), row.getStart(0), row.getEnd(0)) != bracket) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "expected a JSON %s, but found %.40s"
              .formatted(bracket == '[' ? "array" : "object", row.getTextPrefix(0)));
    }
    return scanner;
  }

  private static void countElements(Row row) {
    int count = 0;
    for (JsonScanner scanner = openContainer(row, '['); scanner.advanceItem(); ) {
      count++;
    }
    row.returnLong(count);
  }

  private static SetFunction.Generator generateValues(Row row, char bracket) {
    JsonScanner scanner = openContainer(row, bracket);
    DataType type = row.getCall().getResultType();
    return SetFunction.iterateValues(
        scanner::advanceItem,
        target ->
            JsonExtraction.appendValue(
                row.getData(0),
                scanner.getValueStart(),
                scanner.getValueEnd(),
                type,
                false,
                (BytesVector) target));
  }

  /** Converts a list within a struct to an array of text, json or jsonb. */
  private static void collectElements(Row row) {
    if (row.getData(0)[row.getStart(0)] == 'n') {
      row.returnNull();
      return;
    }
    BytesVector elements = (BytesVector) row.startElements();
    for (JsonScanner scanner = openContainer(row, '['); scanner.advanceItem(); ) {
      boolean isNull = NestedType.isNullPart(row.getData(0), scanner.getValueStart());
      JsonExtraction.appendValue(
          row.getData(0),
          scanner.getValueStart(),
          scanner.getValueEnd(),
          isNull ? DataType.TEXT : row.getCall().getResultType().getElementType(),
          true,
          elements);
    }
    row.returnArray(elements);
  }

  private static SetFunction.Generator generateKeys(Row row) {
    JsonScanner scanner = openContainer(row, '{');
    return SetFunction.iterateValues(
        scanner::advanceItem, target -> ((BytesVector) target).appendText(scanner.getKey()));
  }

  private static void testKey(Row row) {
    JsonScanner scanner = new JsonScanner();
    row.returnBoolean(
        scanner.openDocument(row.getData(0), row.getStart(0), row.getEnd(0)) == '{'
            ? scanner.findMember(
                row.getData(0), row.getStart(0), row.getEnd(0), row.getValue(1).toBytes())
            : getElements(getTree(row, 0)).contains(row.getText(1)));
  }

  private static void testKeys(Row row, boolean needsAll) {
    BytesVector names = (BytesVector) row.getElements(1);
    byte[] data = row.getData(0);
    if (names.getRowCount() > MAX_SCANNED_KEY_COUNT || data[row.getStart(0)] != '{') {
      Set<?> keys = getKeys(getTree(row, 0));
      row.returnBoolean(
          needsAll
              ? keys.containsAll(getNames(row))
              : getNames(row).stream().anyMatch(keys::contains));
      return;
    }
    JsonScanner scanner = new JsonScanner();
    boolean result = needsAll;
    for (int index = 0; index < names.getRowCount() && result == needsAll; index++) {
      if (!names.isNull(index)) {
        result =
            scanner.findMember(data, row.getStart(0), row.getEnd(0), row.copyBytes(names, index));
      }
    }
    row.returnBoolean(result);
  }

  /** Returns the keys of an object, the elements of an array, or a scalar itself. */
  private static Set<?> getKeys(Object tree) {
    return tree instanceof Map<?, ?> members ? members.keySet() : new HashSet<>(getElements(tree));
  }

  private static List<?> getElements(Object tree) {
    return tree instanceof List<?> elements ? elements : List.of(tree);
  }

  private static Set<String> getNames(Row row) {
    BytesVector names = (BytesVector) row.getElements(1);
    return IntStream.range(0, names.getRowCount())
        .filter(index -> !names.isNull(index))
        .mapToObj(names::getText)
        .collect(Collectors.toSet());
  }

  private static Object concatenateTrees(Object left, Object right) {
    if (left instanceof Map<?, ?> leftMembers && right instanceof Map<?, ?> rightMembers) {
      Map<String, Object> merged = copyMembers(leftMembers);
      merged.putAll(copyMembers(rightMembers));
      return merged;
    }
    return Stream.concat(getElements(left).stream(), getElements(right).stream()).toList();
  }

  private static void removeKeys(Row row, Set<String> keys) {
    Object tree = getTree(row, 0);
    if (tree instanceof Map<?, ?> members) {
      Map<String, Object> remaining = copyMembers(members);
      remaining.keySet().removeAll(keys);
      returnTree(row, remaining);
    } else if (tree instanceof List<?> elements) {
      returnTree(
          row,
          elements.stream()
              .filter(element -> !(element instanceof String key && keys.contains(key)))
              .toList());
    } else {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot delete from scalar " + row.getText(0));
    }
  }

  private static Object stripNulls(Object tree) {
    if (tree instanceof Map<?, ?> members) {
      Map<String, Object> remaining = copyMembers(members);
      remaining.values().removeIf(JsonTree.NULL::equals);
      remaining.replaceAll((_, value) -> stripNulls(value));
      return remaining;
    }
    return tree instanceof List<?> elements
        ? elements.stream().map(JsonFunctions::stripNulls).toList()
        : tree;
  }

  static Map<String, Object> copyMembers(Map<?, ?> members) {
    Map<String, Object> copy = JsonTree.createObject();
    members.forEach((key, value) -> copy.put((String) key, value));
    return copy;
  }

  private static void collectKeys(Row row) {
    BytesVector keys = (BytesVector) row.startElements();
    JsonScanner scanner = new JsonScanner();
    if (scanner.openDocument(row.getData(0), row.getStart(0), row.getEnd(0)) == '{') {
      while (scanner.advanceItem()) {
        keys.appendText(scanner.getStoredKey());
      }
    }
    row.returnArray(keys);
  }
}
