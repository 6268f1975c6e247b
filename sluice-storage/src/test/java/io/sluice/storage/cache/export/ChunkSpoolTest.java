package io.sluice.storage.cache.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkSpoolTest {
  private static final int CAPACITY_BYTES = 1 << 20;

  /** A chunk that is being read cannot give up its file, so the log gives up its oldest. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharesTheCapacityWithTheLog(boolean isChunkInUse, @TempDir Path directory)
      throws IOException {
    try (DiskTier tier = new DiskTier(directory, CAPACITY_BYTES, new MemoryPool(1 << 24), false)) {
      AtomicReference<ChunkStore> store = new AtomicReference<>();
      store.set(
          new ChunkStore(
              new ChunkSpool(tier, 0),
              () -> {
                if (!isChunkInUse) {
                  store.get().deleteFile();
                }
              }));
      var _ = store.get().appendBlocks(List.of(new byte[CAPACITY_BYTES / 2]));
      store.get().closeFile();
      assertThat(store.get().isSpooled()).isTrue();

      for (int bucket = 0; bucket < 80; bucket++) {
        tier.writeRecord(
            RecordKey.forDirectory(1, bucket), DiskTier.NO_DICTIONARY, ByteBuffer.allocate(10_000));
        assertThat(measureFiles(directory)).isLessThanOrEqualTo(CAPACITY_BYTES);
      }

      assertThat(tier.hasRecord(RecordKey.forDirectory(1, 0))).isEqualTo(!isChunkInUse);
    }
  }

  private static long measureFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.mapToLong(path -> path.toFile().length()).sum();
    }
  }
}
