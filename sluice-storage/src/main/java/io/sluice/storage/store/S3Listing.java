package io.sluice.storage.store;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Repeated listings of one prefix. Each page of a listing names the next, so the first listing is
 * sequential. Later ones concurrently request overlapping pages, from keys that the previous one
 * returned, and join two pages at a key that both contain. Where there is none they continue
 * sequentially, so the result does not depend on the server's key order. Thread-safe.
 */
final class S3Listing {
  /** A page has 1,000 keys, so a range can gain 149 before it needs a second request. */
  private static final int KEYS_PER_RANGE = 850;

  private static final int CONCURRENT_REQUESTS = 32;

  private final Function<ListObjectsV2Request, ListObjectsV2Response> client;
  private final ListObjectsV2Request request;

  /** The keys after which the ranges start. The first is empty. */
  private volatile List<String> rangeKeys = List.of("");

  S3Listing(
      Function<ListObjectsV2Request, ListObjectsV2Response> client, String bucket, String prefix) {
    this.client = client;
    this.request = ListObjectsV2Request.builder().bucket(bucket).prefix(prefix).build();
  }

  /** Reports each object once, on the calling thread. */
  void visitObjects(Consumer<S3Object> visitor) {
    Iterator<ListObjectsV2Response> ranges =
        rangeKeys.stream()
            .gather(CatalogReads.mapReads(CONCURRENT_REQUESTS, this::requestRange))
            .iterator();
    ListObjectsV2Response page = ranges.next();
    ListObjectsV2Response range = page;
    List<String> nextRangeKeys = new ArrayList<>(List.of(""));
    String lastKey = "";
    boolean isSorted = true;
    int keyCount = 0;
    int startIndex = 0;
    while (true) {
      for (S3Object object : page.contents().subList(startIndex, page.contents().size())) {
        visitor.accept(object);
        isSorted &= lastKey.compareTo(object.key()) < 0;
        lastKey = object.key();
        if (++keyCount % KEYS_PER_RANGE == 0) {
          nextRangeKeys.add(lastKey);
        }
      }
      String token = page.nextContinuationToken();
      if (token == null || token.isEmpty()) {
        break;
      }
      while (ranges.hasNext()
          && (range.contents().isEmpty()
              || range.contents().getLast().key().compareTo(lastKey) <= 0)) {
        range = ranges.next();
      }
      startIndex = range.contents().stream().map(S3Object::key).toList().indexOf(lastKey) + 1;
      if (startIndex > 0 && startIndex < range.contents().size()) {
        page = range;
      } else {
        page = client.apply(request.toBuilder().continuationToken(token).build());
        startIndex = 0;
      }
    }
    // S3's directory buckets list in no order, and reject a start key.
    rangeKeys = isSorted ? nextRangeKeys : List.of("");
  }

  private ListObjectsV2Response requestRange(String startKey) {
    return client.apply(
        startKey.isEmpty() ? request : request.toBuilder().startAfter(startKey).build());
  }
}
