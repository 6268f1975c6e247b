package io.sluice.storage.segment;

/** Ends a background load whose rows their first owner has yet to load. The load is repeated. */
public final class CopyPendingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CopyPendingException(int bucket) {
    super("the first owner has not loaded bucket=" + bucket, null, false, false);
  }
}
