package io.sluice.storage.cache.load;

import io.sluice.runtime.io.BlockingCalls;
import io.sluice.storage.cache.group.PartDeletes;
import io.sluice.storage.segment.DeleteRequest;
import io.sluice.storage.segment.ExtractSource;
import io.sluice.storage.segment.RequestPriority;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds deleted rows together with the other workers. An equality delete needs the key columns of
 * all data files that may contain a key, so without that each worker would read them.
 */
record SharedDeleteReader(ExtractSource peers, int peerCount, FooterCache footers)
    implements PartDeletes.Reader {
  /** Each request reads the delete files again. */
  private static final int MAX_REQUEST_COUNT = 16;

  /** Afterwards this worker reads the remaining parts itself: queries are waiting for them. */
  private static final Duration MAX_WAIT_TIME = Duration.ofSeconds(2);

  private record PendingRequest(DeleteRequest request, CompletableFuture<Optional<byte[]>> reply) {}

  @Override
  public List<RoaringBitmap> findDeletedRows(TableDefinition table, List<FilePart> parts) {
    int requestCount = Math.clamp(peerCount, 1, MAX_REQUEST_COUNT);
    List<PendingRequest> pendingRequests =
        parts.stream()
            .collect(Collectors.groupingBy(part -> Math.floorMod(part.id(), requestCount)))
            .values()
            .stream()
            .map(share -> sendRequest(new DeleteRequest(table, share)))
            .toList();

    Map<Long, RoaringBitmap> rowsByPart = new HashMap<>();
    List<FilePart> unanswered = new ArrayList<>();
    for (PendingRequest pending : pendingRequests) {
      DeleteRequest request = pending.request();
      BlockingCalls.awaitResult(pending.reply())
          .ifPresentOrElse(
              reply -> putRows(request.parts(), request.decodeReply(reply), rowsByPart),
              () -> unanswered.addAll(request.parts()));
    }
    putRows(unanswered, table.findDeletedRows(unanswered, footers), rowsByPart);
    return parts.stream().map(part -> rowsByPart.get(part.id())).toList();
  }

  private PendingRequest sendRequest(DeleteRequest request) {
    return new PendingRequest(
        request,
        peers
            .sendRequest(request, RequestPriority.DEMAND)
            .copy()
            .completeOnTimeout(Optional.empty(), MAX_WAIT_TIME.toNanos(), TimeUnit.NANOSECONDS));
  }

  private static void putRows(
      List<FilePart> parts, List<RoaringBitmap> rows, Map<Long, RoaringBitmap> rowsByPart) {
    for (int index = 0; index < parts.size(); index++) {
      rowsByPart.put(parts.get(index).id(), rows.get(index));
    }
  }
}
