package io.sluice.storage.parquet;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextFormatter;
import java.io.ByteArrayOutputStream;
import java.time.ZoneOffset;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;

/** Writes SQL values as JSON: numbers and booleans as such, other scalars as their text form. */
final class JsonValueWriter {
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder().rootValueSeparator("").build();

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final JsonGenerator generator =
      FACTORY.createGenerator(ObjectWriteContext.empty(), buffer);

  void startObject() {
    generator.writeStartObject();
  }

  void endObject() {
    generator.writeEndObject();
  }

  void startArray() {
    generator.writeStartArray();
  }

  void endArray() {
    generator.writeEndArray();
  }

  void writeName(String name) {
    generator.writeName(name);
  }

  void writeKey(DataType type, Value key) {
    writeName(key.isNull() ? "null" : formatValue(type, key));
  }

  void writeNull() {
    generator.writeNull();
  }

  void writeScalar(DataType type, Value value) {
    if (type.kind() == TypeKind.BOOLEAN) {
      generator.writeBoolean(value.toLong() != 0);
    } else if (type.kind() == TypeKind.JSON) {
      generator.writeRawValue(value.toText());
    } else if (type.isNumeric() && (!type.isFloatingPoint() || Double.isFinite(value.toDouble()))) {
      generator.writeNumber(formatValue(type, value));
    } else {
      generator.writeString(formatValue(type, value));
    }
  }

  /** Appends the completed document to {@code target} and starts a new one. */
  void moveTo(BytesVector target) {
    generator.flush();
    target.appendBytes(buffer.toByteArray(), 0, buffer.size());
    buffer.reset();
  }

  private static String formatValue(DataType type, Value value) {
    return TextFormatter.formatValue(type, value, ZoneOffset.UTC);
  }
}
