package io.sluice.storage.store;

import io.sluice.runtime.io.LongQueryIo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;

/**
 * Ranges of remote objects that are fetched together, in few large requests, and then read in any
 * order. {@link ReadAhead} instead follows one reader, which needs a request for each of a column's
 * chunks. Not thread-safe.
 */
public final class FetchedRanges implements AutoCloseable {
  private static final int MAX_REQUEST_BYTES = 4 << 20;
  private static final int MAX_GAP_BYTES = 8 << 10;

  /** Bounds the threads and connections. Further ranges are not fetched. */
  private static final int MAX_REQUEST_COUNT = 256;

  private final ObjectStore store;
  private final ScopedBudget budget;

  /** By position. */
  private final Map<StoredObject, NavigableMap<Long, Request>> requests = new HashMap<>();

  /** The bytes {@code [start, end)} of an object. */
  public record Range(StoredObject object, long start, long end) {}

  private record Request(Range range, FutureTask<byte[]> content) {}

  public FetchedRanges(ObjectStore store, MemoryBudget budget) {
    this.store = store;
    this.budget = new ScopedBudget(budget);
  }

  /** Drops the present ranges, and starts to fetch {@code ranges}. */
  public void replaceRanges(List<Range> ranges) {
    close();
    int requestCount = 0;
    for (Range joined : joinRanges(ranges)) {
      for (long start = joined.start();
          start < joined.end() && requestCount++ < MAX_REQUEST_COUNT;
          start += MAX_REQUEST_BYTES) {
        startRequest(
            new Range(joined.object(), start, Math.min(joined.end(), start + MAX_REQUEST_BYTES)));
      }
    }
  }

  /** Returns {@code input}, which reads {@code object}, with the fetched bytes in front of it. */
  public ReadableObject wrapObject(StoredObject object, ReadableObject input) {
    return new ReadableObject() {
      @Override
      public void readFully(long position, byte[] target, int offset, int length) {
        int copiedLength = copyBytes(object, position, target, offset, length);
        if (copiedLength < length) {
          input.readFully(
              position + copiedLength, target, offset + copiedLength, length - copiedLength);
        }
      }

      @Override
      public int getPreferredReadBytes() {
        return input.getPreferredReadBytes();
      }

      @Override
      public void close() {
        input.close();
      }
    };
  }

  /** Drops all ranges. The instance remains usable. */
  @Override
  public void close() {
    for (NavigableMap<Long, Request> objectRequests : requests.values()) {
      objectRequests.values().forEach(request -> request.content().cancel(false));
    }
    requests.clear();
    budget.close();
  }

  private static List<Range> joinRanges(List<Range> ranges) {
    List<Range> sorted = new ArrayList<>(ranges);
    sorted.sort(
        Comparator.comparing((Range range) -> range.object().location())
            .thenComparingLong(Range::start));
    List<Range> joined = new ArrayList<>();
    for (Range range : sorted) {
      if (!joined.isEmpty()
          && joined.getLast().object().equals(range.object())
          && range.start() <= joined.getLast().end() + MAX_GAP_BYTES) {
        Range last = joined.removeLast();
        joined.add(new Range(last.object(), last.start(), Math.max(last.end(), range.end())));
      } else {
        joined.add(range);
      }
    }
    return joined;
  }

  private void startRequest(Range range) {
    int length = (int) (range.end() - range.start());
    budget.reserve(length);
    FutureTask<byte[]> content =
        new FutureTask<>(
            ReadCancellation.inheritCancellation(
                () -> ReadAhead.fetchBytes(store, range.object(), range.start(), length)));
    requests
        .computeIfAbsent(range.object(), _ -> new TreeMap<>())
        .put(range.start(), new Request(range, content));
    LongQueryIo.startRequest(content);
  }

  /** Copies the fetched prefix of a range, and returns its length. */
  private int copyBytes(StoredObject object, long position, byte[] target, int offset, int length) {
    NavigableMap<Long, Request> objectRequests = requests.get(object);
    int copiedLength = 0;
    while (objectRequests != null && copiedLength < length) {
      long start = position + copiedLength;
      Map.Entry<Long, Request> entry = objectRequests.floorEntry(start);
      if (entry == null || entry.getValue().range().end() <= start) {
        break;
      }
      byte[] content = ReadAhead.awaitContent(object, entry.getValue().content());
      int contentOffset = (int) (start - entry.getKey());
      int count = Math.min(length - copiedLength, content.length - contentOffset);
      System.arraycopy(content, contentOffset, target, offset + copiedLength, count);
      copiedLength += count;
    }
    return copiedLength;
  }
}
