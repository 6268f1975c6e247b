package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.CatalogFixture;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.StoredObject;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Changes a local table while it is listed under a watch. A file's size identifies its version. */
@Tag("slow")
class WatchedUpdateTest extends CatalogFixture {
  private static final int DIRECTORY_COUNT = 20;
  private static final int FILE_COUNT = 600;

  private DirectoryListing<Outcome> listing;
  private Path table;

  /** Runs before each read of files, with the number of earlier reads in the update. */
  private interface Change {
    void applyChange(int readCount) throws IOException;
  }

  private record Outcome(StoredObject listed, boolean hasRows, boolean hasVanished)
      implements ListedFiles.ReadOutcome {}

  @BeforeEach
  void listTable() throws Exception {
    table = Files.createSymbolicLink(directory.resolve("t"), directory.resolve("first"));
    for (int index = 0; index < FILE_COUNT; index++) {
      writeText("first/%d/%d".formatted(index % DIRECTORY_COUNT, index), "x");
    }
    listing =
        new DirectoryListing<>(
            new TableContext(
                table.toString(),
                "tenant_id",
                null,
                null,
                worker,
                new FileReservation("t", worker.getPool(), new ReservationGroup()),
                null),
            new RoutingObjectStore(directory.toString(), null));
    assertThat(updateSizes(_ -> {})).hasSize(FILE_COUNT);
  }

  @Test
  void needsNoPauseOfRemovals() {
    AtomicInteger removalCount = new AtomicInteger();
    Map<String, Long> sizes =
        updateSizes(_ -> {
          int index = removalCount.getAndIncrement();
          Files.delete(table.resolve("%d/%d".formatted(index % DIRECTORY_COUNT, index)));
        });
    assertThat(sizes).hasSize(FILE_COUNT - 1).doesNotContainKey("0/0");
  }

