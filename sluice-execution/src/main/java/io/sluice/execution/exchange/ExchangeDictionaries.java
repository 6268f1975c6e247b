package io.sluice.execution.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.GrowingDictionary;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.FastPath;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.QueryMemory;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One dictionary on this node for each text column of an exchange. Local producers and received
 * frames both add to it, so a consumer gets the codes of one dictionary, however many its producers
 * had. A column whose strings are long, unique or too many becomes flat again. Thread-safe.
 *
 * <p>Consumers may keep codes, so the memory stays reserved until the attempt ends.
 */
final class ExchangeDictionaries {
  /**
   * Dictionaries cannot be spilled. The strings that this node chooses to add may take this
   * fraction of the query's limit, and so may the entries of all incoming streams.
   */
  private static final int QUERY_LIMIT_DIVISOR = 128;

  /** A batch of such strings is safe to decode at once. */
  private static final int MAX_STRING_BYTES = 1024;

  /** From this many entries, flat strings stay flat if nearly each of them has added one. */
  private static final int SAMPLE_ENTRY_COUNT = 1 << 13;

  /**
   * A partial aggregation by one key emits each string once for each table. Codes gain something
   * only if it emits more rows than a table is likely to have.
   */
  private static final int MIN_STATE_COUNT = 1 << 16;

  private static final class CodedColumn {
    final GrowingDictionary dictionary = new GrowingDictionary();
    final AtomicLong offeredRowCount = new AtomicLong();
    volatile boolean isAbandoned;
  }

  private final ExchangeDefinition definition;
  private final long limitBytes;
  private final @Nullable CodedColumn[] columns;

  @GuardedBy("this")
  private final MemoryAccount memory;

  ExchangeDictionaries(ExchangeDefinition definition, QueryMemory memory) {
    this.definition = definition;
    this.limitBytes = memory.getMaxBytes() / QUERY_LIMIT_DIVISOR;
    this.memory = memory.createAccount();
    this.columns = new CodedColumn[definition.types().size()];
    definition.codedColumns().stream().forEach(index -> columns[index] = new CodedColumn());
  }

  /** Returns the bytes of entries that all streams to one node may carry together. */
  long getStreamLimitBytes() {
    return limitBytes;
  }

  Dictionary getLatestVersion(int columnIndex) {
    return getColumn(columnIndex).dictionary.getLatestVersion();
  }

  boolean hasDictionary(int columnIndex, Dictionary dictionary) {
    return columns[columnIndex] != null && getLatestVersion(columnIndex).sharesCodes(dictionary);
  }

  /** Returns whether to try {@link #tryEncodeRows} with a column of {@code batch}. */
  boolean shouldEncode(Batch batch, int columnIndex) {
    CodedColumn column = columns[columnIndex];
    if (column == null || column.isAbandoned) {
      return false;
    }
    long previousRowCount = column.offeredRowCount.getAndAdd(batch.getRowCount());
    if (definition.hasStatesOfOneKey()
        && (batch.hasUniqueKeys() || previousRowCount < MIN_STATE_COUNT)) {
      return false;
    }
    ColumnVector vector = batch.getColumn(columnIndex);
    int entryCount = getLatestVersion(columnIndex).getEntryCount();
    if (VectorRows.getMaxValueBytes(vector) > MAX_STRING_BYTES
        || (vector instanceof FlatVector
            && entryCount >= SAMPLE_ENTRY_COUNT
            && entryCount > previousRowCount - previousRowCount / 16)) {
      abandonColumn(column);
    }
    return !column.isAbandoned;
  }

  /** Counts the rows of a frame, whose entries would otherwise make local rows appear unique. */
  void recordReceivedRows(int columnIndex, int rowCount) {
    getColumn(columnIndex).offeredRowCount.addAndGet(rowCount);
  }

  /** Writes the codes of the listed rows, unless their new strings exceed the limit. */
  boolean tryEncodeRows(int columnIndex, BytesVector strings, int[] rows, int count, int[] codes) {
    CodedColumn column = getColumn(columnIndex);
    boolean isEncoded =
        column.dictionary.tryEncodeRows(strings, rows, count, codes, this::tryReserveBytes);
    if (!isEncoded) {
      abandonColumn(column);
    }
    return isEncoded;
  }

  /** Writes the codes of at most a batch of {@code entries}, to which a stream's frames refer. */
  void encodeEntries(int columnIndex, BytesVector entries, int[] codes) {
    var _ =
        getColumn(columnIndex)
            .dictionary
            .tryEncodeRows(
                entries,
                VectorRows.getIdentity(),
                entries.getRowCount(),
                codes,
                this::reserveBytes);
  }

  synchronized void close() {
    memory.releaseAll();
  }

  private static void abandonColumn(CodedColumn column) {
    FastPath.ABANDONED_EXCHANGE_CODES.recordUse();
    column.isAbandoned = true;
  }

  private synchronized boolean tryReserveBytes(long byteCount) {
    return memory.getReservedBytes() + byteCount <= limitBytes && memory.tryReserve(byteCount);
  }

  private synchronized boolean reserveBytes(long byteCount) {
    memory.reserve(byteCount);
    return true;
  }

  private CodedColumn getColumn(int index) {
    return Objects.requireNonNull(columns[index]);
  }
}
