package io.sluice.storage.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * One read of a range, which resumes after a broken or slow reply. It has no deadline while it
 * makes progress. One thread runs it.
 */
final class S3RangeRead {
  /** Fewer bytes are no progress, so that a trickle cannot hold a query for ever. */
  private static final int PROGRESS_BYTES = 4 << 10;

  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(25);

  private final StoredObject object;
  private final long endPosition;
  private final long byteCount;
  private final Deque<ByteBuffer> targets = new ArrayDeque<>();
  private final RequestWatch watch;
  private long remainingBytes;

  /** The value of {@link #remainingBytes} at {@link #lastProgressNanos}. */
  private long progressBytes;

  private volatile long lastProgressNanos = System.nanoTime();

  /**
   * @param targets heap buffers, whose positions do not move
   */
  S3RangeRead(StoredObject object, long position, List<ByteBuffer> targets, UsualTimes usualTimes) {
    this.object = object;
    targets.stream()
        .filter(ByteBuffer::hasRemaining)
        .forEach(target -> this.targets.add(target.duplicate()));
    this.byteCount = targets.stream().mapToLong(ByteBuffer::remaining).sum();
    this.remainingBytes = byteCount;
    this.progressBytes = byteCount;
    this.endPosition = position + byteCount;
    this.watch = new RequestWatch(usualTimes, byteCount);
  }

  /** Returns when the read started, or last made progress. Any thread may call this. */
  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  /**
   * @param sender sends a request with the given {@code Range} header
   * @param maxFailureCount how many replies in a row may end without a byte
   */
  void runRead(
      Function<String, ResponseInputStream<GetObjectResponse>> sender, int maxFailureCount) {
    int failureCount = 0;
    while (remainingBytes > 0) {
      long requestedBytes = remainingBytes;
      String range = "bytes=" + (endPosition - requestedBytes) + "-" + (endPosition - 1);
      try {
        receiveReply(watch.awaitReply(() -> sender.apply(range)));
      } catch (IOException failure) {
        failureCount = remainingBytes < requestedBytes ? 0 : failureCount + 1;
        if (failureCount == maxFailureCount) {
          throw new UncheckedIOException(failure);
        }
      } finally {
        watch.finishAttempt();
      }
    }
  }

  private void receiveReply(ResponseInputStream<GetObjectResponse> body) throws IOException {
    boolean isComplete = false;
    try {
      GetObjectResponse response = body.response();
      if (!hasVersion(response)
          || (response.contentLength() instanceof Long sent && sent != remainingBytes)) {
        throw ObjectStore.createVanishedError(object.location());
      }
      if (response.contentLength() == null) {
        receiveUnframed(body);
      } else {
        receiveBytes(body);
      }
      isComplete = true;
    } finally {
      // Closing would first read all remaining bytes.
      if (isComplete) {
        body.close();
      } else {
        body.abort();
      }
    }
  }

  /** Only the end of a reply without a length shows that it has the range, not the whole object. */
  private void receiveUnframed(ResponseInputStream<GetObjectResponse> body) throws IOException {
    List<ByteBuffer> startTargets = targets.stream().map(ByteBuffer::duplicate).toList();
    long startBytes = remainingBytes;
    try {
      receiveBytes(body);
      if (body.read() >= 0) {
        throw new IOException("response continues after length=" + startBytes);
      }
    } catch (IOException failure) {
      targets.clear();
      targets.addAll(startTargets);
      remainingBytes = startBytes;
      throw failure;
    }
  }

  private void receiveBytes(ResponseInputStream<GetObjectResponse> body) throws IOException {
    while (remainingBytes > 0) {
      ByteBuffer target = targets.element();
      int count =
          body.read(target.array(), target.arrayOffset() + target.position(), target.remaining());
      if (count < 0) {
        throw new EOFException("response ended before length=" + byteCount);
      }
      if (!target.position(target.position() + count).hasRemaining()) {
        targets.remove();
      }
      remainingBytes -= count;
      watch.recordBytes(byteCount - remainingBytes);
      checkProgress();
    }
  }

  private void checkProgress() {
    long nanos = System.nanoTime();
    if (remainingBytes == 0 || progressBytes - remainingBytes >= PROGRESS_BYTES) {
      progressBytes = remainingBytes;
      lastProgressNanos = nanos;
      ReadProgress.recordOperation();
    } else if (nanos - lastProgressNanos > PROGRESS_TIMEOUT.toNanos()) {
      throw new UncheckedIOException(
          new SocketTimeoutException(
              "fewer than byte_count=%d have arrived in timeout_millis=%d"
                  .formatted(PROGRESS_BYTES, PROGRESS_TIMEOUT.toMillis())));
    }
  }

  /** Some servers and proxies ignore {@code If-Match}, or quote a tag in only one of its places. */
  private boolean hasVersion(GetObjectResponse response) {
    return object.isImmutable()
        || response.eTag() == null
        || stripEntityTag(response.eTag()).equals(stripEntityTag(object.version()));
  }

  private static String stripEntityTag(String tag) {
    return (tag.startsWith("W/") ? tag.substring(2) : tag).replace("\"", "");
  }
}
