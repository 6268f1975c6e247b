package io.sluice.storage.store;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.BlockingCalls;
import io.sluice.runtime.io.LongQueryIo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Hides the latency of a remote store by fetching announced ranges concurrently, in a bounded
 * window ahead of one reader. The rest of a long range is fetched, in a second such window, once
 * the reader has passed its first request. Each request waits on a thread of its own. Not
 * thread-safe.
 */
public final class ReadAhead {
  private static final int MAX_REQUEST_COUNT = 32;
  private static final int MAX_WINDOW_BYTES = 8 << 20;

  /** Nearby ranges share a request up to this length, so that a small file needs only one. */
  private static final int MAX_JOINED_BYTES = 1 << 20;

  private static final int MAX_GAP_BYTES = 8 << 10;

  private final ObjectStore store;
  private final MemoryBudget budget;
  private final NavigableMap<Integer, Deque<Range>> rangesByStep = new TreeMap<>();
  private final List<Request> window = new ArrayList<>();
  private long windowBytes;

  private final List<LongRange> longRanges = new ArrayList<>();

  /** The bytes in the pieces of {@link #longRanges}. */
  private long pieceBytes;

  /** An announced range that needs several requests. */
  private static final class LongRange {
    final int step;
    final StoredObject object;
    final long start;
    final long end;

    /** Adjacent requests ahead of the reader. */
    final Deque<Request> pieces = new ArrayDeque<>();

    LongRange(int step, StoredObject object, long start, long end) {
      this.step = step;
      this.object = object;
      this.start = start;
      this.end = end;
    }
  }

  /** Bytes that {@code readCount} calls will read during {@code step}. */
  private record Range(int step, StoredObject object, long position, int length, int readCount) {
    long getEnd() {
      return position + length;
    }

    @Nullable Range tryJoinRange(Range next) {
      long start = Math.min(position, next.position);
      long joinedLength = Math.max(getEnd(), next.getEnd()) - start;
      return step == next.step
              && object.equals(next.object)
              && joinedLength <= Math.min(MAX_JOINED_BYTES, length + next.length + MAX_GAP_BYTES)
          ? new Range(step, object, start, (int) joinedLength, readCount + next.readCount)
          : null;
    }
  }

  private record Request(Range range, FutureTask<byte[]> content, int servedCount) {}

  public ReadAhead(ObjectStore store, MemoryBudget budget) {
    this.store = store;
    this.budget = budget;
  }

  /**
   * Announces a read of up to {@code length} bytes, of which the first request's are fetched first.
   */
  public void announceRange(int step, StoredObject object, long position, long length) {
    try (ReadableObject input = store.openObject(object)) {
      Range range =
          new Range(
              step, object, position, (int) Math.min(length, input.getPreferredReadBytes()), 1);
      if (length > range.length()) {
        longRanges.add(new LongRange(step, object, position, position + length));
      }
      Deque<Range> announcedRanges = rangesByStep.computeIfAbsent(step, _ -> new ArrayDeque<>(1));
      while (!announcedRanges.isEmpty()
          && announcedRanges.getLast().tryJoinRange(range) instanceof Range joined) {
        announcedRanges.removeLast();
        range = joined;
      }
      announcedRanges.add(range);
    }
  }

  /** Drops the ranges of earlier steps and starts further requests. */
  public void advanceTo(int step) {
    longRanges.stream()
        .filter(range -> range.step < step)
        .forEach(range -> dropPieces(range, range.end));
    longRanges.removeIf(range -> range.step < step);
    while (!window.isEmpty() && window.getFirst().range().step() < step) {
      removeRequest(0).content().cancel(false);
    }
    while (!rangesByStep.isEmpty()
        && window.size() < MAX_REQUEST_COUNT
        && windowBytes < MAX_WINDOW_BYTES) {
      Deque<Range> ranges = rangesByStep.firstEntry().getValue();
      Range range = ranges.remove();
      if (ranges.isEmpty()) {
        rangesByStep.pollFirstEntry();
      }
      if (range.step() >= step) {
        budget.reserve(range.length());
        windowBytes += range.length();
        window.add(startRequest(range));
      }
    }
  }

