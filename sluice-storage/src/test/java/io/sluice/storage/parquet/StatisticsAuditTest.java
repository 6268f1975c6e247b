package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.LittleEndian;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.parquet.ColumnShape.BoundType;
import io.sluice.storage.parquet.ColumnShape.Nesting;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.UnlimitedBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Decodes the files of experiments/statistics-audit/write-files, whose directory
 * STATISTICS_AUDIT_DIRECTORY names, and compares them with the statistics that are used.
 */
@Tag("slow")
@EnabledIfEnvironmentVariable(named = "STATISTICS_AUDIT_DIRECTORY", matches = ".+")
class StatisticsAuditTest {
  private static final String DIRECTORY = System.getenv("STATISTICS_AUDIT_DIRECTORY");

  private static List<FileAudit> audits;

  /** The shapes are those of which a chunk had the statistic. */
  private record FileAudit(
      String location,
      String createdBy,
      StatisticsPolicy policy,
      Set<ColumnShape> boundedShapes,
      Set<Nesting> countedNestings,
      Set<String> failures) {}

  @BeforeAll
  static void auditFiles() {
    audits = auditDirectory(DIRECTORY, "", _ -> {});
  }

  @Test
  void findsNoRowThatUsedStatisticsExclude() {
    assertThat(audits.stream().flatMap(audit -> audit.failures().stream())).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void coversEachShapeThatPolicyAccepts(StatisticsPolicy policy) {
    List<FileAudit> files = audits.stream().filter(audit -> audit.policy() == policy).toList();
    List<String> unaudited = new ArrayList<>();
    for (Nesting nesting : Nesting.values()) {
      if (policy.acceptsNullCount(nesting)
          && files.stream().noneMatch(audit -> audit.countedNestings().contains(nesting))) {
        unaudited.add(nesting + " NULL count");
      }
      for (BoundType type : BoundType.values()) {
        ColumnShape shape = new ColumnShape(nesting, type);
        if (policy.acceptsBounds(shape)
            && files.stream().noneMatch(audit -> audit.boundedShapes().contains(shape))) {
          unaudited.add(nesting + " " + type);
        }
      }
    }
    assertThat(unaudited).as(policy.name()).isEmpty();
  }

  /** A series is trusted from its oldest to its newest audited release. */
  @ParameterizedTest
  @CsvSource({
    "parquet-mr version 1.%d., 0, 99",
    "parquet-mr version %d.0., 0, 99",
    "parquet-cpp-arrow version %d., 10, 99",
    "DuckDB version v1.%d., 0, 99",
    "DuckDB version v%d.0., 0, 99",
    "DuckDB version v2.%d., 0, 99",
    "parquet-rs version %d., 0, 199",
    "datafusion version %d., 0, 199",
    "fastparquet-python version %d.10., 2020, 2024",
    "fastparquet-python version %d.12., 2025, 2099"
  })
  void coversBothEndsOfEachTrustedSeries(String prefixFormat, int firstNumber, int lastNumber) {
    Set<String> writers = audits.stream().map(FileAudit::createdBy).collect(Collectors.toSet());
    for (int number = firstNumber; number <= lastNumber; number++) {
      StatisticsPolicy policy = selectPolicy(prefixFormat.formatted(number));
      if (policy != StatisticsPolicy.UNAUDITED
          && (policy != selectPolicy(prefixFormat.formatted(number - 1))
              || policy != selectPolicy(prefixFormat.formatted(number + 1)))) {
        String prefix = prefixFormat.formatted(number);
        assertThat(writers).as(prefix).anyMatch(writer -> writer.startsWith(prefix));
      }
    }
  }

  /** Shows that the audit finds the known faults once their writer is trusted. */
  @ParameterizedTest
  @CsvSource({
    "pyarrow-python-2026, dictionary_member-text, NULL count",
    "appended-python-2026, dictionary-int32, bounds",
    "polars-python-2024, required-text, bounds",
    "duckdb-1.5.1.0, struct_list-24, NULL count"
  })
  void findsKnownFault(String writerName, String fileName, String statisticName) {
    Consumer<FileMetaData> relabeler =
        footer ->
            footer
                .setCreated_by("parquet-mr version 1.18.2")
                .getRow_groups()
                .forEach(rowGroup ->
                    rowGroup
                        .getColumns()
                        .forEach(chunk -> chunk.getMeta_data().unsetKey_value_metadata()));
    assertThat(
            auditDirectory(DIRECTORY + "/" + writerName, "/" + fileName + ".parquet", relabeler)
                .getFirst()
                .failures())
        .anyMatch(failure -> failure.contains("contradicts the footer's " + statisticName));
  }

  private static StatisticsPolicy selectPolicy(String createdBy) {
    return StatisticsPolicy.selectPolicy(
        new FileMetaData().setCreated_by(createdBy).setRow_groups(List.of()));
  }

  private static List<FileAudit> auditDirectory(
      String directory, String suffix, Consumer<FileMetaData> editor) {
    try (RoutingObjectStore store = new RoutingObjectStore(directory, null)) {
      return store.listObjects(directory).parallelStream()
          .filter(object -> object.location().endsWith(suffix))
          .<FileAudit>mapMulti((object, results) -> {
            try {
              results.accept(auditFile(store, object, editor));
            } catch (IOException _) {
              // Some appends destroy the footer. Such a file gives no statistic and no coverage.
            }
          })
          .toList();
    }
  }

  private static FileAudit auditFile(
      ObjectStore store, StoredObject object, Consumer<FileMetaData> editor) throws IOException {
    byte[] content = Files.readAllBytes(Path.of(object.location()));
    int trailerStart = content.length - 2 * Integer.BYTES;
    int dataEnd = trailerStart - LittleEndian.readInt(content, trailerStart);
    FileMetaData metadata =
        Util.readFileMetaData(new ByteArrayInputStream(content, dataEnd, content.length));
    editor.accept(metadata);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, output);
    ParquetFooter footer = FooterParser.parseFooter(output.toByteArray(), dataEnd);
    FileAudit audit =
        new FileAudit(
            object.location(),
            metadata.getCreated_by(),
            StatisticsPolicy.selectPolicy(metadata),
            new HashSet<>(),
            new HashSet<>(),
            new TreeSet<>());
    List<ColumnShape> shapes = ColumnShape.classifyLeaves(footer.schema());
    try (ReadableObject input = store.openObject(object);
        PageBuffers buffers = new PageBuffers()) {
      for (ParquetField.Primitive leaf : footer.schema().listLeaves()) {
        LeafReader reader = new LeafReader(input, leaf, buffers, new UnlimitedBudget());
        for (RowGroup rowGroup : footer.rowGroups()) {
          auditChunk(reader, rowGroup, leaf, shapes.get(leaf.leafIndex()), audit);
        }
      }
    }
    return audit;
  }

