package io.sluice.ingest.maintenance;

import io.sluice.columnar.time.Dates;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.ingest.table.TableFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the files of a table's next rewrite. Only files that Sluice wrote are read.
 *
 * <p>A compaction merges the smallest files that end on one day, if each row's file thereby grows
 * {@link #GROWTH_FACTOR} times. So a row is rewritten a logarithmic number of times.
 */
final class RewritePlanner {
  private static final int MIN_INPUT_COUNT = 8;
  private static final int MAX_INPUT_COUNT = 1000;
  private static final int GROWTH_FACTOR = 4;
  private static final int MAX_CANDIDATE_COUNT = 10_000;

  /** A file that has expired only in part is rewritten once that part is this old. */
  private static final long RETENTION_SLACK_MICROS = Dates.MICROS_PER_DAY;

  private static final int BYTES_PER_VALUE = 32;
  private static final int BYTES_PER_FILE_BYTE = 4;

  /**
   * One change of a table's files.
   *
   * @param droppedFiles have only expired rows
   * @param inputFiles are replaced by files of their rows that have not expired
   */
  record Plan(List<DataFile> droppedFiles, List<DataFile> inputFiles) {}

  private final TableMetadata metadata;
  private final TableDefinition table;
  private final Retention retention;
  private final long maxBytes;
  private final List<DataFile> droppedFiles = new ArrayList<>();
  private final Map<Long, List<DataFile>> candidatesByDay = new TreeMap<>();
  private @Nullable DataFile partlyExpiredFile;
  private int candidateCount;

  /** Creates the planner of one version, for rewrites that hold {@code maxBytes} of rows. */
  RewritePlanner(
      TableMetadata metadata, TableDefinition table, Retention retention, long maxBytes) {
    this.metadata = metadata;
    this.table = table;
    this.retention = retention;
    this.maxBytes = maxBytes;
  }

  /** Returns whether another engine has deleted rows, which a rewrite would bring back. */
  static boolean hasDeleteFiles(TableMetadata metadata, FileIO io) {
    return metadata.currentSnapshot().deleteManifests(io).stream()
        .anyMatch(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles());
  }

  /**
   * Returns the most urgent change, if any.
   *
   * @param damagedLocations files that cannot be read
   * @param fullLocations files that another compaction would not make fewer
   */
  @Nullable Plan findPlan(FileIO io, Set<String> damagedLocations, Set<String> fullLocations) {
    if (metadata.currentSnapshot() == null) {
      return null;
    }
    boolean mayRewrite = !hasDeleteFiles(metadata, io);
    for (ManifestFile manifest : metadata.currentSnapshot().dataManifests(io)) {
      try (ManifestReader<DataFile> files =
          ManifestFiles.read(manifest, io, metadata.specsById())) {
        for (DataFile file : files) {
          classifyFile(
              file,
              mayRewrite
                  && TableFormat.findSequenceNumber(metadata, file.location()).isPresent()
                  && !damagedLocations.contains(file.location()),
              fullLocations.contains(file.location()));
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    if (!droppedFiles.isEmpty()) {
      return new Plan(droppedFiles, List.of());
    }
    List<DataFile> inputs =
        candidatesByDay.values().stream()
            .map(this::chooseInputs)
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of());
    if (inputs.isEmpty() && partlyExpiredFile != null) {
      inputs = List.of(partlyExpiredFile);
    }
    return inputs.isEmpty() ? null : new Plan(List.of(), inputs);
  }

  private void classifyFile(DataFile file, boolean isReadable, boolean isFull) {
    Long minMicros = retention.findBound(file.lowerBounds());
    Long maxMicros = retention.findBound(file.upperBounds());
    if (maxMicros != null && retention.isExpired(maxMicros) && retention.hasNoNulls(file)) {
      if (droppedFiles.size() < MAX_INPUT_COUNT) {
        droppedFiles.add(file.copyWithoutStats());
      }
    } else if (isReadable
        && minMicros != null
        && retention.isExpired(minMicros + RETENTION_SLACK_MICROS)) {
      partlyExpiredFile = file.copyWithoutStats();
    } else if (isReadable
        && !isFull
        && estimateBytes(file) * MIN_INPUT_COUNT <= maxBytes
        && candidateCount++ < MAX_CANDIDATE_COUNT) {
      candidatesByDay
          .computeIfAbsent(
              maxMicros == null ? Long.MIN_VALUE : Dates.getEpochDay(maxMicros),
              _ -> new ArrayList<>())
          .add(file.copyWithoutStats());
    }
  }

  private List<DataFile> chooseInputs(List<DataFile> files) {
    files.sort(Comparator.comparingLong(DataFile::recordCount));
    int inputCount = 0;
    long rowCount = 0;
    long byteCount = 0;
    for (int index = 0; index < Math.min(files.size(), MAX_INPUT_COUNT); index++) {
      DataFile file = files.get(index);
      rowCount += file.recordCount();
      byteCount += estimateBytes(file);
      if (byteCount <= maxBytes && file.recordCount() * GROWTH_FACTOR <= rowCount) {
        inputCount = index + 1;
      }
    }
    return inputCount < MIN_INPUT_COUNT ? List.of() : List.copyOf(files.subList(0, inputCount));
  }

  private long estimateBytes(DataFile file) {
    return file.recordCount() * BYTES_PER_VALUE * (table.columns().size() + 1)
        + file.fileSizeInBytes() * BYTES_PER_FILE_BYTE;
  }
}
