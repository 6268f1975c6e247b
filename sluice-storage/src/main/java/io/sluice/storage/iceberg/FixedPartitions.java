package io.sluice.storage.iceberg;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type.TypeID;

/**
 * iceberg-core writes and reads a partition value of type {@code fixed} with a length prefix, which
 * Avro does not specify. This adds the prefix to the manifests of other writers.
 */
final class FixedPartitions {
  private FixedPartitions() {}

  /** A field whose source column was dropped has the unknown type. */
  static boolean mayHaveFixedField(PartitionSpec spec) {
    return spec.partitionType().fields().stream()
        .map(field -> field.type().typeId())
        .anyMatch(type -> type == TypeID.FIXED || type == TypeID.UNKNOWN);
  }

  /** Returns the {@code content} of {@code manifest} in the encoding that iceberg-core reads. */
  static byte[] convertManifest(ManifestFile manifest, byte[] content) {
    try (DataFileStream<GenericRecord> entries =
        new DataFileStream<>(new ByteArrayInputStream(content), new GenericDatumReader<>())) {
      Map<Integer, Integer> sizesByPosition = findFixedSizes(entries.getSchema());
      return sizesByPosition.isEmpty() || hasLengthPrefixes(manifest, content, sizesByPosition)
          ? content
          : addLengthPrefixes(entries, sizesByPosition.keySet());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Map<Integer, Integer> findFixedSizes(Schema entrySchema) {
    Schema partition = entrySchema.getField("data_file").schema().getField("partition").schema();
    Map<Integer, Integer> sizesByPosition = new HashMap<>();
    for (Schema.Field field : partition.getFields()) {
      Schema type = field.schema();
      for (Schema branch : type.isUnion() ? type.getTypes() : List.of(type)) {
        if (isPlainFixed(branch)) {
          sizesByPosition.put(field.pos(), branch.getFixedSize());
        }
      }
    }
    return sizesByPosition;
  }

  /**
   * Both encodings declare the same schema, and a value's first byte can equal its length prefix.
   * So the values must also include the lower bounds that the manifest list has for them.
   */
  private static boolean hasLengthPrefixes(
      ManifestFile manifest, byte[] content, Map<Integer, Integer> sizesByPosition) {
    Map<Integer, ByteBuffer> missingBounds = new HashMap<>();
    List<ManifestFile.PartitionFieldSummary> summaries = manifest.partitions();
    for (int position : sizesByPosition.keySet()) {
      if (summaries != null
          && position < summaries.size()
          && summaries.get(position).lowerBound() instanceof ByteBuffer bound) {
        missingBounds.put(position, bound);
      }
    }
    GenericDatumReader<GenericRecord> reader =
        new GenericDatumReader<>() {
          @Override
          public void setSchema(Schema declared) {
            super.setSchema(replaceFixedTypes(declared));
          }
        };
    try (DataFileStream<GenericRecord> entries =
        new DataFileStream<>(new ByteArrayInputStream(content), reader)) {
      for (GenericRecord entry : entries) {
        for (Map.Entry<Integer, Integer> size : sizesByPosition.entrySet()) {
          if (getPartition(entry).get(size.getKey()) instanceof ByteBuffer value) {
            if (value.remaining() != size.getValue()) {
              return false;
            }
            missingBounds.remove(size.getKey(), value);
          }
        }
      }
      return missingBounds.isEmpty();
    } catch (IOException | RuntimeException _) {
      // A damaged manifest fails again when it is read without prefixes.
      return false;
    }
  }

  private static byte[] addLengthPrefixes(
      DataFileStream<GenericRecord> entries, Iterable<Integer> positions) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      for (String key : entries.getMetaKeys()) {
        if (!DataFileWriter.isReservedMeta(key)) {
          writer.setMeta(key, entries.getMeta(key));
        }
      }
      writer.setCodec(CodecFactory.deflateCodec(Deflater.BEST_SPEED));
      writer.create(replaceFixedTypes(entries.getSchema()), output);
      for (GenericRecord entry : entries) {
        GenericRecord partition = getPartition(entry);
        for (int position : positions) {
          if (partition.get(position) instanceof GenericFixed value) {
            partition.put(position, ByteBuffer.wrap(value.bytes()));
          }
        }
        writer.append(entry);
      }
    }
    return output.toByteArray();
  }

  /** Returns {@code schema} with {@code bytes} for each plain {@code fixed} of its records. */
  static Schema replaceFixedTypes(Schema schema) {
    return switch (schema.getType()) {
      case RECORD ->
          Schema.createRecord(
              schema.getName(),
              schema.getDoc(),
              schema.getNamespace(),
              false,
              schema.getFields().stream()
                  .map(field -> new Schema.Field(field, replaceFixedTypes(field.schema())))
                  .toList());
      case UNION ->
          Schema.createUnion(
              schema.getTypes().stream().map(FixedPartitions::replaceFixedTypes).toList());
      default -> isPlainFixed(schema) ? Schema.create(Schema.Type.BYTES) : schema;
    };
  }

  private static boolean isPlainFixed(Schema type) {
    return type.getType() == Schema.Type.FIXED
        && type.getProp(LogicalType.LOGICAL_TYPE_PROP) == null;
  }

  static GenericRecord getPartition(GenericRecord entry) {
    return (GenericRecord) ((GenericRecord) entry.get("data_file")).get("partition");
  }
}
