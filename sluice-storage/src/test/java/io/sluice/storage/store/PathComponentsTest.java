package io.sluice.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PathComponentsTest {
  @Test
  void detectsAnotherDirectoryAtTheSamePath(@TempDir Path directory) throws IOException {
    Path table = Files.createDirectories(directory.resolve("data/events"));
    Files.setLastModifiedTime(
        Files.createDirectories(directory.resolve("next/events")), FileTime.fromMillis(0));
    Files.setLastModifiedTime(directory.resolve("next"), FileTime.fromMillis(0));
    PathComponents components = new PathComponents(table);

    Files.move(directory.resolve("data"), directory.resolve("previous"));
    Files.move(directory.resolve("next"), directory.resolve("data"));

    assertThat(components.hasChanged()).isTrue();
  }
}
