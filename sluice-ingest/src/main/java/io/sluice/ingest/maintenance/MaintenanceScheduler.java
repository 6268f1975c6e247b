package io.sluice.ingest.maintenance;

import io.sluice.ingest.commit.TableCommitter;
import io.sluice.ingest.table.DataLocations;
import io.sluice.runtime.error.BackgroundFailures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the maintenance of all tables on one thread, a step at a time. */
public final class MaintenanceScheduler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MaintenanceScheduler.class);

  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final Duration LISTING_INTERVAL = Duration.ofMinutes(1);

  private static final class Entry {
    final TableMaintainer maintainer;
    long dueNanos = System.nanoTime();

    Entry(TableMaintainer maintainer) {
      this.maintainer = maintainer;
    }
  }

  private final DataLocations locations;
  private final Function<String, TableCommitter> committers;
  private final MaintenanceContext context;
  private final ScheduledExecutorService executor;
  private final Set<String> writtenNames = ConcurrentHashMap.newKeySet();

  /** Confined to the executor. */
  private final Map<String, Entry> entries = new HashMap<>();

  /** Starts to maintain the tables. {@code committers} gives the one of a table's name. */
  public MaintenanceScheduler(
      DataLocations locations,
      Function<String, TableCommitter> committers,
      MaintenanceContext context,
      ThreadFactory threadFactory) {
    this.locations = locations;
    this.committers = committers;
    this.context = context;
    this.executor = Executors.newSingleThreadScheduledExecutor(threadFactory);
    executor.scheduleWithFixedDelay(
        () -> BackgroundFailures.runAction(this::listTables),
        0,
        LISTING_INTERVAL.toNanos(),
        TimeUnit.NANOSECONDS);
    executor.scheduleWithFixedDelay(
        () -> BackgroundFailures.runAction(this::runDueSteps),
        0,
        TICK_INTERVAL.toNanos(),
        TimeUnit.NANOSECONDS);
  }

  /** Notes that this coordinator has appended to a table. Any thread may call this. */
  public void noteAppend(String name) {
    writtenNames.add(name);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void listTables() {
    try {
      Set<String> names = locations.listTableNames();
      for (String name : Set.copyOf(entries.keySet())) {
        if (!names.contains(name) && entries.remove(name) instanceof Entry removed) {
          removed.maintainer.releaseMemory();
        }
      }
      names.forEach(this::getEntry);
    } catch (RuntimeException failure) {
      LOGGER.warn("cannot list the tables to maintain: {}", failure.toString());
    }
  }

  private void runDueSteps() {
    for (String name : Set.copyOf(writtenNames)) {
      writtenNames.remove(name);
      Entry entry = getEntry(name);
      long latestNanos = System.nanoTime() + TableMaintainer.ACTIVE_INTERVAL.toNanos();
      entry.dueNanos = entry.dueNanos - latestNanos < 0 ? entry.dueNanos : latestNanos;
    }
    for (Entry entry : entries.values()) {
      if (System.nanoTime() - entry.dueNanos >= 0 && !executor.isShutdown()) {
        Duration delay = entry.maintainer.runStep();
        entry.dueNanos = System.nanoTime() + delay.toNanos();
      }
    }
  }

  private Entry getEntry(String name) {
    return entries.computeIfAbsent(
        name, _ -> new Entry(new TableMaintainer(committers.apply(name), context)));
  }
}
