package io.sluice.storage.segmentstore.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentStoreTest {
  @TempDir Path directory;

  @Test
  void keepsContractInMemory() {
    SegmentStoreContract.checkEmptyStore(new MemorySegmentStore());
  }

  @Test
  void keepsContractInDirectoryThatOnlyItsOwnerCanRead() throws IOException {
    Path root = directory.resolve("store");
    SegmentStoreContract.checkEmptyStore(new DirectorySegmentStore(root));
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .endsWith("------");
      }
    }
  }

  @Test
  void namesStoreThatCannotBeWritten() throws IOException {
    SegmentStore store = new DirectorySegmentStore(Files.createFile(directory.resolve("file")));
    assertThatThrownBy(() -> store.putIfAbsent(new ObjectKey("a"), new byte[1]))
        .hasMessageContaining("could not write \"a\" in segment store \"" + directory + "/file\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/a", "a/", "a//b", "../a", "a/.b", "a b", "a+b"})
  void refusesKeyThatCouldLeaveItsStore(String path) {
    assertThatThrownBy(() -> new ObjectKey(path)).isInstanceOf(IllegalArgumentException.class);
  }
}
