package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.source.FileDefect;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.FileSchema;
import io.sluice.storage.source.HivePartitions;
import io.sluice.storage.source.ReadFailure;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.ThrottlingTimeout;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One version of a file that belongs to a table. An unchanged file keeps its instance. */
sealed interface TableFile {
  int CONCURRENT_FOOTER_READS = 96;

  /**
   * For this long, a read error keeps the table's previous state. Then it affects only its file.
   */
  Duration READ_ERROR_TIMEOUT = Duration.ofSeconds(10);

  /** The next refresh repeats a throttled read, and meanwhile other files must not wait for it. */
  Duration THROTTLING_TIMEOUT = Duration.ofSeconds(3);

  StoredObject object();

  static Parsed readFooter(StoredObject object, TableContext context) {
    ParquetFooter footer =
        ThrottlingTimeout.runWithTimeout(
            THROTTLING_TIMEOUT, () -> context.footers().getFooter(object));
    // A table format states its partition values itself.
    Set<String> overriddenKeys =
        object.isImmutable()
            ? Set.of()
            : HivePartitions.findOverriddenKeys(context.location(), object.location(), footer);
    Parsed file =
        new Parsed(
            CatalogFile.summarizeFooter(object, footer, overriddenKeys),
            FileSchema.summarizeFooter(footer));
    context.reservation().addFooter(file);
    return file;
  }

  /** Returns what a file keeps of {@code failure}, and reserves its memory. */
  static ReadFailure retainFailure(QueryException failure, TableContext context) {
    ReadFailure summary = ReadFailure.summarizeException(failure);
    context.reservation().addFailure(summary);
    return summary;
  }

  /** Throws {@code failure} if it is a lack of memory, which fails the refresh and not one file. */
  static void rethrowRefusal(QueryException failure) {
    if (failure.getSqlState() == SqlState.OUT_OF_MEMORY) {
      throw failure;
    }
  }

  /** Returns whether repeating the read that ended with {@code failure} may succeed. */
  static boolean isTransient(QueryException failure) {
    return isTransient(failure.getSqlState());
  }

  static boolean isTransient(SqlState sqlState) {
    return sqlState == SqlState.IO_ERROR
        || sqlState == SqlState.UNDEFINED_FILE
        || sqlState == SqlState.SNAPSHOT_TOO_OLD;
  }

  /** A file whose footer has been read. */
  record Parsed(CatalogFile summary, FileSchema schema) implements TableFile {
    @Override
    public StoredObject object() {
      return summary.object();
    }
  }

  /**
   * A file whose footer cannot be read.
   *
   * @param ranges what a table format knows of the file's values, by column index
   */
  record Unreadable(
      StoredObject object,
      ReadFailure failure,
      long firstFailureNanos,
      FileOverlay overlay,
      Map<Integer, FileDefect.ValueRange> ranges)
      implements TableFile {
    /**
     * Returns the time since which a file has been unreadable, given its {@code previous} state.
     */
    static long getFirstFailureNanos(@Nullable TableFile previous, Clock clock) {
      return previous instanceof Unreadable unreadable
          ? unreadable.firstFailureNanos
          : clock.getNanos();
    }
  }
}
