package io.sluice.storage.segment;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The workers that decode the parts of one source set. Thread-safe. */
@FunctionalInterface
public interface SliceSource {
  /**
   * Returns the encoded slice, or an empty optional if its worker cannot supply it, for whatever
   * reason. The future completes within a bounded time, and never exceptionally.
   */
  CompletableFuture<Optional<byte[]>> requestSlice(SliceRequest request);
}
