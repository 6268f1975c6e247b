package io.sluice.storage.store;

import org.jspecify.annotations.Nullable;

/**
 * What a store knows of the changes during one pass over a directory. Times are those of the
 * store's clock, or {@link #UNKNOWN_TIME}.
 *
 * @param startNanos each object with an earlier arrival time had arrived when the pass started
 * @param endNanos no object that arrived before the end of the pass has a later arrival time
 * @param continuation null if the store passes nothing on to the next pass
 */
public record ListingPass(
    Change change, long startNanos, long endNanos, @Nullable Continuation continuation) {
  public static final long UNKNOWN_TIME = Long.MIN_VALUE;

  /** The arrival time of an object whose modification time may be long before its arrival. */
  public static final long BACKDATED_TIME = UNKNOWN_TIME + 1;

  /** A pass of a store that has neither directories nor a precise clock. */
  public static final ListingPass UNTIMED =
      new ListingPass(Change.NONE_KNOWN, UNKNOWN_TIME, UNKNOWN_TIME, null);

  /** What a store keeps of a pass for {@link ObjectStore#visitObjectsAgain}. */
  public interface Continuation {}

  /** In ascending order of severity. */
  public enum Change {
    NONE_KNOWN,

    /** An entry of a directory, possibly a hidden one, may have been added or removed. */
    ENTRY_CHANGED,

    /** A directory was moved, replaced or deleted. */
    DIRECTORY_MOVED,

    /** The listed directory itself was not found. */
    ROOT_MISSING
  }
}
