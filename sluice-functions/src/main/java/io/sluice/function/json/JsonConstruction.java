package io.sluice.function.json;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.List;

/** Functions that convert SQL values to JSON. */
public final class JsonConstruction {
  private JsonConstruction() {}

  public static void registerFunctions(Registry registry) {
    for (String type : List.of("json", "jsonb")) {
      registry.addRowFunction("to_" + type + "(any) " + type, JsonConstruction::convertValue);
      for (String parameters : List.of("() ", "(any...) ")) {
        registry.addNonStrictFunction(
            type + "_build_array" + parameters + type, row -> buildContainer(row, false));
        registry.addNonStrictFunction(
            type + "_build_object" + parameters + type, row -> buildContainer(row, true));
      }
    }
    registry.addRowFunction("array_to_json(T[]) json", JsonConstruction::convertValue);
  }

  private static void convertValue(Row row) {
    TextBuffer buffer = row.startBuffer();
    appendArgument(row, 0, buffer);
    returnDocument(row, buffer);
  }

  private static void buildContainer(Row row, boolean object) {
    if (object && row.getArgumentCount() % 2 != 0) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "keys and values must alternate, but argument_count=" + row.getArgumentCount());
    }
    TextBuffer buffer = row.startBuffer();
    buffer.appendByte(object ? '{' : '[');
    for (int index = 0; index < row.getArgumentCount(); index++) {
      boolean isKey = object && index % 2 == 0;
      if (isKey && row.isNull(index)) {
        throw new QueryException(
            row.getCall().getResultType().kind() == TypeKind.JSONB
                ? SqlState.INVALID_PARAMETER_VALUE
                : SqlState.NULL_VALUE_NOT_ALLOWED,
            "null value not allowed for object key");
      }
      if (isKey
          && (row.getType(index).kind() == TypeKind.ARRAY
              || row.getType(index).kind() == TypeKind.JSONB
              || row.getType(index).kind() == TypeKind.JSON)) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "an object key must be a scalar, not type " + row.getType(index));
      }
      buffer.appendText(index == 0 ? "" : object && !isKey ? " : " : ", ");
      boolean addsQuotes =
          isKey
              && ((row.getType(index).isNumeric()
                      && (!row.getType(index).isFloatingPoint()
                          || Double.isFinite(row.getDouble(index))))
                  || row.getType(index).kind() == TypeKind.BOOLEAN);
      buffer.appendText(addsQuotes ? "\"" : "");
      appendArgument(row, index, buffer);
      buffer.appendText(addsQuotes ? "\"" : "");
    }
    buffer.appendByte(object ? '}' : ']');
    returnDocument(row, buffer);
  }

  private static void appendArgument(Row row, int index, TextBuffer target) {
    if (!row.getType(index).equals(DataType.TEXT)) {
      row.prepareFormatting(index);
    }
    appendValue(
        row.getType(index),
        row.getVector(index),
        row.getPosition(index),
        row.getCall().getFormatSettings(),
        target);
  }

  private static void returnDocument(Row row, TextBuffer buffer) {
    if (row.getCall().getResultType().kind() == TypeKind.JSONB) {
      JsonFunctions.returnTree(row, row.parseJson(buffer.getBytes(), 0, buffer.getLength()));
    } else {
      row.returnBuffer();
    }
  }

  private static void appendValue(
      DataType type, FlatVector vector, int position, FormatSettings settings, TextBuffer target) {
    if (vector.isNull(position)) {
      target.appendText("null");
      return;
    }
    if (type.equals(DataType.TEXT) && vector instanceof BytesVector texts) {
      JsonTree.appendString(
          texts.getData(), texts.getOffset(position), texts.getLength(position), target);
      return;
    }
    switch (type.kind()) {
      case BOOLEAN ->
          target.appendText(((Int64Vector) vector).getLong(position) != 0 ? "true" : "false");

      case ARRAY -> {
        FlatVector elements = type.getElementType().createVector();
        ArrayCodec.appendElements((BytesVector) vector, position, elements);
        target.appendByte('[');
        for (int index = 0; index < elements.getRowCount(); index++) {
          target.appendText(index == 0 ? "" : ",");
          appendValue(type.getElementType(), elements, index, settings, target);
        }
        target.appendByte(']');
      }
      case SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC, JSON, JSONB ->
          TextFormatter.create(type, settings).appendValue(vector, position, target);
      default -> appendScalar(type, vector.getValue(position), settings, target);
    }
  }

  private static void appendScalar(
      DataType type, Value value, FormatSettings settings, TextBuffer target) {
    String text = TextFormatter.create(type, settings).formatValue(value);
    if (type.isFloatingPoint() && Double.isFinite(value.toDouble())) {
      target.appendText(text);
    } else {
      JsonTree.appendJsonb(TextFormatter.convertToJsonForm(type, text), target);
    }
  }
}
