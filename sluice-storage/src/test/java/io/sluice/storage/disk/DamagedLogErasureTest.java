package io.sluice.storage.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.memory.MemoryPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large intact record keeps the only log file alive, and a damaged one follows it. */
class DamagedLogErasureTest {
  private static final String SECRET = "secret";
  private static final int DICTIONARY_ID = 7;
  private static final RecordKey KEPT_KEY = RecordKey.forParts(1);
  private static final RecordKey DICTIONARY_KEY = new RecordKey(RecordKey.NO_GROUP, new byte[] {1});

  @TempDir Path directory;
  private DiskTier tier;
  private long keptBytes;

  @BeforeEach
  void writeKeptRecord() {
    tier = openTier();
    tier.writeRecord(KEPT_KEY, DICTIONARY_ID, ByteBuffer.allocate(100_000));
    keptBytes = tier.getUsedBytes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesRecordsBehindDamagedHeader(boolean restarts) throws IOException {
    tier.writeRecord(RecordKey.forParts(2), DiskTier.NO_DICTIONARY, createSecret());
    tier.writeRecord(RecordKey.forDirectory(2, 0), DiskTier.NO_DICTIONARY, createSecret());
    damageHeader();
    if (restarts) {
      tier.close();
      tier = openTier();
    }

    tier.deleteGroups(groupId -> groupId == 2);

    assertOnlyKeptRecordRemains();
  }

  @Test
  void erasesRecordThatACrashHasCutOff() throws IOException {
    tier.writeRecord(RecordKey.forParts(2), DiskTier.NO_DICTIONARY, createSecret());
    tier.close();
    try (FileChannel file = FileChannel.open(listFiles().getFirst(), StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 1);
    }

    tier = openTier();

    assertThat(tier.getUsedBytes()).isEqualTo(keptBytes);
    assertOnlyKeptRecordRemains();
  }

  @Test
  void erasesDictionaryRecordWhoseKeyIsUnreadable() throws IOException {
    tier.writeRecord(DICTIONARY_KEY, DICTIONARY_ID, createSecret());
    damageHeader();
    assertThat(tier.selectRecords(tag -> tag < 0).readAllKeys()).isEmpty();

    tier.eraseForgottenDictionaryRecords();

    assertOnlyKeptRecordRemains();
  }

  @Test
  void erasesReplacedDictionaryRecordAndKeepsItsSuccessor() throws IOException {
    tier.writeRecord(DICTIONARY_KEY, DICTIONARY_ID, createSecret());
    tier.writeRecord(DICTIONARY_KEY, DICTIONARY_ID, ByteBuffer.allocate(10));

    tier.eraseForgottenDictionaryRecords();

    assertThat(tier.hasRecord(DICTIONARY_KEY)).isTrue();
    assertOnlyKeptRecordRemains();
  }

  private void assertOnlyKeptRecordRemains() throws IOException {
    assertThat(tier.findRecord(KEPT_KEY).tryRead(0, 100_000, 0, new byte[100_000], 0)).isTrue();
    tier.close();
    for (Path path : listFiles()) {
      assertThat(Files.readString(path, ISO_8859_1).contains(SECRET)).as(path.toString()).isFalse();
    }
  }

  private void damageHeader() throws IOException {
    try (FileChannel file = FileChannel.open(listFiles().getFirst(), StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(Integer.BYTES), keptBytes);
    }
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    }
  }

  private DiskTier openTier() {
    return new DiskTier(directory, 1 << 30, new MemoryPool(1 << 24), false);
  }

  private static ByteBuffer createSecret() {
    return ByteBuffer.wrap(SECRET.repeat(100).getBytes(ISO_8859_1));
  }
}
