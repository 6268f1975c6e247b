package io.sluice.storage.segmentstore.read;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.log.ManifestLog;
import io.sluice.storage.segmentstore.object.SegmentStore;

/** The errors after which a query can still read its rows from their files. */
public final class StoreErrors {
  private static final String STORE_NAME = "segment store";
  private static final String OUTDATED_PREFIX = "the " + STORE_NAME + " has purged rows of ";

  private static final String WRONG_CHECKSUM = "has a wrong checksum";

  private StoreErrors() {}

  /** Returns whether {@code error} is one of the segment store, and not of a table's files. */
  public static boolean concernsStore(QueryException error) {
    return error.getSqlState() != SqlState.OUT_OF_MEMORY
        && String.valueOf(error.getMessage()).contains(STORE_NAME);
  }

  /** Returns whether a later version of the table's log avoids {@code error}. */
  public static boolean isOutdated(QueryException error) {
    return String.valueOf(error.getMessage()).contains(OUTDATED_PREFIX);
  }

  /** Returns whether {@code error} reports an object of the store whose bytes have changed. */
  static boolean isCorruption(QueryException error) {
    return SegmentStore.isDamage(error)
        && (error.getMessage().contains(WRONG_CHECKSUM)
            || error.getMessage().contains(ManifestLog.OTHER_HISTORY));
  }

  static QueryException createOutdatedError(long version, long purgedVersion) {
    return new QueryException(
        SqlState.INDEX_CORRUPTED,
        "%slog_version=%d: purged_version=%d".formatted(OUTDATED_PREFIX, version, purgedVersion));
  }

  static QueryException createMissingColumnError(Section section, long columnId) {
    return new QueryException(
        SqlState.INDEX_CORRUPTED,
        "object %016x of the %s lacks column %016x"
            .formatted(section.directory().objectId(), STORE_NAME, columnId));
  }
}
