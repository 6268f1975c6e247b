package io.sluice.storage.catalog;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The health of one table, for monitoring.
 *
 * @param snapshotAge the time since the start of the last successful refresh
 * @param lastError why the last refresh failed, or else why a file is unreadable
 * @param unreadableFileCount the files that fail the queries which need them or one of their
 *     columns
 * @param skippedFileCount the visible files in the table's directory that are not part of the table
 */
public record TableStatus(
    Duration snapshotAge,
    @Nullable String lastError,
    long failedRefreshCount,
    int unreadableFileCount,
    int skippedFileCount) {}
