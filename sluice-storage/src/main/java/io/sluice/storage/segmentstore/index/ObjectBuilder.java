package io.sluice.storage.segmentstore.index;

import io.sluice.columnar.Value;
import io.sluice.storage.segment.ColumnRows;
import io.sluice.storage.segment.RowOrder;
import io.sluice.storage.segment.RunEncoder;
import io.sluice.storage.segmentstore.format.Extent;
import io.sluice.storage.segmentstore.format.ObjectWriter;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.format.SectionDirectory;
import io.sluice.storage.segmentstore.format.SectionWriter;
import io.sluice.storage.segmentstore.index.RowLayout.Run;
import io.sluice.storage.segmentstore.manifest.StoredColumn;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Divides rows into sections, sorts each by time, and encodes them as one data object. */
final class ObjectBuilder implements AutoCloseable {
  /** The most scratch memory that a row needs, apart from its strings and its encoded form. */
  static final int SCRATCH_BYTES_PER_ROW = 48;

  private final RowInput input;
  private final ColumnPolicy policy;
  private final MemoryBudget budget;

  /** Holds the order of the rows and the encoded columns. */
  private final ScratchBudget outputBudget;

  /** The columns that have been read for the layout, until they are encoded. */
  private final Map<StoredColumn, DecodedColumn> decodedColumns = new LinkedHashMap<>();

  private final List<Int64Range> timeRanges = new ArrayList<>();
  private final boolean hasTenants;

  /** Chooses the encoding of each section's column. */
  @FunctionalInterface
  interface ColumnPolicy {
    /** Encodes {@code run} of {@code column}, and adds it to {@code section}. */
    void addColumn(
        StoredColumn column,
        boolean isIdentifier,
        Run run,
        RunEncoder encoder,
        SectionWriter section);
  }

  private record DecodedColumn(ColumnRows rows, ScratchBudget budget) {}

  ObjectBuilder(RowInput input, ColumnPolicy policy, MemoryBudget budget) {
    this.input = input;
    this.policy = policy;
    this.budget = budget;
    this.outputBudget = new ScratchBudget(budget);
    this.hasTenants = input.listColumns().stream().anyMatch(ObjectBuilder::isTenantColumn);
  }

  /**
   * Appends the sections to {@code object}, which must be written before this builder is closed.
   *
   * @param router used if the table has tenants
   * @param tablePartition used otherwise
   */
  List<Section> buildSections(
      Function<Value, RowLayout.Route> router,
      PartitionId tablePartition,
      int maxSectionRowCount,
      ObjectWriter object) {
    BitSet omittedRows = input.findOmittedRows(budget);
    RowLayout whole =
        findRows(ObjectBuilder::isTenantColumn) instanceof ColumnRows tenants
            ? RowLayout.divideRows(
                tenants,
                () -> findRows(StoredColumn::isShardKey),
                router,
                omittedRows,
                outputBudget)
            : RowLayout.keepRows(tablePartition, input.getRowCount(), omittedRows, outputBudget);
    if (whole.runs().isEmpty()) {
      return List.of();
    }
    ColumnRows times = findRows(column -> column.role() == StoredColumn.Role.TIME);
    RowLayout layout =
        (times == null ? whole : whole.sortRuns(times, outputBudget)).limitRuns(maxSectionRowCount);
    List<SectionWriter> writers =
        layout.runs().stream()
            .map(run -> new SectionWriter(run.getRowCount(), outputBudget))
            .toList();
    encodeColumns(layout, writers);
    List<Int64Range> rowIdRanges = encodeRowIds(layout, writers);

    List<Section> sections = new ArrayList<>();
    for (int index = 0; index < writers.size(); index++) {
      Run run = layout.runs().get(index);
      Extent directory = writers.get(index).appendSection(object);
      sections.add(
          new Section(
              run.partition(),
              run.tenant(),
              run.getRowCount(),
              times == null ? Int64Range.ALL : timeRanges.get(index),
              rowIdRanges.get(index),
              directory,
              Math.toIntExact(object.getByteCount() - directory.offset()),
              writers.get(index).getMaxStringBytes()));
    }
    return sections;
  }

