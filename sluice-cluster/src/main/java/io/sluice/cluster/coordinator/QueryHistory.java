package io.sluice.cluster.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The ended queries that a coordinator retains. Thread-safe.
 *
 * <p>Fast queries that succeed share a ring without locks. The others fall into categories by
 * SQLSTATE and range of duration, each of which discards the oldest query of the tenant that has
 * the most there. Neither a frequent error nor a busy tenant therefore displaces a rare slow or
 * failed query.
 */
final class QueryHistory {
  private static final int RING_LENGTH = 256;
  private static final int MAX_CATEGORY_SIZE = 256;

  /** The start of the first range of durations. Each further range starts at twice the previous. */
  private static final long SLOW_QUERY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The count of queries alone bounds the stages of those with up to this size. */
  private static final int SMALL_STAGE_BYTES = 16 << 10;

  private final int capacity;
  private final long maxLargeStageBytes;
  private final AtomicReferenceArray<@Nullable QueryRecord> ring =
      new AtomicReferenceArray<>(RING_LENGTH);
  private final AtomicInteger ringIndex = new AtomicInteger();

  @GuardedBy("this")
  private final Map<String, Category> categories = new HashMap<>();

  @GuardedBy("this")
  private int size;

  /** The latest queries with larger stages. Earlier ones have dropped theirs. */
  @GuardedBy("this")
  private final ArrayDeque<QueryRecord> largeRecords = new ArrayDeque<>();

  @GuardedBy("this")
  private long largeStageBytes;

  private static final class Category {
    /** In the order of the tenants' latest queries. */
    final LinkedHashMap<String, ArrayDeque<QueryRecord>> recordsByTenant =
        new LinkedHashMap<>(16, 0.75f, true);

    int size;

    void addRecord(QueryRecord record) {
      recordsByTenant
          .computeIfAbsent(record.getReportedTenant(), _ -> new ArrayDeque<>(1))
          .add(record);
      size++;
    }

    void evictRecord() {
      var largest =
          Collections.max(
              recordsByTenant.entrySet(),
              Comparator.comparingInt(entry -> entry.getValue().size()));
      largest.getValue().remove();
      if (largest.getValue().isEmpty()) {
        recordsByTenant.remove(largest.getKey());
      }
      size--;
    }
  }

  /** Creates a history of up to {@code capacity} slow and failed queries. */
  QueryHistory(int capacity, long maxLargeStageBytes) {
    this.maxLargeStageBytes = maxLargeStageBytes;
    this.capacity = capacity;
  }

  void addRecord(QueryRecord record, long elapsedNanos, @Nullable QueryException error) {
    if (record.estimateStageBytes() > SMALL_STAGE_BYTES) {
      addLargeRecord(record);
    }
    if (elapsedNanos < SLOW_QUERY_NANOS && error == null) {
      ring.setRelease(ringIndex.getAndIncrement() & (RING_LENGTH - 1), record);
    } else {
      addToCategory(
          record,
          (error == null ? "" : error.getSqlState().getCode())
              + "/"
              + Long.highestOneBit(elapsedNanos / SLOW_QUERY_NANOS));
    }
  }

  synchronized void collectRecords(Collection<QueryRecord> target) {
    for (int index = 0; index < RING_LENGTH; index++) {
      QueryRecord record = ring.get(index);
      if (record != null) {
        target.add(record);
      }
    }
    for (Category category : categories.values()) {
      category.recordsByTenant.values().forEach(target::addAll);
    }
  }

  private synchronized void addLargeRecord(QueryRecord record) {
    largeRecords.add(record);
    largeStageBytes += record.estimateStageBytes();
    while (largeStageBytes > maxLargeStageBytes) {
      QueryRecord oldest = largeRecords.remove();
      largeStageBytes -= oldest.estimateStageBytes();
      oldest.dropStages();
    }
  }

  private synchronized void addToCategory(QueryRecord record, String name) {
    Category category = categories.computeIfAbsent(name, _ -> new Category());
    if (category.size == MAX_CATEGORY_SIZE) {
      category.evictRecord();
    } else if (size == capacity) {
      Collections.max(categories.values(), Comparator.comparingInt(other -> other.size))
          .evictRecord();
    } else {
      size++;
    }
    category.addRecord(record);
  }
}
