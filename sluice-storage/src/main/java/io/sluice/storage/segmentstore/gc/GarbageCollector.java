package io.sluice.storage.segmentstore.gc;

import io.sluice.runtime.io.Clock;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.object.DirectorySegmentStore;
import io.sluice.storage.segmentstore.object.ListedObject;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the objects that no pass has found a reference to for a grace period, on this node's own
 * clock. It needs to know no reader: one that outlasts that period fails, and reads the files. Only
 * keys of the forms that Sluice writes are deleted. One thread at a time may use it.
 */
public final class GarbageCollector {
  private static final Pattern LOG_KEY =
      Pattern.compile(
          "("
              + StoreGeneration.LOG_PREFIX
              + "\\p{XDigit}{16}/(?:map|design|(tables|partitions)/(\\p{XDigit}{16}))/)(?:b/|c|d)\\p{XDigit}{16}");
  private static final Pattern OTHER_KEY =
      Pattern.compile(
          "%s\\p{XDigit}{2}/\\p{XDigit}{14}|%s[\\p{XDigit}-]{36}|%s\\p{XDigit}{16}"
              .formatted(
                  ObjectKey.DATA_PREFIX,
                  DirectorySegmentStore.UPLOAD_PREFIX,
                  StoreRoot.PROBE_PREFIX));

  /**
   * The outcome of a pass.
   *
   * @param tableIds the tables whose logs have any part
   * @param missingObject one that a manifest refers to and the store lacks
   */
  public record Report(int deletedCount, Set<Long> tableIds, @Nullable ObjectKey missingObject) {}

  private final StoreGeneration generation;
  private final SegmentStore store;
  private final Clock clock;
  private final long graceNanos;
  private final int concurrency;
  private final BooleanSupplier isCurrent;
  private Map<String, CollectedLog> logsByPrefix = Map.of();

  /** When a pass first found each object without a reference. */
  private Map<ObjectKey, Long> unreferencedNanos = Map.of();

  private Set<ObjectKey> unlistedKeys = Set.of();

  /**
   * @param concurrency how many requests run at once
   * @param isCurrent reads whether the store still has {@code generation}
   */
  public GarbageCollector(
      StoreGeneration generation,
      Clock clock,
      Duration gracePeriod,
      int concurrency,
      BooleanSupplier isCurrent) {
    this.generation = generation;
    this.store = generation.getStore();
    this.clock = clock;
    this.graceNanos = gracePeriod.toNanos();
    this.concurrency = concurrency;
    this.isCurrent = isCurrent;
  }

  /**
   * Runs one pass. Blocks, and deletes no data if any manifest is unreadable.
   *
   * @param taskStartNanos no later than the start of any task that has yet to commit its objects,
   *     nor than this call
   */
  public Report collectGarbage(long taskStartNanos) {
    long startNanos = clock.getNanos();
    Set<ObjectKey> garbage = new HashSet<>();
    Stream.of(ObjectKey.DATA_PREFIX, DirectorySegmentStore.UPLOAD_PREFIX, StoreRoot.PROBE_PREFIX)
        .flatMap(prefix -> store.listObjects(prefix).stream())
        .map(ListedObject::key)
        .filter(key -> OTHER_KEY.matcher(key.path()).matches())
        .forEach(garbage::add);
    List<CollectedLog> logs = readLogs(garbage);
    if (!isCurrent.getAsBoolean()) {
      return new Report(0, Set.of(), null);
    }
    ObjectKey missingObject = removeReferenced(garbage, logs);

    long nanos = clock.getNanos();
    Map<ObjectKey, Long> firstNanos = new HashMap<>();
    List<ObjectKey> expired = new ArrayList<>();
    for (ObjectKey key : garbage) {
      long sinceNanos = unreferencedNanos.getOrDefault(key, nanos);
      firstNanos.put(key, sinceNanos);
      if (startNanos - sinceNanos >= graceNanos && taskStartNanos - sinceNanos > 0) {
        expired.add(key);
      }
    }
    unreferencedNanos = firstNanos;
    int deletedCount =
        sumResults(expired.stream().sorted().toList(), this::deleteObject)
            + sumResults(logs, log -> log.trimHistory(clock, graceNanos));
    Set<Long> tableIds = new HashSet<>();
    logs.stream().filter(CollectedLog::hasParts).forEach(log -> tableIds.add(log.getId()));
    return new Report(deletedCount, tableIds, missingObject);
  }

  /** Returns this generation's logs, and adds the objects of the others' to {@code garbage}. */
  private List<CollectedLog> readLogs(Set<ObjectKey> garbage) {
    Map<String, CollectedLog> logs = new TreeMap<>();
    Map<String, List<String>> pathsByPrefix = new HashMap<>();
    for (ListedObject object : store.listObjects(StoreGeneration.LOG_PREFIX)) {
      Matcher match = LOG_KEY.matcher(object.key().path());
      if (match.matches() && match.group(1).startsWith(generation.getPrefix())) {
        pathsByPrefix
            .computeIfAbsent(match.group(1), _ -> new ArrayList<>())
            .add(object.key().path());
        if (match.group(2) != null) {
          logs.computeIfAbsent(
              match.group(1),
              prefix ->
                  logsByPrefix.get(prefix) instanceof CollectedLog known
                      ? known
                      : new CollectedLog(
                          generation,
                          match.group(2).equals("tables"),
                          Long.parseUnsignedLong(match.group(3), 16)));
        }
      } else if (match.matches()) {
        garbage.add(object.key());
      }
    }
    // A log that has vanished must not make its objects look like garbage.
    logsByPrefix.forEach(logs::putIfAbsent);
    logsByPrefix = logs;
    sumResults(
        List.copyOf(logs.entrySet()),
        entry ->
            entry.getValue().readReferences(pathsByPrefix.getOrDefault(entry.getKey(), List.of())));
    return List.copyOf(logs.values());
  }

  /** Returns an object that two listings have lacked. A single one may precede its commit. */
  private @Nullable ObjectKey removeReferenced(Set<ObjectKey> garbage, List<CollectedLog> logs) {
    Set<ObjectKey> unlisted = new HashSet<>();
    logs.stream()
        .flatMapToLong(CollectedLog::streamObjectIds)
        .distinct()
        .mapToObj(ObjectKey::createDataKey)
        .filter(key -> !garbage.remove(key))
        .forEach(unlisted::add);
    ObjectKey missing = unlisted.stream().filter(unlistedKeys::contains).findAny().orElse(null);
    unlistedKeys = unlisted;
    return missing;
  }

  private int deleteObject(ObjectKey key) {
    store.deleteObject(key);
    return 1;
  }

  private <T> int sumResults(List<T> elements, Function<T, Integer> request) {
    Stream<Integer> results =
        concurrency == 1
            ? elements.stream().map(request)
            : elements.stream().gather(Gatherers.mapConcurrent(concurrency, request));
    return results.mapToInt(Integer::intValue).sum();
  }
}
