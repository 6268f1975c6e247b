package io.sluice.storage.source;

import io.sluice.columnar.FlatVector;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.CacheMemory;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one file with the statistics that exclude its rows unread: its footer's of the tenant
 * and time columns, and the ranges that a table format states. Calls block. For one thread.
 */
public final class FileVerifier implements MemoryBudget, AutoCloseable {
  private final FileBinder binder;
  private final StoredObject object;
  private final FooterCache footers;
  private final ColumnBinding[] bindings;
  private final CacheMemory memory;
  private final AtomicLong reservedBytes = new AtomicLong();
  private boolean areRangesValid = true;

  public FileVerifier(
      FileBinder binder,
      StoredObject object,
      FileSchema schema,
      FileOverlay overlay,
      FooterCache footers) {
    this.binder = binder;
    this.object = object;
    this.footers = footers;
    this.bindings = binder.bindColumns(object, schema, overlay);
    this.memory = footers.getVerificationMemory();
  }

  /**
   * Returns whether no statistic of the footer exceeds {@code ranges}, which are by column index.
   */
  public boolean verifyFooter(Map<Integer, FileDefect.ValueRange> ranges) {
    List<RowGroup> rowGroups = footers.getFooter(object).rowGroups();
    return ranges.entrySet().stream()
        .allMatch(entry -> {
          ColumnBinding binding = bindings[entry.getKey()];
          return rowGroups.stream()
              .map(binding::getStatistics)
              .allMatch(chunk ->
                  chunk.nullCount() <= 0
                      && Stream.of(chunk.min(), chunk.max())
                          .allMatch(bound ->
                              bound.isNull()
                                  || entry.getValue().containsValue(binding.type(), bound)));
        });
  }

  /**
   * Decodes the tenant and time columns and those of {@code ranges}, and returns whether all rows
   * lie within these. Fails with a {@link StatisticsContradiction} if a row contradicts the footer.
   */
  public boolean verifyRows(Map<Integer, FileDefect.ValueRange> ranges) {
    Set<Integer> columnIndexes = new TreeSet<>(ranges.keySet());
    IntStream.of(binder.layout().tenantColumnIndex(), binder.layout().timeColumnIndex())
        .filter(index -> index >= 0 && bindings[index] instanceof ColumnBinding.Stored)
        .forEach(columnIndexes::add);
    if (columnIndexes.isEmpty()) {
      return true;
    }
    ParquetFooter footer = binder.dropUntrustedStatistics(footers.getFooter(object));
    for (int index : columnIndexes) {
      FileDefect.ValueRange range = ranges.get(index);
      List<RowGroup> rowGroups =
          footer.rowGroups().stream()
              .filter(rowGroup ->
                  range != null || bindings[index].getStatistics(rowGroup).mayExcludeRows())
              .toList();
      var _ =
          footers
              .getContradictions()
              .runDecoder(
                  binder.location(),
                  footer.writerHash(),
                  () -> {
                    readChunks(rowGroups, bindings[index], range);
                    return areRangesValid;
                  });
    }
    return areRangesValid;
  }

  @Override
  public void reserve(long bytes) {
    while (!memory.tryReserve(bytes)) {
      if (!memory.evictCaches(bytes)) {
        throw new QueryException(
            SqlState.OUT_OF_MEMORY,
            "no memory for byte_count=%d to verify file \"%s\""
                .formatted(bytes, object.location()));
      }
    }
    reservedBytes.addAndGet(bytes);
  }

  @Override
  public void release(long bytes) {
    reservedBytes.addAndGet(-bytes);
    memory.release(bytes);
  }

  @Override
  public void close() {
    memory.release(reservedBytes.getAndSet(0));
  }

  /** Omits the chunks that cannot be decoded. */
  private void readChunks(
      List<RowGroup> rowGroups, ColumnBinding binding, FileDefect.@Nullable ValueRange range) {
    try {
      new BatchReader(footers.getStore(), this)
          .readBatches(
              object,
              rowGroups,
              List.of(binding),
              (batch, _, _) ->
                  areRangesValid &=
                      range == null
                          || range.containsRows(binding.type(), (FlatVector) batch.getColumn(0)));
    } catch (QueryException failure) {
      if (!VerifiedChunks.preventsVerification(failure)) {
        throw failure;
      } else if (rowGroups.size() > 1) {
        rowGroups.forEach(rowGroup -> readChunks(List.of(rowGroup), binding, range));
      }
    }
  }
}
