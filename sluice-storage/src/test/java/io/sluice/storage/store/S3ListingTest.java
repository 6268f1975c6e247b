package io.sluice.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

class S3ListingTest {
  private static final int PAGE_SIZE = 1000;

  private final ConcurrentSkipListSet<String> keys = new ConcurrentSkipListSet<>();
  private final AtomicInteger continuationCount = new AtomicInteger();
  private final S3Listing listing = new S3Listing(this::servePage, "bucket", "");

  @Test
  void listsEachKeyOnceWhateverChangesBetweenListings() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      int start = 100_000 + random.nextInt(20_000);
      List<String> changed =
          IntStream.range(start, start + random.nextInt(1 << random.nextInt(15)))
              .mapToObj(Integer::toString)
              .toList();
      changed.forEach(random.nextBoolean() ? keys::add : keys::remove);
      assertThat(listKeys()).isEqualTo(List.copyOf(keys));
    }
  }

  @Test
  void needsNoSequentialRequestAfterFewAdditions() {
    IntStream.range(0, 20_000).forEach(index -> keys.add("a" + index));
    listKeys();
    IntStream.range(0, 100).forEach(index -> keys.add("a" + 200 * index + "x"));
    continuationCount.set(0);
    assertThat(listKeys()).isEqualTo(List.copyOf(keys));
    assertThat(continuationCount).hasValue(0);
  }

  private List<String> listKeys() {
    List<String> listed = new ArrayList<>();
    listing.visitObjects(object -> listed.add(object.key()));
    return listed;
  }

  private ListObjectsV2Response servePage(ListObjectsV2Request request) {
    String startKey = Objects.requireNonNullElse(request.startAfter(), "");
    if (request.continuationToken() != null) {
      continuationCount.incrementAndGet();
      startKey = request.continuationToken();
    }
    List<String> page = keys.tailSet(startKey, false).stream().limit(PAGE_SIZE + 1).toList();
    return ListObjectsV2Response.builder()
        .contents(
            page.stream().limit(PAGE_SIZE).map(key -> S3Object.builder().key(key).build()).toList())
        .nextContinuationToken(page.size() > PAGE_SIZE ? page.get(PAGE_SIZE - 1) : null)
        .build();
  }
}
