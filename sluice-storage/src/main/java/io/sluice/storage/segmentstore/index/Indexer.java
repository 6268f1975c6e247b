package io.sluice.storage.segmentstore.index;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RunEncoder;
import io.sluice.storage.segmentstore.format.ObjectWriter;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.format.SectionWriter;
import io.sluice.storage.segmentstore.manifest.IndexedBatch;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.segmentstore.manifest.StoredColumn;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.ReadFailure;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.store.MemoryBudget;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Decodes file parts into level-0 objects, one for each piece of their rows. Thread-safe.
 *
 * <p>A piece is as large as the memory allows, since a partition gets a section from each.
 */
public final class Indexer {
  /** A column of strings is decoded and encoded in arrays that grow, and then copied. */
  static final int COPIES_PER_DECODED_STRING = 5;

  private static final int MAX_PIECE_ROW_COUNT = 1 << 23;

  /** A compaction takes whole sections, so this bounds the least memory that it needs. */
  private static final int MAX_SECTION_ROW_COUNT = 1 << 19;

  private static final int ENCODED_BYTES_PER_VALUE = 2;

  private final SegmentStore store;
  private final FooterCache footers;
  private final LongSupplier objectIds;

  /**
   * The outcome of a task.
   *
   * @param batch the parts that could be read
   * @param failedParts the others, by id. Queries read them from their files
   */
  public record Result(IndexedBatch batch, Map<Long, ReadFailure> failedParts) {
    public void encode(ByteBuf output) {
      batch.encode(output);
      output.writeInt(failedParts.size());
      failedParts.forEach((partId, failure) -> {
        output.writeLong(partId).writeBoolean(failure.isDenial());
        WirePrimitives.writeText(output, failure.sqlState().name());
        WirePrimitives.writeText(output, failure.message());
      });
    }

