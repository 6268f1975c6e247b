package io.sluice.storage.cache.merge;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.cache.erasure.DictionaryEraser;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.CachedTables;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.catalog.PartInventory;
import io.sluice.storage.source.DeletedRows;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Removes the rows that delete files mask from a worker's memory and disk. Thread-safe.
 *
 * <p>A <em>round</em> takes the deletes that the worker has read, and rewrites their groups without
 * those rows, one after another. A part whose deletes a coordinator has announced, and that nothing
 * opens for a whole interval, is deleted instead.
 */
public final class MaskedRowEraser {
  /**
   * The least time between the starts of two rounds, since one deleted row causes a rewrite of its
   * whole group.
   */
  static final Duration ROUND_INTERVAL = Duration.ofMinutes(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final CachedTables tables;
  private final DictionaryEraser eraser;
  private final Consumer<LongPredicate> storedPartDeleter;
  private final MergeScheduler merges;
  private final CacheResources resources;

  /** The rows for the next round, by part id. */
  @GuardedBy("this")
  private Map<Long, RoaringBitmap> maskedRowsByPart = new HashMap<>();

  /** Whether a round is scheduled or running. */
  @GuardedBy("this")
  private boolean isRoundPending;

  @GuardedBy("this")
  private long nextRoundNanos;

  /** The cached parts whose announced deletes have yet to be checked, by id. */
  @GuardedBy("this")
  private final Map<Long, Announcement> announcements = new HashMap<>();

  private static final class Announcement {
    long versionId;

    /**
     * The schemas and shards in which a version of the part with deletes has been opened since the
     * last check.
     */
    final List<CachedTable> openingTables = new ArrayList<>(1);
  }

  /**
   * The {@code storedPartDeleter} deletes what derives from parts, and their stored groups that are
   * not in use.
   */
  public MaskedRowEraser(
      CachedTables tables,
      MergeScheduler merges,
      DictionaryEraser eraser,
      Consumer<LongPredicate> storedPartDeleter,
      CacheResources resources) {
    this.tables = tables;
    this.eraser = eraser;
    this.storedPartDeleter = storedPartDeleter;
    this.merges = merges;
    this.resources = resources;
    this.nextRoundNanos = resources.clock().getNanos();
  }

  /**
   * Records that a view of {@code group} has the deletes in {@code deletesById}. Does not block.
   */
  public void recordDeletes(FileGroup group, Map<Long, DeletedRows> deletesById) {
    for (int index = 0; index < group.getParts().size(); index++) {
      if (deletesById.get(group.getParts().get(index).id()) instanceof DeletedRows deletes) {
        recordPart(group.getTable(), deletes, group.hasAnyRow(index, deletes.rows()));
      }
    }
  }

  /**
   * Records the current version of some parts with deletes, by their ids, as far as the sorted
   * {@code cachedIds} have them.
   */
  public void announceVersions(Map<Long, Long> versionIdsByPart, long[] cachedIds) {
    List<Long> addedIds = new ArrayList<>();
    synchronized (this) {
      versionIdsByPart.forEach((partId, versionId) -> {
        if (!announcements.containsKey(partId) && Arrays.binarySearch(cachedIds, partId) >= 0) {
          announcements.put(partId, new Announcement());
          addedIds.add(partId);
        }
        if (announcements.get(partId) instanceof Announcement announcement) {
          announcement.versionId = versionId;
        }
      });
    }
    scheduleCheck(addedIds);
  }

  private synchronized void recordPart(
      CachedTable table, DeletedRows deletes, boolean hasCachedRows) {
    if (announcements.get(deletes.part().id()) instanceof Announcement announcement
        && !announcement.openingTables.contains(table)) {
      announcement.openingTables.add(table);
    }
    if (hasCachedRows) {
      maskedRowsByPart.merge(
          deletes.part().id(), deletes.rows(), (known, added) -> RoaringBitmap.or(known, added));
      scheduleRound();
    }
  }

  private void scheduleCheck(List<Long> partIds) {
    if (!partIds.isEmpty()) {
      resources.timer().scheduleAction(ROUND_INTERVAL.toNanos(), () -> checkAnnouncements(partIds));
    }
  }

  /** No round reaches a group whose deletes have not been read, or one that is only on disk. */
  private void checkAnnouncements(List<Long> partIds) {
    List<CachedTable> allTables = tables.streamTables().toList();
    Map<CachedTable, Set<Long>> unusedIdsByTable = new HashMap<>();
    List<Long> changingIds = new ArrayList<>();
    synchronized (this) {
      for (long partId : partIds) {
        Announcement announcement = requireNonNull(announcements.remove(partId));
        for (CachedTable table : allTables) {
          if (!table.lacksDeletes(partId, announcement.versionId)) {
            continue;
          }
          if (!announcement.openingTables.contains(table)) {
            unusedIdsByTable.computeIfAbsent(table, _ -> new HashSet<>()).add(partId);
          } else if (announcements.put(partId, announcement) == null) {
            changingIds.add(partId);
          }
        }
        announcement.openingTables.clear();
      }
    }
    scheduleCheck(changingIds);
    unusedIdsByTable.forEach((table, unusedIds) ->
        table.markObsolete(unusedIds::contains).forEach(merges::rewriteGroup));
    storedPartDeleter.accept(Set.copyOf(partIds)::contains);
  }

  private synchronized void scheduleRound() {
    if (!isRoundPending && !maskedRowsByPart.isEmpty()) {
      isRoundPending = true;
      resources
          .timer()
          .scheduleAction(
              Math.max(0, nextRoundNanos - resources.clock().getNanos()), this::startRound);
    }
  }

  /** Queries and other coordinators may still read the rows for a while. */
  private synchronized void startRound() {
    Round round = new Round(maskedRowsByPart);
    maskedRowsByPart = new HashMap<>();
    nextRoundNanos = resources.clock().getNanos() + ROUND_INTERVAL.toNanos();
    resources.timer().scheduleAction(PartInventory.RETENTION_TIME.toNanos(), round::runStep);
  }

  private synchronized void endRound() {
    isRoundPending = false;
    scheduleRound();
  }

  /** Its steps run one after another. It ends when no group has any of its rows. */
  private final class Round {
    private final Map<Long, RoaringBitmap> rowsByPart;
    private final Deque<FileGroup> groups = new ArrayDeque<>();

    Round(Map<Long, RoaringBitmap> rowsByPart) {
      this.rowsByPart = rowsByPart;
    }

    void runStep() {
      while (!groups.isEmpty() && groups.getFirst().isRetired()) {
        groups.removeFirst();
      }
      if (groups.isEmpty()) {
        tables
            .streamTables()
            .flatMap(table -> table.listGroups().stream())
            .filter(this::hasAnyRow)
            .forEach(groups::add);
      }
      if (groups.isEmpty()) {
        storedPartDeleter.accept(rowsByPart::containsKey);
        eraser.requestPass();
        endRound();
        return;
      }
      // The group is busy until this or another merge has retired it.
      groups.getFirst().hasLostParts = true;
      merges.tryEraseRows(groups.getFirst(), rowsByPart);
      resources.timer().scheduleAction(POLL_INTERVAL.toNanos(), this::runStep);
    }

    private boolean hasAnyRow(FileGroup group) {
      return IntStream.range(0, group.getParts().size())
          .anyMatch(index ->
              rowsByPart.get(group.getParts().get(index).id()) instanceof RoaringBitmap rows
                  && group.hasAnyRow(index, rows));
    }
  }
}
