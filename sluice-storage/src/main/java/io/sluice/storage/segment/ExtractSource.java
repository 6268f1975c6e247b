package io.sluice.storage.segment;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The workers that read files for each other. Thread-safe. */
@FunctionalInterface
public interface ExtractSource {
  /** The source of a worker that decodes all chunks itself. */
  ExtractSource NONE = (_, _) -> CompletableFuture.completedFuture(Optional.empty());

  /**
   * Returns the encoded reply, or an empty optional if its worker cannot supply it, for whatever
   * reason. The future completes within a bounded time, and never exceptionally.
   */
  CompletableFuture<Optional<byte[]>> sendRequest(PeerRequest request, RequestPriority priority);

  /** The same for a scan. The request with the least {@code slackNanos} is answered first. */
  default CompletableFuture<Optional<byte[]>> sendScanRequest(
      ExtractRequest request, long slackNanos) {
    return sendRequest(request, RequestPriority.DEMAND);
  }
}
