package io.sluice.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalSourceTest {
  private static final int VIEW_COUNT = 100;

  /** Kubernetes links either the directory or each of its files through {@code ..data}. */
  @ParameterizedTest
  @ValueSource(strings = {"..data", "."})
  void readsOneVersionWhileLinkIsSwapped(String viewDirectory, @TempDir Path root)
      throws Exception {
    List<String> versions = List.of("..first", "..second");
    for (int index = 0; index < VIEW_COUNT; index++) {
      String name = index + ".sql";
      for (String version : versions) {
        Files.writeString(Files.createDirectories(root.resolve(version)).resolve(name), version);
      }
      Files.createSymbolicLink(root.resolve(name), Path.of("..data", name));
    }
    Path link = Files.createSymbolicLink(root.resolve("..data"), Path.of(versions.getFirst()));
    LocalSource source = new LocalSource("--views", root.resolve(viewDirectory), "*.sql");

    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          executor.submit(() -> {
            for (int swapCount = 1; !isStopped.get(); swapCount++) {
              Path next =
                  Files.createSymbolicLink(
                      root.resolve("..next"), Path.of(versions.get(swapCount % 2)));
              Files.move(next, link, StandardCopyOption.ATOMIC_MOVE);
              Thread.sleep(1);
            }
            return null;
          });
      try {
        for (int readCount = 0; readCount < 50; ) {
          try {
            Collection<String> contents = source.readFiles().values();
            assertThat(contents).hasSize(VIEW_COUNT);
            assertThat(Set.copyOf(contents)).hasSize(1);
            readCount++;
          } catch (ConfigurationException e) {
            assertThat(e).rootCause().hasMessageContaining("the files changed");
          }
        }
      } finally {
        isStopped.set(true);
      }
      writer.get();
    }
  }

  @Test
  void namesFileThatIsNotUtf8(@TempDir Path root) throws Exception {
    Files.write(root.resolve("latin.sql"), new byte[] {(byte) 0xe4});
    assertThatThrownBy(new LocalSource("--views", root, "*.sql")::readFiles)
        .hasMessageContaining("latin.sql is not UTF-8");
  }
}
