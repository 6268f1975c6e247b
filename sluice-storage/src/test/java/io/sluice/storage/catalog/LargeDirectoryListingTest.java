package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.CatalogFixture;
import io.sluice.storage.store.ListingPass;
import io.sluice.storage.store.ListingVisitor;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.StoredObject;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Changes a local table without a watch between the passes of one update, of which later ones skip
 * known files.
 */
class LargeDirectoryListingTest extends CatalogFixture {
  private static final int FILE_COUNT = 1200;

  private final Deque<Change> changesAfterPasses = new ArrayDeque<>();
  private DirectoryListing<Outcome> listing;
  private ObjectStore store;
  private Path table;

  private interface Change {
    void applyChange() throws IOException;
  }

  private record Outcome(StoredObject listed, boolean hasRows, boolean hasVanished)
      implements ListedFiles.ReadOutcome {}

  @BeforeEach
  void listTable() throws Exception {
    table = directory.resolve("t");
    for (int index = 0; index < FILE_COUNT; index++) {
      writeText("t/%d/%d".formatted(index % 10, index), "x");
    }
    writeText(".staging/batch/file", "x");
    // Directories that changed within the last tick of the clock are never skipped.
    Thread.sleep(30);
    ObjectStore watchedStore = new RoutingObjectStore(directory.toString(), null);
    store =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) ->
                    method.getName().equals("watchDirectory")
                        ? null
                        : method.invoke(watchedStore, arguments));
    listing = createListing();
    assertThat(updateSizes()).hasSize(FILE_COUNT);
  }

  private DirectoryListing<Outcome> createListing() {
    FileReservation reservation =
        new FileReservation("t", worker.getPool(), new ReservationGroup());
    return new DirectoryListing<>(
        new TableContext(table.toString(), "tenant_id", null, null, worker, reservation, null),
        store);
  }

  @Test
  void findsOverwriteInSkippedDirectoryThatPrecedesRemoval() throws Exception {
    Files.delete(table.resolve("0/0"));
    changesAfterPasses.add(() -> {
      Files.writeString(table.resolve("1/1"), "xx");
      Files.delete(table.resolve("2/2"));
    });
    assertThat(updateSizes()).containsEntry("1/1", 2L).doesNotContainKeys("0/0", "2/2");
  }

  @Test
  void findsOverwriteThatLaterOneWouldHide() throws Exception {
    Files.delete(table.resolve("0/0"));
    changesAfterPasses.add(() -> {
      Files.writeString(table.resolve("1/1"), "xx");
      writeText("t/2/added", "x");
    });
    for (int index = 0; index < 5; index++) {
      changesAfterPasses.add(() -> {
        sleepForTick();
        Files.writeString(table.resolve("1/1"), "xxx");
      });
    }
    assertThat(updateSizes()).containsEntry("1/1", 3L).containsKey("2/added");
  }

  @Test
  void ordersMovedDirectoryAfterEarlierArrivalAlthoughItIsModified() throws Exception {
    writeText("t/0/first", "x");
    changesAfterPasses.add(() -> {
      sleepForTick();
      writeText("t/1/second", "x");
      Files.move(directory.resolve(".staging/batch"), table.resolve("2/batch"));
      writeText("t/2/batch/_SUCCESS", "");
    });
    Map<String, Long> sizes = updateSizes();
    assertThat(sizes).containsKey("0/first");
    assertThat(sizes.containsKey("2/batch/file")).isEqualTo(sizes.containsKey("1/second"));
    assertThat(updateSizes()).containsKeys("1/second", "2/batch/file");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void keepsFileThatLargerOneReplacesBeforeItIsRead(boolean isFirstListing, boolean keepsInode)
      throws Exception {
    Path path = writeText("t/0/replaced", "x");
    Path replacement = writeText(".staging/replacement", "xx");
    listing = isFirstListing ? createListing() : listing;
    listing.updateFiles(
        listedFiles -> {
          boolean isFirstRead = Files.exists(replacement);
          if (isFirstRead) {
            sleepForTick();
            replaceFile(path, replacement, keepsInode);
          }
          listedFiles.forEach(file -> {
            boolean hasVanished = isFirstRead && file.getObject().location().endsWith("replaced");
            file.state = new Outcome(file.getObject(), !hasVanished, hasVanished);
          });
          return false;
        },
        () -> {});
    assertThat(listing.getFiles().streamFiles().filter(file -> file.state.hasRows()).count())
        .isEqualTo(FILE_COUNT + 1);
  }

  /**
   * The first three passes find arrivals, and the third chooses the cutoff. A rewrite in place
   * keeps the inode, as two renames do on a file system that reuses inodes.
   */
  @ParameterizedTest
  @CsvSource({"PAR1, true", "PAR, false"})
  void defersGrowingArrivalOnlyIfItHadNoTrailer(String content, boolean isKept) throws Exception {
    Path path = table.resolve("0/replaced");
    writeText("t/1/first", "x");
    changesAfterPasses.add(() -> writeText("t/1/second", "x"));
    changesAfterPasses.add(() -> {
      Files.writeString(path, content);
      writeText("t/1/successor", "x");
    });
    changesAfterPasses.add(() -> {
      sleepForTick();
      Files.writeString(path, "larger PAR1");
    });
    listing.updateFiles(
        listedFiles -> {
          listedFiles.forEach(file -> {
            boolean hasVanished = file.getObject().size() == content.length();
            file.state = new Outcome(file.getObject(), !hasVanished, hasVanished);
          });
          applyNextChange();
          return false;
        },
        () -> {});
    assertThat(listing.getFiles().findFile(table + "/1/successor").state.hasRows()).isTrue();
    assertThat(listing.getFiles().findFile(path.toString()).state.hasRows()).isEqualTo(isKept);
  }

  private void applyNextChange() {
    try {
      if (!changesAfterPasses.isEmpty()) {
        changesAfterPasses.remove().applyChange();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void replaceFile(Path path, Path replacement, boolean keepsInode) {
    try {
      if (keepsInode) {
        Files.write(path, Files.readAllBytes(replacement));
        Files.delete(replacement);
      } else {
        Files.move(replacement, path, StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Test
  void skipsUnchangedDirectoriesWhileFilesAreRemoved() throws Exception {
    Files.delete(table.resolve("0/0"));
    ListingPass first = store.visitObjects(table.toString(), (_, _, _, _, _) -> {});
    List<String> visited = new ArrayList<>();
    store.visitObjectsAgain(
        table.toString(),
        first,
        new ListingVisitor() {
          @Override
          public void visitObject(
              String location,
              Supplier<StoredObject> object,
              long fingerprint,
              long fileId,
              long arrivalNanos) {
            visited.add(location);
          }

          @Override
          public boolean tryKeepFiles(String parent) {
            return true;
          }
        });
    assertThat(visited).allMatch(location -> location.startsWith(table + "/0/"));
  }

  @Test
  void takesNewDirectoryTimeForNoMove() {
    ListingPass pass =
        store.visitObjects(
            table.toString(),
            (location, _, _, _, _) ->
                assertThat(new File(location).getParentFile().setLastModified(1000)).isTrue());
    assertThat(pass.change()).isEqualTo(ListingPass.Change.ENTRY_CHANGED);
  }

  private static void sleepForTick() {
    LockSupport.parkNanos(Duration.ofMillis(30).toNanos());
  }

  private Map<String, Long> updateSizes() {
    listing.updateFiles(
        listedFiles -> {
          listedFiles.forEach(file -> file.state = new Outcome(file.getObject(), true, false));
          applyNextChange();
          return false;
        },
        () -> {});
    return listing
        .getFiles()
        .streamFiles()
        .map(file -> file.state.listed())
        .collect(
            Collectors.toMap(
                object -> table.relativize(Path.of(object.location())).toString(),
                StoredObject::size));
  }
}
