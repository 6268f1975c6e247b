package io.sluice.storage.segmentstore.log;

import java.nio.ByteBuffer;

/**
 * The states {@code T} and deltas {@code D} of a {@link ManifestLog}. Both are immutable. The log
 * adds a checksum and the format version to each encoding.
 */
public interface ManifestType<T, D> {
  /** Returns the format that the encoders write. A record of a later one is refused. */
  int getFormatVersion();

  /** Returns the state of version 0. */
  T createEmptyState();

  /** Returns the next state. Every node must get the same, and {@code state} stays valid. */
  T applyDelta(T state, D delta);

  byte[] encodeState(T state);

  T decodeState(ByteBuffer input, int formatVersion);

  byte[] encodeDelta(D delta);

  D decodeDelta(ByteBuffer input, int formatVersion);
}
