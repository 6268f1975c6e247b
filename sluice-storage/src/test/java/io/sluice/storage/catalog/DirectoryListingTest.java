package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.SqlState;
import io.sluice.storage.CatalogFixture;
import io.sluice.storage.store.ListingPass;
import io.sluice.storage.store.ListingVisitor;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists a store whose writer runs between the visits of two keys. */
class DirectoryListingTest extends CatalogFixture implements ObjectStore {
  private static final int FILE_COUNT = 50;

  private final Random random = new Random(1);
  private final NavigableMap<String, Long> arrivalTimes = new TreeMap<>();
  private final List<Set<String>> history = new ArrayList<>();
  private Runnable writer = () -> {};
  private Runnable passWriter = () -> {};
  private final Map<String, Long> listedTimes = new HashMap<>();
  private StoreClock storeClock = StoreClock.PRECISE;
  private long nowNanos;
  private int passCount;

  enum StoreClock {
    PRECISE,
    /** Like that of S3, whose unit is longer than a pass. */
    COARSE,
    NONE
  }

  private record Outcome(StoredObject listed, boolean hasRows, boolean hasVanished)
      implements ListedFiles.ReadOutcome {}

  @ParameterizedTest
  @EnumSource
  void returnsOnlySetsThatStoreHasHadDuringUpdate(StoreClock clock) {
    storeClock = clock;
    DirectoryListing<Outcome> listing = createListing();
    writer =
        () -> {
          int choice = random.nextInt(4 * FILE_COUNT);
          if (choice < 3 && arrivalTimes.size() < 2 * FILE_COUNT) {
            addFile();
          } else if (choice == 3) {
            compactOldestFiles();
          }
        };
    for (int round = 0; round < 500; round++) {
      history.subList(0, history.size() - 1).clear();
      assertThat(updateFiles(listing)).isIn(history);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"PRECISE", "COARSE"})
  void needsNoPauseOfArrivalsAfterCompaction(StoreClock clock) {
    storeClock = clock;
    DirectoryListing<Outcome> listing = createListing();
    writer =
        () -> {
          if (nowNanos % (arrivalTimes.size() / 4) == 0) {
            addFile();
          }
        };
    for (int round = 0; round < 10; round++) {
      compactOldestFiles();
      history.subList(0, history.size() - 1).clear();
      passCount = 0;
      assertThat(updateFiles(listing)).isIn(history);
      assertThat(passCount).isLessThan(8);
    }
  }

  /** The young file is in the middle of the keys, and its compaction's output precedes them. */
  @ParameterizedTest
  @CsvSource({"PRECISE, 1", "COARSE, 1", "PRECISE, 2", "COARSE, 2", "NONE, 2"})
  void keepsRowsOfFileThatIsCompactedBeforeAnyPassReachesIt(StoreClock clock, int compactionPass) {
    storeClock = clock;
    DirectoryListing<Outcome> listing = createListing();
    int arrivalVisit = compactionPass == 1 ? 1 : FILE_COUNT - 1;
    int compactionVisit = compactionPass == 1 ? 2 : FILE_COUNT + 3;
    AtomicInteger visitCount = new AtomicInteger();
    writer =
        () -> {
          if (visitCount.incrementAndGet() == arrivalVisit) {
            addFile("/t/5-young");
            addFile("/t/later");
          } else if (visitCount.get() == compactionVisit) {
            nowNanos += 3 * FILE_COUNT;
            addFile("/t/0-compacted");
            arrivalTimes.remove("/t/5-young");
          }
        };

    assertThat(updateFiles(listing)).isEqualTo(arrivalTimes.keySet()).contains("/t/0-compacted");
  }

  /** Each pass is atomic, as one page of keys is. Every second file has an earlier time. */
  @ParameterizedTest
  @ValueSource(longs = {0, ListingPass.BACKDATED_TIME})
  void returnsSetsThatStoreHasHadDespiteSteadyBackdatedArrivals(long backdatedNanos) {
    storeClock = StoreClock.COARSE;
    nowNanos = 10 * FILE_COUNT;
    DirectoryListing<Outcome> listing = createListing();
    passWriter =
        () -> {
          for (int index = random.nextInt(4); index > 0; index--) {
            addFile();
            String location = "/t/backdated-" + nowNanos;
            addFile(location);
            listedTimes.put(location, backdatedNanos);
          }
        };
    for (int round = 0; round < 30; round++) {
      history.subList(0, history.size() - 1).clear();
      passCount = 0;
      assertThat(updateFiles(listing)).isIn(history);
      assertThat(passCount).isLessThan(10);
    }
  }

