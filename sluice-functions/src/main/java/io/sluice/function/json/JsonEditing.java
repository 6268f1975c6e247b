package io.sluice.function.json;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextParser;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Functions that replace or remove the part of a jsonb value at a path, and {@code jsonb_pretty}.
 */
public final class JsonEditing {
  private static final String INDENTATION = "    ";

  private JsonEditing() {}

  public static void registerFunctions(Registry registry) {
    registry.addRowFunction(
        "jsonb_set(jsonb, text[], jsonb, bool?) jsonb",
        row ->
            editDocument(
                row, listSteps(row), JsonFunctions.getTree(row, 2), row.getInt(3, 1) != 0));
    registry.addRowFunction(
        "#-(jsonb, text[]) jsonb", row -> editDocument(row, listSteps(row), null, false));
    registry.addRowFunction("-(jsonb, int4) jsonb", JsonEditing::removeElement);
    registry.addRowFunction(
        "jsonb_pretty(jsonb) text",
        row -> {
          appendIndented(row, JsonFunctions.getTree(row, 0), "\n", row.startBuffer());
          row.returnBuffer();
        });
  }

  private static List<String> listSteps(Row row) {
    BytesVector steps = (BytesVector) row.getElements(1);
    if (IntStream.range(0, steps.getRowCount()).anyMatch(steps::isNull)) {
      throw new QueryException(SqlState.NULL_VALUE_NOT_ALLOWED, "a path element is null");
    }
    return IntStream.range(0, steps.getRowCount()).mapToObj(steps::getText).toList();
  }

  private static void removeElement(Row row) {
    if (JsonFunctions.getTree(row, 0) instanceof Map<?, ?>) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot delete from an object with index=" + row.getInt(1));
    }
    editDocument(row, List.of(Integer.toString(row.getInt(1))), null, false);
  }

  private static void editDocument(
      Row row, List<String> path, @Nullable Object value, boolean createsMissing) {
    Object tree = JsonFunctions.getTree(row, 0);
    if (!(tree instanceof Map<?, ?>) && !(tree instanceof List<?>)) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot change a path in the scalar " + row.getText(0));
    }
    JsonFunctions.returnTree(
        row, path.isEmpty() ? tree : editNode(tree, path, value, createsMissing));
  }

  /**
   * Returns a copy of {@code node} with {@code value} at {@code path}, or without that part if it
   * is null.
   */
  private static Object editNode(
      Object node, List<String> path, @Nullable Object value, boolean createsMissing) {
    List<String> remainder = path.subList(1, path.size());
    if (node instanceof Map<?, ?> members) {
      Map<String, Object> copy = JsonFunctions.copyMembers(members);
      copy.compute(
          path.getFirst(),
          (_, child) ->
              child == null
                  ? (remainder.isEmpty() && createsMissing ? value : null)
                  : remainder.isEmpty()
                      ? value
                      : editNode(child, remainder, value, createsMissing));
      return copy;
    }
    if (!(node instanceof List<?> elements)) {
      return node;
    }
    List<Object> copy = new ArrayList<>(elements);
    long number = TextParser.parseValue(DataType.INTEGER, path.getFirst(), ZoneOffset.UTC).toLong();
    int index = Math.clamp(number < 0 ? number + copy.size() : number, -1, copy.size());
    if (index < 0 || index == copy.size()) {
      if (remainder.isEmpty() && createsMissing && value != null) {
        copy.add(Math.max(index, 0), value);
      }
    } else if (!remainder.isEmpty()) {
      copy.set(index, editNode(copy.get(index), remainder, value, createsMissing));
    } else if (value != null) {
      copy.set(index, value);
    } else {
      copy.remove(index);
    }
    return copy;
  }

  private static void appendIndented(Row row, Object node, String lineStart, TextBuffer target) {
    row.checkResultSize(target.getLength());
    switch (node) {
      case Map<?, ?> members -> appendItems(row, members.entrySet(), "{}", lineStart, target);
      case List<?> elements -> appendItems(row, elements, "[]", lineStart, target);
      case Map.Entry<?, ?> member -> {
        JsonTree.appendJsonb(member.getKey(), target);
        target.appendText(": ");
        appendIndented(row, member.getValue(), lineStart, target);
      }
      default -> JsonTree.appendJsonb(node, target);
    }
  }

  private static void appendItems(
      Row row, Collection<?> items, String brackets, String lineStart, TextBuffer target) {
    target.appendByte(brackets.charAt(0));
    String separator = "";
    for (Object item : items) {
      target.appendText(separator + lineStart + INDENTATION);
      appendIndented(row, item, lineStart + INDENTATION, target);
      separator = ",";
    }
    target.appendText(lineStart + brackets.charAt(1));
  }
}
