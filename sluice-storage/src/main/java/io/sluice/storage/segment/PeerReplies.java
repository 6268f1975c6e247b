package io.sluice.storage.segment;

/**
 * The replies to a request for an extract or a copy that ask a background load to try again later.
 * They are shorter than any extract.
 */
public final class PeerReplies {
  private static final byte PENDING = 0;
  private static final byte BUSY = 1;

  private PeerReplies() {}

  /** Returns the reply of a first owner that has yet to load the rows. */
  public static byte[] createPending() {
    return new byte[] {PENDING};
  }

  /** Returns the reply of a worker that has no memory for the request at the moment. */
  public static byte[] createBusy() {
    return new byte[] {BUSY};
  }

  public static boolean isPending(byte[] reply) {
    return reply.length == 1 && reply[0] == PENDING;
  }

  public static boolean isBusy(byte[] reply) {
    return reply.length == 1 && reply[0] == BUSY;
  }
}
