package io.sluice.execution.function;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.text.JsonMemberFinder;
import io.sluice.columnar.text.JsonScanner;
import io.sluice.columnar.text.JsonTree;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operators that select a part of a JSON document. They scan its text, so they also accept type
 * text, and a part of a jsonb value is already canonical.
 */
final class JsonExtraction implements RowFunction {
  /** How the arguments after the document identify the part. */
  private enum PathKind {
    KEY,
    INDEX,
    ARRAY,
    ARGUMENTS
  }

  private static final int MAX_CACHED_STEP_COUNT = 8;

  private final PathKind pathKind;
  private final JsonScanner scanner = new JsonScanner();

  /** For the first steps of a path that is the same in all rows, the finder of the step's key. */
  private final @Nullable JsonMemberFinder[] finders = new JsonMemberFinder[MAX_CACHED_STEP_COUNT];

  private boolean hasScalarPath;

  /** The selected part; {@code start} is -1 if there is none. */
  private int start;

  private int end;

  private JsonExtraction(PathKind pathKind) {
    this.pathKind = pathKind;
  }

  static void registerFunctions(Registry registry) {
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
    addFunction(registry, "subscript(jsonb, text) jsonb", PathKind.KEY);
    addFunction(registry, "subscript(jsonb, int4) jsonb", PathKind.INDEX);
  }

  private static void addFunction(Registry registry, String signature, PathKind pathKind) {
    registry.addKernel(signature, () -> new RowKernel(new JsonExtraction(pathKind)));
  }

  /** Appends a JSON value as it is or, for type text, with a string unquoted and null as NULL. */
  static void appendValue(byte[] data, int start, int end, DataType type, BytesVector target) {
    if (type.kind() != TypeKind.TEXT || (data[start] != '"' && data[start] != 'n')) {
      target.appendBytes(data, start, end - start);
    } else if (data[start] == 'n') {
      target.appendNull();
    } else if (JsonScanner.hasEscape(data, start, end)) {
      target.appendText((String) JsonTree.parseJson(data, start, end - start));
    } else {
      target.appendBytes(data, start + 1, end - start - 2);
    }
  }

  @Override
  public void computeRow(Row row) {
    byte[] data = row.getData(0);
    hasScalarPath = row.areScalarsFrom(1);
    start = row.getStart(0);
    end = row.getEnd(0);
    switch (pathKind) {
      case KEY -> selectMember(data, 0, (BytesVector) row.getVector(1), row.getPosition(1));
      case INDEX -> selectElement(data, row.getLong(1));
      case ARRAY -> followPath(data, (BytesVector) row.getElements(1));
      case ARGUMENTS -> {
        for (int index = 1; index < row.getArgumentCount() && start >= 0; index++) {
          followStep(data, index - 1, (BytesVector) row.getVector(index), row.getPosition(index));
        }
      }
    }
    if (start < 0) {
      row.returnNull();
    } else {
      appendValue(data, start, end, row.getCall().getResultType(), (BytesVector) row.getResult());
    }
  }

  private void followPath(byte[] data, BytesVector path) {
    if (path.getRowCount() == 0) {
      scanner.validateDocument(data, start, end);
      selectCurrentValue();
    }
    for (int index = 0; index < path.getRowCount() && start >= 0; index++) {
      followStep(data, index, path, index);
    }
  }

  private void followStep(byte[] data, int stepIndex, BytesVector steps, int position) {
    int container = scanner.openDocument(data, start, end);
    if (steps.isNull(position)) {
      start = -1;
    } else if (container == '[' && steps.getText(position).matches("[+-]?\\d{1,9}")) {
      selectElement(data, Integer.parseInt(steps.getText(position)));
    } else {
      selectMember(data, stepIndex, steps, position);
    }
  }

  private void selectMember(byte[] data, int stepIndex, BytesVector keys, int position) {
    JsonMemberFinder finder = stepIndex < finders.length ? finders[stepIndex] : null;
    if (finder == null) {
      finder = new JsonMemberFinder(keys.getValue(position).toBytes());
      if (hasScalarPath && stepIndex < finders.length) {
        finders[stepIndex] = finder;
      }
    }
    boolean found = finder.findMember(data, start, end);
    start = found ? finder.getValueStart() : -1;
    end = finder.getValueEnd();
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