    public static Result decode(ByteBuf input) {
      IndexedBatch batch = IndexedBatch.decode(input);
      Map<Long, ReadFailure> failures = new LinkedHashMap<>();
      for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
        long partId = input.readLong();
        boolean isDenial = input.readBoolean();
        SqlState state = SqlState.valueOf(WirePrimitives.readText(input));
        failures.put(partId, new ReadFailure(state, WirePrimitives.readText(input), isDenial));
      }
      return new Result(batch, failures);
    }
  }

  /** Creates an indexer. {@code objectIds} is a thread-safe source of random numbers. */
  public Indexer(SegmentStore store, FooterCache footers, LongSupplier objectIds) {
    this.store = store;
    this.footers = footers;
    this.objectIds = objectIds;
  }

  /**
   * Writes the stored rows of {@code parts}, of which there are under 2^31. Blocks. It throws for a
   * failure of the store or the budget, and reports those of files in the result.
   *
   * @param maxMemoryBytes what it aims to reserve at most. A single long value may need more, and
   *     the readers of a row group that spans several pieces as much again
   */
  public Result indexParts(
      IndexedTable table,
      PartitionMap map,
      List<FilePart> parts,
      long maxMemoryBytes,
      MemoryBudget budget) {
    try (PartReader reader = new PartReader(table, parts, footers, maxMemoryBytes, budget)) {
      List<Section> sections =
          new Task(reader, table, map, parts.getFirst().id(), maxMemoryBytes, budget).writePieces();
      return new Result(
          new IndexedBatch(reader.listColumns(), reader.describeParts(), sections), Map.of());
    } catch (PartReader.SourceException exception) {
      if (parts.size() == 1) {
        return new Result(
            new IndexedBatch(List.of(), List.of(), List.of()),
            Map.of(parts.getFirst().id(), ReadFailure.summarizeException(exception.failure)));
      }
    }
    int middle = parts.size() / 2;
    Result first = indexParts(table, map, parts.subList(0, middle), maxMemoryBytes, budget);
    Result second =
        indexParts(table, map, parts.subList(middle, parts.size()), maxMemoryBytes, budget);
    Map<Long, ReadFailure> failures = new LinkedHashMap<>(first.failedParts());
    failures.putAll(second.failedParts());
    return new Result(first.batch().appendBatch(second.batch()), failures);
  }

  /** Level 0 is read about once, so it has neither shared dictionaries nor compressed strings. */
  private static void addColumn(
      StoredColumn column,
      boolean isIdentifier,
      RowLayout.Run run,
      RunEncoder encoder,
      SectionWriter section) {
    section.addColumn(
        column.id(),
        encoder.encodeRun(
            run.start(), run.end(), RunEncoder.DictionaryUse.IF_REPEATED, isIdentifier, false));
  }

  /** One attempt at some parts. */
  private final class Task {
    private final PartReader reader;
    private final PartitionMap map;
    private final List<PartitionId.Table> tablePartitions;
    private final long firstPartId;
    private final long maxMemoryBytes;
    private final MemoryBudget budget;

    /** The memory that a row needs apart from its strings. */
    private final long fixedRowBytes;

    Task(
        PartReader reader,
        IndexedTable table,
        PartitionMap map,
        long firstPartId,
        long maxMemoryBytes,
        MemoryBudget budget) {
      this.reader = reader;
      this.map = map;
      this.tablePartitions = map.listTablePartitions(table.computeTableId());
      this.firstPartId = firstPartId;
      this.maxMemoryBytes = maxMemoryBytes;
      this.budget = budget;
      // The scratch memory peaks while the rows are sorted, before any column is encoded.
      long encodedBytes = (long) ENCODED_BYTES_PER_VALUE * reader.listColumns().size();
      this.fixedRowBytes =
          (long) reader.estimateFetchedBytes()
              + Math.max(
                  ObjectBuilder.SCRATCH_BYTES_PER_ROW,
                  ObjectBuilder.SCRATCH_BYTES_PER_ROW / 2 + encodedBytes);
    }

    List<Section> writePieces() {
      int rowCount = reader.getIndex().getRowCount();
      int plannedRowCount = planPieceRows();
      List<Section> sections = new ArrayList<>();
      int maxRowCount = plannedRowCount;
      for (Interval piece = openPiece(0, maxRowCount); piece.start() < rowCount; ) {
        ObjectWriter object = new ObjectWriter(objectIds.getAsLong());
        try (ObjectBuilder builder =
            new ObjectBuilder(selectInput(piece), Indexer::addColumn, budget)) {
          sections.addAll(
              builder.buildSections(
                  this::routeTenant, chooseTablePartition(piece), MAX_SECTION_ROW_COUNT, object));
          maxRowCount = Math.min(plannedRowCount, maxRowCount + Math.ceilDiv(maxRowCount, 4));
          // The next piece arrives while this one is written.
          piece = openPiece(piece.end(), maxRowCount);
          object.writeObject(store);
        } catch (PartReader.OversizedPieceException exception) {
          maxRowCount = Math.max(1, exception.rowCount / 2);
          piece = openPiece(piece.start(), maxRowCount);
        }
      }
      return sections;
    }

    /** Chooses the piece that begins at {@code start}, and starts to fetch it. */
    private Interval openPiece(int start, int maxRowCount) {
      int end = choosePieceEnd(start, maxRowCount);
      if (start < end) {
        reader.fetchRows(start, end, maxMemoryBytes / 2);
      }
      return new Interval(start, end);
    }

    private int planPieceRows() {
      DoubleSummaryStatistics stringBytes =
          IntStream.range(0, reader.listColumns().size())
              .mapToDouble(reader::estimateStringBytes)
              .summaryStatistics();
      double rowBytes =
          (double) fixedRowBytes
              + stringBytes.getSum()
              + (COPIES_PER_DECODED_STRING - 1) * Math.max(0, stringBytes.getMax());
      return Math.clamp((long) ((double) maxMemoryBytes / rowBytes), 1, MAX_PIECE_ROW_COUNT);
    }

    /** Makes the remaining pieces equal, and ends one with a row group if that is near. */
    private int choosePieceEnd(int start, int maxRowCount) {
      RowGroupIndex index = reader.getIndex();
      int remaining = index.getRowCount() - start;
      if (remaining <= maxRowCount) {
        return index.getRowCount();
      }
      int end = start + Math.ceilDiv(remaining, Math.ceilDiv(remaining, maxRowCount));
      int rowGroup = index.findRowGroup(end - 1);
      if (index.getFirstRow(rowGroup + 1) - start <= maxRowCount) {
        return index.getFirstRow(rowGroup + 1);
      }
      return index.getFirstRow(rowGroup) - start > maxRowCount / 2
          ? index.getFirstRow(rowGroup)
          : end;
    }

    private RowInput selectInput(Interval piece) {
      // Footers understate strings that are decoded from prefixes or nested values.
      long stringMemoryBytes =
          Math.max(maxMemoryBytes / 2, maxMemoryBytes - fixedRowBytes * piece.getLength());
      return reader.selectPiece(
          piece.start(), piece.end(), stringMemoryBytes / (COPIES_PER_DECODED_STRING - 1));
    }

    private PartitionId chooseTablePartition(Interval piece) {
      long hash = VectorHasher.hashWords(firstPartId, piece.start());
      return tablePartitions.get(Math.floorMod(hash, tablePartitions.size()));
    }

    private RowLayout.Route routeTenant(Value tenant) {
      List<PartitionId.Tenants> partitions = map.listTenantPartitions(tenant);
      return new RowLayout.Route(partitions, 0, partitions.size());
    }
  }
}
