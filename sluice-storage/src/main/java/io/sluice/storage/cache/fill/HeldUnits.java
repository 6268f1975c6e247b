package io.sluice.storage.cache.fill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.cache.group.Ownership;
import io.sluice.storage.cache.resource.BackgroundQueue;
import io.sluice.storage.cache.resource.BackgroundQueue.LoadPriority;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.source.OwnedRows;

/**
 * The owned units whose hot columns a worker has caught up on. Coordinators route a unit's queries
 * to such a worker. Thread-safe.
 *
 * <p>A unit stays held for as long as it is owned: all owners load later files and columns at the
 * same time, so those are no reason to prefer another one.
 */
public final class HeldUnits {
  private final Preloader preloader;
  private final DiskFill diskFill;
  private final CacheResources resources;
  private final Ownership ownership;
  private final BackgroundQueue steps;
  private final ReleasedUnits releasedUnits;

  @GuardedBy("this")
  private OwnedRows.Units held = OwnedRows.Units.createEmpty();

  public HeldUnits(
      Preloader preloader,
      DiskFill diskFill,
      CacheResources resources,
      Ownership ownership,
      BackgroundQueue steps) {
    this.preloader = preloader;
    this.diskFill = diskFill;
    this.resources = resources;
    this.ownership = ownership;
    this.steps = steps;
    this.releasedUnits = new ReleasedUnits(resources, ownership, preloader);
  }

  /** Sets the owned rows and queues their loads, so that no new unit appears to have none. */
  public synchronized void setOwnership(OwnedRows rows) {
    boolean hadRows = ownership.hasRows();
    OwnedRows previous = ownership.getRows();
    if (ownership.setRows(rows)) {
      held = held.intersectUnits(rows.listAllUnits());
      releasedUnits.scheduleDeletion();
      if (!hadRows) {
        preloader.resetProgress();
      }
      // Most changes move a few units, or only exchange the roles of their owners.
      OwnedRows.Units added =
          rows.listAllUnits()
              .subtractUnits(
                  rows.shardKeys().equals(previous.shardKeys())
                      ? previous.listAllUnits()
                      : OwnedRows.Units.createEmpty());
      preloader.repeatPasses(added.listAllBuckets());
    }
  }

  /** Without hot columns there is nothing to catch up on, and this returns all owned units. */
  public synchronized OwnedRows.Units listUnits() {
    OwnedRows rows = ownership.getRows();
    OwnedRows.Units owned = rows.listAllUnits();
    if (!preloader.hasTargets()) {
      // Both owners fill their memory at the same time, but a second disk tier follows the first.
      held = resources.hasDiskTier() ? held : owned;
      return owned;
    } else if (!held.equals(owned)) {
      held =
          held.uniteUnits(selectLoaded(rows.first(), FillStage.FIRST_HOT, LoadPriority.OWNED))
              .uniteUnits(selectLoaded(rows.second(), FillStage.SECOND_HOT, LoadPriority.STANDBY));
    }
    return held;
  }

  synchronized boolean holdsAllUnits() {
    return listUnits().equals(ownership.getRows().listAllUnits());
  }

  private OwnedRows.Units selectLoaded(OwnedRows.Units units, FillStage stage, LoadPriority pass) {
    if (resources.hasDiskTier()) {
      return units.excludeBuckets(diskFill.listUnstoredBuckets(stage));
    }
    return steps.isBusy(pass) ? OwnedRows.Units.createEmpty() : units;
  }
}
