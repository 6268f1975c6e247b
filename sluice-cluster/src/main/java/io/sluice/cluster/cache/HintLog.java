package io.sluice.cluster.cache;

import io.sluice.cluster.protocol.CacheHintMessage;
import io.sluice.columnar.VectorHasher;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a coordinator's changes, and keeps the recent ones for workers that return. Not
 * thread-safe.
 */
final class HintLog {
  /** For this long after its session has ended, a worker can resume its hints. */
  static final Duration RETENTION_TIME = Duration.ofMinutes(2);

  private record Entry(CacheHintMessage message, long nanos) {}

  private final long capacityBytes;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private long byteCount;
  private long sequence;

  /** Starts at a sequence that depends on {@code seed}, so that no earlier process has used it. */
  HintLog(long seed, long capacityBytes) {
    this.sequence = VectorHasher.hashLong(seed) >>> 2;
    this.capacityBytes = capacityBytes;
  }

  /** Returns the sequence of the latest change. */
  long getSequence() {
    return sequence;
  }

  CacheHintMessage appendChange(byte[] content, long nanos) {
    CacheHintMessage message =
        new CacheHintMessage(++sequence, CacheHintMessage.Kind.CHANGE, content);
    entries.add(new Entry(message, nanos));
    byteCount += content.length;
    removeOldChanges(nanos);
    return message;
  }

  void removeOldChanges(long nanos) {
    while (!entries.isEmpty()
        && (byteCount > capacityBytes
            || nanos - entries.getFirst().nanos() > RETENTION_TIME.toNanos())) {
      byteCount -= entries.removeFirst().message().content().length;
    }
  }

  /** Returns the changes from {@code firstSequence} on, or null if any of them is unknown. */
  @Nullable List<CacheHintMessage> findChanges(long firstSequence) {
    long changeCount = sequence + 1 - firstSequence;
    return firstSequence < 0 || changeCount < 0 || changeCount > entries.size()
        ? null
        : entries.stream().skip(entries.size() - changeCount).map(Entry::message).toList();
  }
}
