package io.sluice.ingest.table;

import java.util.function.Consumer;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitFailedException;

/** The sequence of one table's metadata versions. Calls block, and are thread-safe. */
@FunctionalInterface
public interface TableLog {
  /**
   * Returns a durable version that was the latest at some time during the call.
   *
   * @throws io.sluice.runtime.error.QueryException 42P01 if the table does not exist
   */
  Head loadHead();

  /** Completes what a writer that failed after its commit has left undone for other engines. */
  default void repairHint() {}

  /**
   * One version.
   *
   * @param committer durably makes its argument the next version. It throws {@link
   *     CommitFailedException} on a conflict. No exception, not even that one, proves that the
   *     commit has not happened: the reply to an earlier transmission may have been lost.
   */
  record Head(TableMetadata metadata, Consumer<TableMetadata> committer) {}
}
