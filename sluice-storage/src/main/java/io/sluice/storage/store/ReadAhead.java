package io.sluice.storage.store;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.QueryException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Hides the latency of a remote store by fetching announced ranges concurrently, in a bounded
 * window ahead of one reader. Each request waits on a virtual thread. Not thread-safe.
 */
public final class ReadAhead {
  private static final int MAX_REQUEST_COUNT = 32;
  private static final int MAX_WINDOW_BYTES = 8 << 20;

  private final ObjectStore store;
  private final MemoryBudget budget;
  private final Deque<Range> announcedRanges = new ArrayDeque<>();
  private final List<Request> window = new ArrayList<>();
  private long windowBytes;

  /** Bytes that will be read in one call during {@code step}. Steps do not decrease. */
  private record Range(int step, StoredObject object, long position, int length) {}

  private record Request(Range range, FutureTask<byte[]> content) {}

  public ReadAhead(ObjectStore store, MemoryBudget budget) {
    this.store = store;
    this.budget = budget;
  }

  /** Announces a read of up to {@code length} bytes, of which the first request's are fetched. */
  public void announceRange(int step, StoredObject object, long position, long length) {
    try (ReadableObject input = store.openObject(object)) {
      announcedRanges.add(
          new Range(step, object, position, (int) Math.min(length, input.getPreferredReadBytes())));
    }
  }

  /** Drops the ranges of earlier steps and starts further requests. */
  public void advanceTo(int step) {
    while (!window.isEmpty() && window.getFirst().range().step() < step) {
      removeRequest(0).content().cancel(false);
    }
    while (!announcedRanges.isEmpty()
        && window.size() < MAX_REQUEST_COUNT
        && windowBytes < MAX_WINDOW_BYTES) {
      Range range = announcedRanges.remove();
      if (range.step() >= step) {
        budget.reserve(range.length());
        windowBytes += range.length();
        FutureTask<byte[]> content = new FutureTask<>(() -> fetchRange(range));
        window.add(new Request(range, content));
        Thread.startVirtualThread(content);
      }
    }
  }

  /** Opens {@code object} so that reads of announced ranges are served from the window. */
  public ReadableObject openObject(StoredObject object) {
    ReadableObject input = store.openObject(object);
    return new ReadableObject() {
      @Override
      public void readFully(long position, byte[] target, int offset, int length) {
        byte[] content = takeContent(object, position, length);
        if (content == null) {
          input.readFully(position, target, offset, length);
        } else {
          System.arraycopy(content, 0, target, offset, length);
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

  private byte @Nullable [] takeContent(StoredObject object, long position, int length) {
    for (int index = 0; index < window.size(); index++) {
      Range range = window.get(index).range();
      if (range.position() == position
          && range.length() == length
          && range.object().equals(object)) {
        try {
          return removeRequest(index).content().get();
        } catch (ExecutionException failure) {
          throw QueryException.wrapFailure(requireNonNull(failure.getCause()));
        } catch (InterruptedException failure) {
          Thread.currentThread().interrupt();
          throw ObjectStore.createIoError(object.location(), failure);
        }
      }
    }
    return null;
  }

  private Request removeRequest(int index) {
    Request request = window.remove(index);
    windowBytes -= request.range().length();
    budget.release(request.range().length());
    return request;
  }

  private byte[] fetchRange(Range range) {
    byte[] content = new byte[range.length()];
    try (ReadableObject input = store.openObject(range.object())) {
      input.readFully(range.position(), content, 0, content.length);
    }
    return content;
  }
}
