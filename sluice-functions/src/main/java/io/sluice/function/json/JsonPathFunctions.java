package io.sluice.function.json;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.text.JsonScanner;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.function.jsonpath.JsonPath;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.SetFunction;
import io.sluice.function.string.RegexFunctions;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The functions whose arguments are a document, a path, and optionally its variables and the flag
 * {@code silent}.
 */
public final class JsonPathFunctions {
  private record RowBudget(Row row) implements JsonPath.Budget {
    @Override
    public void chargeWork(long stepCount) {
      row.getCall().chargeWork(stepCount);
    }

    @Override
    public void reserveBytes(long byteCount) {
      row.reserveObjects(byteCount);
    }
  }

  /** Keeps the first item, and counts up to {@code maxCount}. */
  private static final class FirstItem implements Predicate<Object> {
    private final int maxCount;
    private int count;
    private @Nullable Object item;

    FirstItem(int maxCount) {
      this.maxCount = maxCount;
    }

    @Override
    public boolean test(Object next) {
      item = count == 0 ? next : item;
      return ++count == maxCount;
    }
  }

  private JsonPathFunctions() {}

  public static void registerFunctions(Registry registry) {
    String parameters = "(jsonb, text, jsonb?, bool?) ";
    registry.addRowFunction("@?(jsonb, text) bool", row -> testExistence(row, true));
    registry.addRowFunction("@@(jsonb, text) bool", row -> testCondition(row, true));
    registry.addRowFunction(
        "jsonb_path_exists" + parameters + "bool", row -> testExistence(row, isSilent(row)));
    registry.addRowFunction(
        "jsonb_path_match" + parameters + "bool", row -> testCondition(row, isSilent(row)));
    registry.addRowFunction(
        "jsonb_path_query_first" + parameters + "jsonb", JsonPathFunctions::findFirst);
    registry.addRowFunction(
        "jsonb_path_query_array" + parameters + "jsonb",
        row -> {
          formatArray(row);
          row.returnBuffer();
        });
    registry.addSetFunction(
        "jsonb_path_query" + parameters + "jsonb", JsonPathFunctions::generateItems);
    for (String document : List.of("jsonb", "json", "text")) {
      registry.addRowFunction(
          "json_exists(" + document + ", text) bool",
          row -> row.returnBoolean(Boolean.TRUE.equals(hasItem(row, true))));
      registry.addRowFunction(
          "json_query(" + document + ", text) jsonb", row -> returnItem(row, findOnlyItem(row)));
      registry.addRowFunction(
          "json_value(" + document + ", text) text", JsonPathFunctions::findScalar);
    }
  }

  private static boolean isSilent(Row row) {
    return row.getInt(3, 0) != 0;
  }

  private static boolean selectItems(Row row, boolean silent, Predicate<Object> sink) {
    return getPath(row)
        .selectItems(
            JsonFunctions.getTree(row, 0), getVariables(row), silent, new RowBudget(row), sink);
  }

  private static Map<?, ?> getVariables(Row row) {
    if (!((row.getArgumentCount() > 2 ? JsonFunctions.getTree(row, 2) : Map.of())
        instanceof Map<?, ?> variables)) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "\"vars\" argument is not an object");
    }
    return variables;
  }

  private static JsonPath getPath(Row row) {
    return row.getPrepared(
        1,
        1,
        JsonPath.class,
        current ->
            new JsonPath(
                current.getText(1),
                (pattern, flags) -> RegexFunctions.compileRegex(current, pattern, flags)));
  }

  private static void testExistence(Row row, boolean silent) {
    returnCondition(row, hasItem(row, silent));
  }

  private static @Nullable Boolean hasItem(Row row, boolean silent) {
    return getPath(row)
        .hasItem(JsonFunctions.getTree(row, 0), getVariables(row), silent, new RowBudget(row));
  }

  private static void testCondition(Row row, boolean silent) {
    FirstItem first = new FirstItem(Integer.MAX_VALUE);
    selectItems(row, silent, first);
    if (!silent
        && (first.count != 1 || !(first.item instanceof Boolean || first.item == JsonTree.NULL))) {
      throw new QueryException(
          SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED,
          "jsonpath: the result is not a single boolean: item_count=" + first.count);
    }
    returnCondition(row, first.count == 1 ? first.item : null);
  }

  private static void findFirst(Row row) {
    FirstItem first = new FirstItem(Integer.MAX_VALUE);
    selectItems(row, isSilent(row), first);
    returnItem(row, first.item);
  }

  private static @Nullable Object findOnlyItem(Row row) {
    FirstItem first = new FirstItem(2);
    return selectItems(row, true, first) && first.count == 1 ? first.item : null;
  }

  private static void findScalar(Row row) {
    row.returnText(
        switch (findOnlyItem(row)) {
          case String text -> text;
          case BigDecimal number -> number.toPlainString();
          case Boolean value -> value ? "t" : "f";
          case null, default -> null;
        });
  }

  private static TextBuffer formatArray(Row row) {
    TextBuffer array = row.startBuffer();
    array.appendByte('[');
    selectItems(
        row,
        isSilent(row),
        item -> {
          array.appendText(array.getLength() > 1 ? ", " : "");
          JsonTree.appendJsonb(item, array);
          row.checkResultSize(array.getLength());
          return false;
        });
    array.appendByte(']');
    return array;
  }

  private static SetFunction.Generator generateItems(Row row) {
    TextBuffer array = formatArray(row);
    JsonScanner scanner = new JsonScanner();
    scanner.openDocument(array.getBytes(), 0, array.getLength());
    return SetFunction.iterateValues(
        scanner::advanceItem,
        target ->
            ((BytesVector) target)
                .appendBytes(
                    array.getBytes(),
                    scanner.getValueStart(),
                    scanner.getValueEnd() - scanner.getValueStart()));
  }

  private static void returnCondition(Row row, @Nullable Object item) {
    row.returnValue(item instanceof Boolean value ? Value.fromBoolean(value) : Values.NULL);
  }

  private static void returnItem(Row row, @Nullable Object item) {
    if (item == null) {
      row.returnNull();
    } else {
      JsonFunctions.returnTree(row, item);
    }
  }
}