  private static void auditChunk(
      LeafReader reader,
      RowGroup rowGroup,
      ParquetField.Primitive leaf,
      ColumnShape shape,
      FileAudit audit) {
    ColumnChunk chunk = rowGroup.chunks()[leaf.leafIndex()];
    boolean hasBound = !chunk.min().isNull() || !chunk.max().isNull();
    if (!hasBound && (chunk.nullCount() < 0 || leaf.definitionLevel() == 0)) {
      return;
    }
    try {
      reader.openRowGroup(rowGroup);
      long nullCount = 0;
      while (reader.hasRemainingValues()) {
        ColumnVector values = reader.readRows(ColumnCursor.MAX_ROW_COUNT);
        for (int row = 0; row < values.getRowCount(); row++) {
          nullCount += reader.getDefinitionLevel(row) < leaf.definitionLevel() ? 1 : 0;
        }
      }
      // Writers differ in whether an empty list counts.
      if (chunk.nullCount() > nullCount
          || (chunk.nullCount() >= 0
              && chunk.nullCount() < nullCount
              && leaf.repetitionLevel() == 0)) {
        audit
            .failures()
            .add(
                "%s: null_count=%d, expected %d"
                    .formatted(audit.location(), chunk.nullCount(), nullCount));
      }
    } catch (QueryException | MalformedParquetException failure) {
      audit.failures().add(audit.location() + ": " + failure.getMessage());
    }
    if (hasBound) {
      audit.boundedShapes().add(shape);
    }
    if (chunk.nullCount() > 0) {
      audit.countedNestings().add(shape.nesting());
    }
  }
}
