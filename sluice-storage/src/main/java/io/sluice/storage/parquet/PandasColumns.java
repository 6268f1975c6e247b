package io.sluice.storage.parquet;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.storage.parquet.PrimitiveType.Conversion;
import java.lang.module.ModuleDescriptor.Version;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.parquet.format.FileMetaData;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What the pandas metadata of one file says about its top-level columns. fastparquet declares a
 * duration as a time of day, and some releases store other units than they declare.
 */
final class PandasColumns {
  /** These releases divide a timestamp in seconds by 1,000, and declare milliseconds. */
  private static final Version FIRST_DIVIDED_TIMESTAMPS = Version.parse("2024.11.1");

  private static final Version FIRST_REPAIRED_TIMESTAMPS = Version.parse("2026.12.0");

  private static final String CATEGORICAL = "categorical";

  /** Has {@link #CATEGORICAL} for fastparquet's categories, whose type the metadata omits. */
  private final Map<String, String> numpyTypesByName = new HashMap<>();

  /** The types from which fastparquet has written the chunks of each column. */
  private final Map<String, Set<String>> chunkTypesByName = new HashMap<>();

  /** Null for another library. */
  private @Nullable Version fastparquetRelease;

  /** Also true if an unknown release has appended to another library's file. */
  private final boolean hasFastparquetChunks;

  PandasColumns(String json, FileMetaData metadata) {
    this.hasFastparquetChunks = WriterConventions.hasFastparquetChunks(metadata);
    if (hasFastparquetChunks || json.contains("timedelta64") || json.contains("fastparquet")) {
      try {
        parseMetadata(JsonMapper.shared().readTree(json));
        if (fastparquetRelease != null) {
          addChunkTypes(metadata);
        }
      } catch (RuntimeException _) {
        // The entry is optional, and a file is valid Parquet whatever it contains.
      }
    }
  }

  private void parseMetadata(JsonNode root) {
    if (root.path("creator").path("library").asString("").equals("fastparquet")) {
      String version = root.path("creator").path("version").asString("");
      fastparquetRelease = Version.parse(version.matches("\\d[\\w.+]*\\w") ? version : "0");
    }
    for (JsonNode column : root.path("columns")) {
      boolean isCategorical =
          fastparquetRelease != null && column.path("pandas_type").asString("").equals(CATEGORICAL);
      numpyTypesByName.put(
          column.path("name").asString(""),
          isCategorical ? CATEGORICAL : column.path("numpy_type").asString(""));
    }
  }

  /** Each categorical chunk names the type of its categories, so an append shows in it. */
  private void addChunkTypes(FileMetaData metadata) {
    for (var rowGroup : metadata.getRow_groups()) {
      for (var chunk : rowGroup.getColumns()) {
        String name = chunk.getMeta_data().getPath_in_schema().getFirst();
        String numpyType =
            Stream.ofNullable(chunk.getMeta_data().getKey_value_metadata())
                .flatMap(List::stream)
                .filter(entry -> entry.getKey().equals("label_dtype"))
                .map(entry -> String.valueOf(entry.getValue()))
                .filter(type -> type.startsWith("timedelta64") || type.startsWith("datetime64"))
                .findFirst()
                .orElse(getNumpyType(name));
        chunkTypesByName.computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(numpyType);
      }
    }
  }

  private String getNumpyType(String name) {
    return numpyTypesByName.getOrDefault(name, "");
  }

  /** Returns the top-level column for which the Parquet schema alone gives {@code leaf}. */
  ParquetField.Primitive refineColumn(String name, ParquetField.Primitive leaf) {
    List<ParquetField.Primitive> candidates =
        chunkTypesByName.getOrDefault(name, Set.of(getNumpyType(name))).stream()
            .map(numpyType -> refineColumn(name, leaf, numpyType))
            .toList();
    return candidates.stream()
        .filter(candidate -> candidate.unsupportedFeature() != null)
        .findFirst()
        .orElse(candidates.getFirst());
  }

  private ParquetField.Primitive refineColumn(
      String name, ParquetField.Primitive leaf, String numpyType) {
    if (leaf.getDataType().equals(DataType.TIME)
        && leaf.type().conversion() == Conversion.NONE
        && (numpyType.startsWith("timedelta64") || numpyType.equals(CATEGORICAL))) {
      ParquetField.Primitive interval =
          leaf.withType(leaf.type().toInterval(Conversion.MICROS_TO_INTERVAL));
      return fastparquetRelease != null
              && FastparquetDurations.findOtherUnit(fastparquetRelease, numpyType)
                  instanceof String otherUnit
          ? interval.withUnsupportedFeature(describeAmbiguity(name, otherUnit, "microseconds"))
          : interval;
    }
    if (leaf.type().conversion() == Conversion.INT96_TO_MICROS
        && (fastparquetRelease != null || hasFastparquetChunks)
        && !numpyType.startsWith("datetime64[ns")) {
      // Every release splits the integers of any unit as if they were nanoseconds.
      return leaf.withUnsupportedFeature(
          describeAmbiguity(name, "the unit of their data frame", "nanoseconds"));
    }
    return mayBeDividedTimestamp(leaf, numpyType)
        ? leaf.withUnsupportedFeature(
            describeAmbiguity(name, "thousands of seconds", "milliseconds"))
        : leaf;
  }

  private boolean mayBeDividedTimestamp(ParquetField.Primitive leaf, String numpyType) {
    TypeKind kind = leaf.getDataType().kind();
    return (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)
        && leaf.type().conversion() == Conversion.MILLIS_TO_MICROS
        && (fastparquetRelease == null
            ? hasFastparquetChunks
            : (numpyType.startsWith("datetime64[s") || numpyType.equals(CATEGORICAL))
                && fastparquetRelease.compareTo(FIRST_DIVIDED_TIMESTAMPS) >= 0
                && fastparquetRelease.compareTo(FIRST_REPAIRED_TIMESTAMPS) < 0);
  }

  private static String describeAmbiguity(String name, String storedUnit, String declaredUnit) {
    return ("column \"%s\", whose values fastparquet may have stored in %s or in %s"
            + " (write it again with the unit \"ns\"),")
        .formatted(name, storedUnit, declaredUnit);
  }
}
