package io.sluice.storage.parquet;

import io.sluice.columnar.DataType;
import io.sluice.storage.parquet.PrimitiveType.Conversion;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;

/**
 * The leaf columns of one file that hold Arrow's durations. Parquet has no such type: Arrow writers
 * store a plain integer, and only their own schema gives the meaning.
 */
final class DurationColumns {
  /** By Arrow's time unit. */
  private static final List<Conversion> CONVERSIONS =
      List.of(
          Conversion.SECONDS_TO_INTERVAL,
          Conversion.MILLIS_TO_INTERVAL,
          Conversion.MICROS_TO_INTERVAL,
          Conversion.NANOS_TO_INTERVAL);

  private static final int CONTINUATION_MARKER = -1;

  private final Map<Integer, Conversion> conversionsByLeaf = new HashMap<>();

  DurationColumns(FileMetaData metadata) {
    for (KeyValue entry :
        Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      try {
        if (entry.getKey().equals("ARROW:schema")) {
          conversionsByLeaf.putAll(parseArrowSchema(entry.getValue(), metadata.getSchema()));
        }
      } catch (RuntimeException _) {
        // The entries are optional, and a file is valid Parquet whatever they contain.
      }
    }
  }

  /** Returns the leaf for which the Parquet schema alone gives {@code leaf}. */
  ParquetField.Primitive refineLeaf(ParquetField.Primitive leaf) {
    return leaf.getDataType().equals(DataType.BIGINT)
            && conversionsByLeaf.get(leaf.leafIndex()) instanceof Conversion conversion
        ? leaf.withType(leaf.type().toInterval(conversion))
        : leaf;
  }

  /** Both schemas have the same leaves, unless a tool has copied the entry from another file. */
  private static Map<Integer, Conversion> parseArrowSchema(
      String encoded, List<SchemaElement> elements) {
    ByteBuffer message = ByteBuffer.wrap(Base64.getDecoder().decode(encoded));
    message.position(message.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(message).header(new Schema());
    Deque<Iterator<Field>> stack = new ArrayDeque<>();
    stack.push(IntStream.range(0, schema.fieldsLength()).mapToObj(schema::fields).iterator());
    Map<Integer, Conversion> conversions = new HashMap<>();
    int leafCount = 0;
    for (int fieldCount = 0; !stack.isEmpty() && fieldCount <= elements.size(); ) {
      if (!stack.element().hasNext()) {
        stack.pop();
        continue;
      }
      Field field = stack.element().next();
      fieldCount++;
      if (field.typeType() == Type.Duration) {
        conversions.put(leafCount, CONVERSIONS.get(((Duration) field.type(new Duration())).unit()));
      }
      if (field.childrenLength() == 0) {
        leafCount++;
      } else {
        stack.push(IntStream.range(0, field.childrenLength()).mapToObj(field::children).iterator());
      }
    }
    return leafCount == elements.stream().filter(SchemaElement::isSetType).count()
        ? conversions
        : Map.of();
  }
}
