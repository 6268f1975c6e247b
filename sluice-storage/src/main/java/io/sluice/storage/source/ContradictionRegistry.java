package io.sluice.storage.source;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writers whose statistics this node has found wrong. It refuses each later scan that trusts
 * one, so a contradiction that a background load or another coordinator's query has found reaches
 * every coordinator that scans the table here. Thread-safe.
 */
final class ContradictionRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContradictionRegistry.class);

  private final Map<String, Set<Long>> writerHashesByTable = new ConcurrentHashMap<>();

  /**
   * Runs {@code decoder} on a file of {@code writerHash}, and records a contradiction that it
   * throws.
   */
  <T> T runDecoder(String tableLocation, long writerHash, Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (QueryException failure) {
      if (failure.getSqlState() != SqlState.INDEX_CORRUPTED) {
        throw failure;
      }
      if (writerHashesByTable
          .computeIfAbsent(tableLocation, _ -> ConcurrentHashMap.newKeySet())
          .add(writerHash)) {
        LOGGER.warn(
            "table \"{}\" no longer uses the statistics of a writer: {}",
            tableLocation,
            failure.getMessage());
      }
      throw createError(tableLocation, writerHash, failure.getMessage());
    }
  }

  /** Fails if {@code binder} trusts a writer that has been contradicted in its table. */
  void checkTrustedWriters(FileBinder binder) {
    for (long writerHash : writerHashesByTable.getOrDefault(binder.location(), Set.of())) {
      if (!binder.untrustedWriters().contains(writerHash)) {
        throw createError(
            binder.location(), writerHash, "an earlier read has found a row that contradicts them");
      }
    }
  }

  private static QueryException createError(String tableLocation, long writerHash, String reason) {
    return new StatisticsContradiction(StatisticsContradiction.hashTable(tableLocation), writerHash)
        .createError(reason);
  }
}