  @Test
  void needsOnePassWithoutChange() {
    DirectoryListing<Outcome> listing = createListing();
    passCount = 0;
    assertThat(updateFiles(listing)).hasSize(FILE_COUNT);
    assertThat(passCount).isOne();
  }

  @Test
  void failsRetryablyIfRemovalsNeverPause() {
    DirectoryListing<Outcome> listing = createListing();
    writer =
        () -> {
          if (nowNanos % 10 == 0) {
            compactOldestFiles();
            addFile();
            history.clear();
          }
        };
    assertFailure(() -> updateFiles(listing), SqlState.SNAPSHOT_TOO_OLD, "removed");
    writer = () -> {};
    assertThat(updateFiles(listing)).isEqualTo(arrivalTimes.keySet());
  }

  @ParameterizedTest
  @EnumSource(names = {"PRECISE", "COARSE"})
  void knowsAllButRemovedFilesOfOneInstantIfRemovalsNeverPause(StoreClock clock) {
    storeClock = clock;
    DirectoryListing<Outcome> listing = createListing();
    writer =
        () -> {
          if (random.nextInt(25) == 0) {
            compactOldestFiles();
            addFile();
          }
        };
    for (int round = 0; round < 200; round++) {
      history.subList(0, history.size() - 1).clear();
      Set<String> uncertain = listing.listDespiteRemovals(this::readFiles, () -> {});
      Set<String> certain = new TreeSet<>(listLocations(listing));
      certain.removeAll(uncertain);
      assertThat(history)
          .anyMatch(keys ->
              keys.stream()
                  .filter(key -> !uncertain.contains(key))
                  .collect(Collectors.toSet())
                  .equals(certain));
    }
  }

  @Override
  public ListingPass visitObjects(String location, ListingVisitor visitor) {
    passCount++;
    passWriter.run();
    long startNanos = ++nowNanos;
    for (String key = arrivalTimes.firstKey(); key != null; key = arrivalTimes.higherKey(key)) {
      StoredObject object = new StoredObject(key, 1, "1");
      long arrivalNanos =
          switch (storeClock) {
            case PRECISE -> arrivalTimes.get(key);
            case COARSE -> arrivalTimes.get(key) / (3 * FILE_COUNT);
            case NONE -> ListingPass.UNKNOWN_TIME;
          };
      visitor.visitObject(key, () -> object, 0, 0, listedTimes.getOrDefault(key, arrivalNanos));
      nowNanos++;
      writer.run();
    }
    return storeClock == StoreClock.PRECISE
        ? new ListingPass(ListingPass.Change.NONE_KNOWN, startNanos, nowNanos, null)
        : ListingPass.UNTIMED;
  }

  @Override
  public List<String> listDirectories(String location) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long readSize(String location) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isRemote(String location) {
    return false;
  }

  @Override
  public ReadableObject openObject(StoredObject object) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getReadBytes() {
    return 0;
  }

  private DirectoryListing<Outcome> createListing() {
    for (int index = 0; index < FILE_COUNT; index++) {
      addFile();
    }
    FileReservation reservation =
        new FileReservation("/t", worker.getPool(), new ReservationGroup());
    DirectoryListing<Outcome> listing =
        new DirectoryListing<>(
            new TableContext("/t", "tenant_id", null, null, worker, reservation, null), this);
    updateFiles(listing);
    return listing;
  }

  private Set<String> updateFiles(DirectoryListing<Outcome> listing) {
    listing.updateFiles(this::readFiles, () -> {});
    return listLocations(listing);
  }

  private boolean readFiles(Stream<ListedFiles.ListedFile<Outcome>> listedFiles) {
    listedFiles
        .filter(file -> file.state == null)
        .forEach(file -> {
          boolean exists = arrivalTimes.containsKey(file.getObject().location());
          file.state = new Outcome(file.getObject(), exists, !exists);
        });
    return false;
  }

  private static Set<String> listLocations(DirectoryListing<Outcome> listing) {
    return listing
        .getFiles()
        .streamFiles()
        .map(file -> file.getObject().location())
        .collect(Collectors.toSet());
  }

  private void addFile() {
    addFile("/t/" + random.nextLong(Long.MAX_VALUE));
  }

  private void addFile(String location) {
    arrivalTimes.put(location, ++nowNanos);
    history.add(new TreeSet<>(arrivalTimes.keySet()));
  }

  private void compactOldestFiles() {
    addFile();
    for (int index = 0; index < 2 && arrivalTimes.size() > FILE_COUNT / 2; index++) {
      arrivalTimes.values().remove(arrivalTimes.values().stream().min(Long::compare).orElseThrow());
      history.add(new TreeSet<>(arrivalTimes.keySet()));
    }
  }
}
