package io.sluice.cluster.api;

/** A PostgreSQL client connection. Its methods may be called from any thread. */
public interface Backend {
  SessionState getSessionState();

  BackendSnapshot takeSnapshot();

  /** Compares a CancelRequest's key with this backend's, in constant time. */
  boolean matchesSecretKey(byte[] secretKey);

  /** Fails the running statement, if there is one, with SQLSTATE 57014. */
  void cancelStatement();

  /** Closes the connection with SQLSTATE 57P01. */
  void terminateSession();
}
