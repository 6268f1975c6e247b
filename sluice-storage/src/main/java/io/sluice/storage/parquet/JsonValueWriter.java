package io.sluice.storage.parquet;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.JsonScanner;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.io.OutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;

/** Writes SQL values as JSON: numbers and booleans as such, other scalars as their text form. */
final class JsonValueWriter {
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder().rootValueSeparator("").build();

  /** A string is copied from its vector, decoded and formatted before it reaches the buffer. */
  private static final int COPIES_PER_STRING = 4;

  private final DocumentBuffer buffer;
  private final ScopedBudget stringBudget;
  private final JsonGenerator generator;
  private final JsonScanner scanner = new JsonScanner();

  /** The bytes of the current document, in one or more rows of {@code pieces}. */
  private static final class DocumentBuffer extends OutputStream {
    final BytesVector pieces = new BytesVector();

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
      pieces.appendBytes(source, offset, length);
    }
  }

  JsonValueWriter(MemoryBudget budget) {
    this.buffer = new DocumentBuffer();
    budget.reserveGrowth(buffer.pieces);
    this.stringBudget = new ScopedBudget(budget);
    this.generator = FACTORY.createGenerator(ObjectWriteContext.empty(), buffer);
  }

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
    reserveCopies(key);
    writeName(key.isNull() ? "null" : TextFormatter.formatStoredValue(type, key));
  }

  void writeNull() {
    generator.writeNull();
  }

  void writeScalar(DataType type, Value value) {
    reserveCopies(value);
    if (type.kind() == TypeKind.BOOLEAN) {
      generator.writeBoolean(value.toLong() != 0);
    } else if (type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB) {
      checkJson(value.toBytes());
      boolean isJsonNull = value.toBytes()[scanner.getValueStart()] == 'n';
      generator.writeRawValue(isJsonNull ? NestedType.NULL_DOCUMENT : value.toText());
    } else if (type.isNumeric() && (!type.isFloatingPoint() || Double.isFinite(value.toDouble()))) {
      generator.writeNumber(TextFormatter.formatStoredValue(type, value));
    } else {
      generator.writeString(TextFormatter.formatStoredValue(type, value));
    }
  }

  /** Appends the completed document to {@code target} and starts a new one. */
  void moveTo(BytesVector target) {
    generator.flush();
    target.appendBytes(buffer.pieces.getData(), 0, buffer.pieces.getDataLength());
    buffer.pieces.clear();
  }

  private void reserveCopies(Value value) {
    if (value instanceof Value.Bytes && value.toBytes().length > Batch.TARGET_BYTE_COUNT) {
      stringBudget.reserveAtLeast((long) COPIES_PER_STRING * value.toBytes().length);
    }
  }

  /** Invalid text would make the document invalid, or add members to it. */
  private void checkJson(byte[] text) {
    try {
      scanner.validateDocument(text, 0, text.length);
    } catch (QueryException _) {
      throw new MalformedParquetException("a member of type JSON has a value that is not JSON");
    }
  }
}
