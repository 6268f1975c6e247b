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
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The leaf columns of one file that hold durations. Parquet has no such type: Arrow writers store a
 * plain integer, fastparquet stores a time of day, and only their own metadata gives the meaning.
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

  /**
   * The conversion of each duration in the pandas metadata, which is empty if its unit is unknown.
   */
  private final Map<String, Optional<Conversion>> conversionsByName = new HashMap<>();

  DurationColumns(FileMetaData metadata) {
    for (KeyValue entry :
        Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      try {
        if (entry.getKey().equals("ARROW:schema")) {
          conversionsByLeaf.putAll(parseArrowSchema(entry.getValue(), metadata.getSchema()));
        } else if (entry.getKey().equals("pandas")
            && (entry.getValue().contains("timedelta64")
                || entry.getValue().contains("categorical"))) {
          parsePandasMetadata(entry.getValue());
        }
      } catch (RuntimeException _) {
        // The entries are optional, and a file is valid Parquet whatever they contain.
      }
    }
  }

  /** Returns the leaf for which the Parquet schema alone gives {@code leaf}. */
  ParquetField.Primitive refineLeaf(String name, ParquetField.Primitive leaf) {
    PrimitiveType type = leaf.type();
    if (type.dataType().equals(DataType.BIGINT)
        && conversionsByLeaf.get(leaf.leafIndex()) instanceof Conversion conversion) {
      return createInterval(leaf, conversion, leaf.unsupportedFeature());
    }
    Optional<Conversion> conversion = conversionsByName.get(name);
    if (conversion == null
        || !type.dataType().equals(DataType.TIME)
        || type.conversion() != Conversion.NONE) {
      return leaf;
    }
    return createInterval(
        leaf,
        conversion.orElse(Conversion.MICROS_TO_INTERVAL),
        conversion.isPresent()
            ? leaf.unsupportedFeature()
            : "column \"%s\", a duration whose unit fastparquet has not recorded,".formatted(name));
  }

  private static ParquetField.Primitive createInterval(
      ParquetField.Primitive leaf, Conversion conversion, @Nullable String unsupportedFeature) {
    return new ParquetField.Primitive(
        leaf.leafIndex(),
        leaf.definitionLevel(),
        leaf.repetitionLevel(),
        new PrimitiveType(
            leaf.type().physicalType(), leaf.type().byteLength(), DataType.INTERVAL, conversion),
        unsupportedFeature);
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

  private void parsePandasMetadata(String json) {
    JsonNode root = JsonMapper.shared().readTree(json);
    boolean isFastparquet = root.path("creator").path("library").asString("").equals("fastparquet");
    for (JsonNode column : root.path("columns")) {
      String numpyType = column.path("numpy_type").asString("");
      // The metadata omits the type of categories, but fastparquet writes TIME only for durations.
      if (numpyType.startsWith("timedelta64")
          || (isFastparquet && column.path("pandas_type").asString("").equals("categorical"))) {
        conversionsByName.put(
            column.path("name").asString(""),
            Optional.ofNullable(
                isFastparquet
                    ? FastparquetDurations.findConversion(
                        root.path("creator").path("version").asString(""), numpyType)
                    : Conversion.MICROS_TO_INTERVAL));
      }
    }
  }
}
