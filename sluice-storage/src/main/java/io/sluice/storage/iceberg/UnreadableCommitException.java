package io.sluice.storage.iceberg;

import io.sluice.runtime.error.QueryException;

/**
 * The cause of a failure that is no outage: the store has answered that a metadata file, a manifest
 * list or a manifest is missing or denied, or its content is damaged, or that the directory of all
 * tables is deleted. A writer may still repair it.
 */
public final class UnreadableCommitException extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean isPersistent;

  private UnreadableCommitException(QueryException failure, boolean isPersistent) {
    super(failure);
    this.isPersistent = isPersistent;
  }

  /** Returns {@code failure} with such a cause, and the same SQLSTATE and message. */
  public static QueryException markFailure(QueryException failure, boolean isPersistent) {
    return new QueryException(
        failure.getSqlState(),
        failure.getMessage(),
        new UnreadableCommitException(failure, isPersistent));
  }

  public static boolean isCauseOf(QueryException failure) {
    return failure.getCause() instanceof UnreadableCommitException;
  }

  /** Returns whether {@code failure} is that of a commit whose repair is no longer expected. */
  public static boolean isPersistentCauseOf(QueryException failure) {
    return failure.getCause() instanceof UnreadableCommitException cause && cause.isPersistent;
  }
}