  /** Opens {@code object} so that reads of announced ranges are served from the window. */
  public ReadableObject openObject(StoredObject object) {
    ReadableObject input = store.openObject(object);
    return new ReadableObject() {
      @Override
      public void readFully(long position, byte[] target, int offset, int length) {
        int index = findRequest(object, position, length);
        if (index < 0) {
          int copiedBytes =
              copyPieces(object, position, target, offset, length, getPreferredReadBytes());
          if (copiedBytes < length) {
            input.readFully(
                position + copiedBytes, target, offset + copiedBytes, length - copiedBytes);
          }
        } else {
          int start = (int) (position - window.get(index).range().position());
          System.arraycopy(takeContent(index), start, target, offset, length);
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

  /** Returns how many of the first bytes the pieces of a long range have supplied. */
  private int copyPieces(
      StoredObject object, long position, byte[] target, int offset, int length, int pieceLength) {
    LongRange range =
        longRanges.stream()
            .filter(
                each -> each.start < position && position < each.end && each.object.equals(object))
            .findFirst()
            .orElse(null);
    int copiedBytes = 0;
    while (range != null && copiedBytes < length) {
      long next = position + copiedBytes;
      dropPieces(range, next);
      startPieces(
          range,
          range.pieces.isEmpty() ? next : range.pieces.getLast().range().getEnd(),
          pieceLength);
      if (!(range.pieces.peek() instanceof Request piece) || piece.range().position() > next) {
        break;
      }
      int count = (int) Math.min(length - copiedBytes, piece.range().getEnd() - next);
      System.arraycopy(
          awaitContent(piece),
          (int) (next - piece.range().position()),
          target,
          offset + copiedBytes,
          count);
      copiedBytes += count;
      dropPieces(range, next + count);
    }
    return copiedBytes;
  }

  /** The reader can do without these requests, so a refusal of their memory is no failure. */
  private void startPieces(LongRange range, long start, int pieceLength) {
    for (long position = start;
        position < range.end && pieceBytes < MAX_WINDOW_BYTES;
        position += pieceLength) {
      int length = (int) Math.min(pieceLength, range.end - position);
      try {
        budget.reserve(length);
      } catch (QueryException _) {
        return;
      }
      pieceBytes += length;
      range.pieces.add(startRequest(new Range(range.step, range.object, position, length, 1)));
    }
  }

  private void dropPieces(LongRange range, long endPosition) {
    while (range.pieces.peek() instanceof Request piece && piece.range().getEnd() <= endPosition) {
      range.pieces.remove().content().cancel(false);
      pieceBytes -= piece.range().length();
      budget.release(piece.range().length());
    }
  }

  private Request startRequest(Range range) {
    Function<Range, byte[]> fetcher =
        ReadProgress.bindCurrent(
            (Range each) -> fetchBytes(store, each.object(), each.position(), each.length()));
    FutureTask<byte[]> content =
        new FutureTask<>(ReadCancellation.inheritCancellation(() -> fetcher.apply(range)));
    LongQueryIo.startRequest(content);
    return new Request(range, content, 0);
  }

  private int findRequest(StoredObject object, long position, int length) {
    for (int index = 0; index < window.size(); index++) {
      Range range = window.get(index).range();
      if (range.position() <= position
          && position + length <= range.getEnd()
          && range.object().equals(object)) {
        return index;
      }
    }
    return -1;
  }

  /** Waits for a request, which leaves the window with its last read. */
  private byte[] takeContent(int index) {
    Request request = window.get(index);
    if (request.servedCount() + 1 == request.range().readCount()) {
      removeRequest(index);
    } else {
      window.set(index, new Request(request.range(), request.content(), request.servedCount() + 1));
    }
    return awaitContent(request);
  }

  private static byte[] awaitContent(Request request) {
    return awaitContent(request.range().object(), request.content());
  }

  static byte[] awaitContent(StoredObject object, FutureTask<byte[]> request) {
    BlockingCalls.checkMonitors();
    try {
      byte[] content = request.get();
      ReadProgress.recordOperation();
      return content;
    } catch (ExecutionException failure) {
      throw QueryException.wrapFailure(requireNonNull(failure.getCause()));
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw ObjectStore.createIoError(object.location(), failure);
    }
  }

  private Request removeRequest(int index) {
    Request request = window.remove(index);
    windowBytes -= request.range().length();
    budget.release(request.range().length());
    return request;
  }

  static byte[] fetchBytes(ObjectStore store, StoredObject object, long position, int length) {
    byte[] content = new byte[length];
    try (ReadableObject input = store.openObject(object)) {
      input.readFully(position, content, 0, length);
    }
    return content;
  }
}
