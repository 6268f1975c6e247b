package io.sluice.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordIndexTest {
  @Test
  void forgetsNothingWhileHalfFull() {
    RecordIndex index = new RecordIndex(100_000);
    long[] hashes = new Random(1).longs(50_000).toArray();
    for (int position = 0; position < hashes.length; position++) {
      index.putExtent(
          hashes[position], new RecordIndex.Extent(position, 1, DiskTier.NO_DICTIONARY));
    }

    assertThat(Arrays.stream(hashes).filter(hash -> index.findExtent(hash) == null)).isEmpty();
  }
}