  /** At each instant, one or two files with the current batch exist in some directories. */
  @Test
  void findsFilesThatLiveShorterThanOnePass() throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    Path first = writeText("t/0/batch-0", "x");
    CompletableFuture<?> writer =
        CompletableFuture.runAsync(() -> {
          Random random = new Random(1);
          Path previous = first;
          try {
            for (int batch = 1; !isStopped.get(); batch++) {
              Path parent = table.resolve(String.valueOf(random.nextInt(DIRECTORY_COUNT)));
              Path next = parent.resolve("batch-" + batch);
              if (random.nextBoolean()) {
                Files.move(previous, next, StandardCopyOption.ATOMIC_MOVE);
              } else {
                Files.createFile(next);
                Files.delete(previous);
              }
              previous = next;
              Thread.sleep(1);
            }
          } catch (IOException | InterruptedException failure) {
            throw new AssertionError(failure);
          }
        });
    try {
      for (int round = 0; round < 100; round++) {
        List<Integer> batches =
            updateSizes(_ -> {}).keySet().stream()
                .filter(name -> name.contains("batch-"))
                .map(name -> Integer.valueOf(name.substring(name.indexOf('-') + 1)))
                .sorted()
                .toList();
        assertThat(batches).hasSizeBetween(1, 2);
        assertThat(batches.getLast() - batches.getFirst()).isEqualTo(batches.size() - 1);
      }
    } finally {
      isStopped.set(true);
      writer.join();
    }
  }

  @Test
  void keepsNewFileThatIsReplacedBeforeEachRead() throws Exception {
    writeText("t/0/new", "x");
    Map<String, Long> sizes =
        updateSizes(readCount -> {
          if (readCount < 2) {
            Files.move(
                writeText("t/0/.next", "xx".repeat(readCount + 1)),
                table.resolve("0/new"),
                StandardCopyOption.ATOMIC_MOVE);
          } else if (readCount == 2) {
            writeText("t/0/new", "xxxxx");
          }
        });
    assertThat(sizes).containsEntry("0/new", 5L);
  }

  @Test
  void choosesInstantAfterCompactionIfNewFilesKeepBeingRemoved() throws Exception {
    for (int index = 0; index < 2; index++) {
      Path path = writeText("t/0/lost-" + index, "x");
      assertThat(updateSizes(_ -> {})).hasSize(FILE_COUNT + 1);
      Files.delete(path);
    }
    Path input = writeText("t/0/input", "x");
    Map<String, Long> sizes =
        updateSizes(readCount -> {
          if (readCount == 1) {
            writeText("t/1/output", "x");
            Files.delete(input);
          } else if (readCount == 2) {
            writeText("t/2/later", "x");
          }
        });
    assertThat(sizes).hasSize(FILE_COUNT + 1).containsKey("1/output");
  }

  @Test
  void leavesOutFileWhoseWriterNeverPauses() throws Exception {
    try (OutputStream output = Files.newOutputStream(table.resolve("0/growing"))) {
      assertThat(updateSizes(_ -> output.write(0))).hasSize(FILE_COUNT);
    }
    assertThat(updateSizes(_ -> {})).containsKey("0/growing");
  }

  @Test
  void followsMovedAndReplacedDirectories() throws Exception {
    writeText("staging/nested/file", "x");
    Map<String, Long> sizes =
        updateSizes(readCount -> {
          if (readCount == 0) {
            Files.move(table.resolve("0"), table.resolve("1/moved"));
            Files.move(directory.resolve("staging"), table.resolve("0"));
            Files.move(table.resolve("2"), directory.resolve("outside"));
            writeText("outside/ignored", "x");
          }
        });
    assertThat(sizes).isEqualTo(readSizes()).containsKeys("1/moved/0", "0/nested/file");
  }

  @Test
  void followsLinksThatChangeWithoutEvent() throws Exception {
    writeText("second/only", "x");
    Files.createSymbolicLink(directory.resolve("second/soft"), writeText("soft-target", "x"));
    Files.createLink(directory.resolve("second/hard"), writeText("hard-target", "x"));
    Map<String, Long> sizes =
        updateSizes(readCount -> {
          if (readCount == 0) {
            Files.delete(table);
            Files.createSymbolicLink(table, directory.resolve("second"));
          }
        });
    assertThat(sizes).isEqualTo(Map.of("only", 1L, "soft", 1L, "hard", 1L));
    sizes =
        updateSizes(readCount -> {
          if (readCount == 0) {
            writeText("soft-target", "xx");
            writeText("hard-target", "xxx");
            Files.delete(table.resolve("only"));
          }
        });
    assertThat(sizes).isEqualTo(Map.of("soft", 2L, "hard", 3L));
  }

  @Test
  void listsAgainIfLinkAboveTableWasSwitchedAndSwitchedBack() throws Exception {
    Files.createDirectories(directory.resolve("other/first/0"));
    Path parent = Files.createSymbolicLink(directory.resolve("parent"), directory);
    Files.delete(table);
    Files.createSymbolicLink(table, parent.resolve("first"));
    // A new link needs a later change time than the old one.
    Thread.sleep(30);
    Map<String, Long> sizes =
        updateSizes(readCount -> {
          if (readCount == 0) {
            Files.move(Files.move(table.resolve("0"), table.resolve(".moved")), table.resolve("0"));
          }
          if (readCount < 2) {
            Files.delete(parent);
            Files.createSymbolicLink(
                parent, readCount == 0 ? directory.resolve("other") : directory);
          }
        });
    assertThat(sizes).isEqualTo(readSizes());
  }

  @Test
  void takesDeletionOfOtherHardLinkForNoChange() throws Exception {
    for (int index = 0; index < 10; index++) {
      Files.createLink(table.resolve("0/linked-" + index), writeText("spool/" + index, "x"));
    }
    AtomicInteger deletionCount = new AtomicInteger();
    assertThat(
            updateSizes(
                _ -> Files.delete(directory.resolve("spool/" + deletionCount.getAndIncrement()))))
        .hasSize(FILE_COUNT + 10);
    assertThat(deletionCount).hasValue(2);
  }

  @Test
  void listsAgainAfterEventQueueHasOverflowed() throws Exception {
    int maxEventCount =
        Integer.parseInt(
            Files.readAllLines(Path.of("/proc/sys/fs/inotify/max_queued_events")).getFirst());
    Map<String, Long> sizes =
        updateSizes(readCount -> {
          if (readCount == 0) {
            // The kernel merges an event with the previous one if they are equal.
            try (OutputStream left = Files.newOutputStream(table.resolve(".left"));
                OutputStream right = Files.newOutputStream(table.resolve(".right"))) {
              for (int index = 0; index <= maxEventCount; index++) {
                (index % 2 == 0 ? left : right).write(0);
              }
            }
            Files.move(table.resolve("0/0"), table.resolve("1/renamed"));
          }
        });
    assertThat(sizes).containsKey("1/renamed").doesNotContainKey("0/0");
  }

  private Map<String, Long> readSizes() throws IOException {
    Map<String, Long> sizes = new TreeMap<>();
    Path root = table.toRealPath();
    try (var paths = Files.walk(root)) {
      paths
          .filter(Files::isRegularFile)
          .forEach(path -> sizes.put(root.relativize(path).toString(), path.toFile().length()));
    }
    return sizes;
  }

  private Map<String, Long> updateSizes(Change change) {
    AtomicInteger readCount = new AtomicInteger();
    listing.updateFiles(
        listedFiles -> {
          try {
            change.applyChange(readCount.getAndIncrement());
          } catch (IOException failure) {
            throw new AssertionError(failure);
          }
          listedFiles
              .filter(file ->
                  file.state == null
                      || file.state.hasVanished()
                      || !file.state.listed().equals(file.getObject()))
              .forEach(file -> {
                StoredObject object = file.getObject();
                var current = Path.of(object.location()).toFile();
                boolean exists = current.exists() && current.length() == object.size();
                file.state = new Outcome(object, exists, !exists);
              });
          return false;
        },
        () -> {});
    return listing
        .getFiles()
        .streamFiles()
        .filter(file -> file.state.hasRows())
        .map(file -> file.state.listed())
        .collect(
            Collectors.toMap(
                object -> table.relativize(Path.of(object.location())).toString(),
                StoredObject::size));
  }
}