  @Override
  public void close() {
    decodedColumns.values().forEach(column -> column.budget().close());
    outputBudget.close();
  }

  private @Nullable ColumnRows findRows(Predicate<StoredColumn> selector) {
    return input.listColumns().stream()
        .filter(selector)
        .findFirst()
        .map(this::getRows)
        .orElse(null);
  }

  private ColumnRows getRows(StoredColumn column) {
    DecodedColumn decoded = decodedColumns.get(column);
    if (decoded == null) {
      ScratchBudget scratch = new ScratchBudget(budget);
      try {
        decoded =
            new DecodedColumn(
                input.readColumn(column, RowOrder.keepOrder(input.getRowCount()), scratch),
                scratch);
      } catch (RuntimeException failure) {
        scratch.close();
        throw failure;
      }
      decodedColumns.put(column, decoded);
    }
    return decoded.rows();
  }

  /** Starts with the columns that are in memory already. */
  private void encodeColumns(RowLayout layout, List<SectionWriter> writers) {
    List<StoredColumn> columns = new ArrayList<>(decodedColumns.keySet());
    columns.addAll(input.listColumns());
    Set<Long> encodedIds = new HashSet<>();
    for (StoredColumn column : columns) {
      if (encodedIds.add(column.id())) {
        encodeColumn(column, layout, writers);
        if (decodedColumns.remove(column) instanceof DecodedColumn decoded) {
          decoded.budget().close();
        }
      }
    }
  }

  private void encodeColumn(StoredColumn column, RowLayout layout, List<SectionWriter> writers) {
    boolean isTenant = isTenantColumn(column);
    if (isTenant && layout.runs().stream().allMatch(run -> run.tenant() != null)) {
      return;
    }
    boolean isIdentifier = hasTenants && TableLayout.isIdentifierName(column.name());
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      ColumnRows rows =
          decodedColumns.get(column) instanceof DecodedColumn decoded
              ? decoded.rows().reorderRows(layout.order(), scratch)
              : input.readColumn(column, layout.order(), scratch);
      RunEncoder encoder = rows.createEncoder(layout.findMaxRunLength(), scratch);
      for (int index = 0; index < writers.size(); index++) {
        Run run = layout.runs().get(index);
        if (column.role() == StoredColumn.Role.TIME) {
          timeRanges.add(rows.measureSortedRows(run.start(), run.end()));
        }
        if (!isTenant || run.tenant() == null) {
          policy.addColumn(column, isIdentifier, run, encoder, writers.get(index));
        }
      }
    }
  }

  /** Adds the column of row ids to each section, and returns their bounds. */
  private List<Int64Range> encodeRowIds(RowLayout layout, List<SectionWriter> writers) {
    List<Int64Range> ranges = new ArrayList<>();
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      long[] rowIds = input.readRowIds(layout.order(), scratch);
      RunEncoder encoder = RunEncoder.createForWords(rowIds, layout.findMaxRunLength(), scratch);
      for (int index = 0; index < writers.size(); index++) {
        Run run = layout.runs().get(index);
        ranges.add(subtractLowestId(rowIds, run.start(), run.end()));
        writers
            .get(index)
            .addColumn(
                SectionDirectory.ROW_ID_COLUMN, encoder.encodeNumbers(run.start(), run.end()));
      }
    }
    return ranges;
  }

  /** Replaces {@code rowIds[start, end)} with their distances, and returns their former bounds. */
  private static Int64Range subtractLowestId(long[] rowIds, int start, int end) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = start; row < end; row++) {
      min = Math.min(min, rowIds[row]);
      max = Math.max(max, rowIds[row]);
    }
    for (int row = start; row < end; row++) {
      rowIds[row] -= min;
    }
    return new Int64Range(min, max);
  }

  private static boolean isTenantColumn(StoredColumn column) {
    return column.role() == StoredColumn.Role.TENANT;
  }
}
