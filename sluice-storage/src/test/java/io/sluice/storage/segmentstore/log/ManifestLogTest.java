package io.sluice.storage.segmentstore.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.simulation.SeedSweep;
import io.sluice.storage.segmentstore.object.LockstepActors;
import io.sluice.storage.segmentstore.object.MemorySegmentStore;
import io.sluice.storage.segmentstore.object.MemorySegmentStore.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class ManifestLogTest {
  /** The state lists all deltas, so it shows its whole history. */
  private record History(int getFormatVersion) implements ManifestType<List<Integer>, Integer> {
    @Override
    public List<Integer> createEmptyState() {
      return List.of();
    }

    @Override
    public List<Integer> applyDelta(List<Integer> state, Integer delta) {
      return Stream.concat(state.stream(), Stream.of(delta)).toList();
    }

    @Override
    public byte[] encodeState(List<Integer> state) {
      ByteBuffer output = ByteBuffer.allocate(Integer.BYTES * state.size());
      state.forEach(output::putInt);
      return output.array();
    }

    @Override
    public List<Integer> decodeState(ByteBuffer input, int formatVersion) {
      return Stream.generate(input::getInt).limit(input.remaining() / Integer.BYTES).toList();
    }

    @Override
    public byte[] encodeDelta(Integer delta) {
      return encodeState(List.of(delta));
    }

    @Override
    public Integer decodeDelta(ByteBuffer input, int formatVersion) {
      return input.getInt();
    }
  }

  private static final String FIRST_DELTA = "log/d0000000000000001";

  private final MemorySegmentStore store = new MemorySegmentStore();
  private final Random random = new Random(1);

  @Test
  void keepsOneHistoryThroughRacesPausesCrashesAndCollection() {
    SeedSweep.runSeeds(150, seed -> new ManifestLogTest().runRace(seed));
  }

  @Test
  void refusesCommitThatRecreatesDeletedVersion() {
    ManifestLog<List<Integer>, Integer> paused = openLog();
    Versioned<List<Integer>> base = paused.commitDelta(_ -> -1);
    ManifestLog<List<Integer>, Integer> follower = openLog();
    follower.readLatest();
    appendDeltas(20).deleteHistory(20);

    assertThat(paused.tryCommit(base, -2)).isNull();
    assertThat(follower.readLatest().state()).hasSize(21).doesNotContain(-2);
    assertState(() -> follower.readVersion(2), SqlState.SNAPSHOT_TOO_OLD);
  }

  @Test
  void boundsRequestsOfNewReaderByCheckpoints() {
    appendDeltas(500);
    int previousCount = store.getRequestCount(Operation.READ);
    assertThat(openLog().readLatest().state()).hasSize(500);
    assertThat(store.getRequestCount(Operation.READ) - previousCount).isLessThanOrEqualTo(10);
    assertThat(openLog().readVersion(123).state()).hasSize(123);
  }

  @Test
  void writesFewCheckpointsForWriterThatKeepsItsOwnVersion() {
    ManifestLog<List<Integer>, Integer> log = openLog();
    Versioned<List<Integer>> base = log.getCached();
    for (int delta = 0; delta < 80; delta++) {
      base = log.tryCommit(base, delta);
    }
    assertThat(store.listObjects("log/c")).hasSize(10);
  }

  @Test
  void reportsDamageInsteadOfShorterOrOtherHistory() {
    ManifestLog<List<Integer>, Integer> log = appendDeltas(1);
    byte[] record = store.getObjects().get(FIRST_DELTA);
    for (int index = 0; index < record.length; index++) {
      record[index] ^= 1;
      assertState(() -> openLog().readLatest(), SqlState.INDEX_CORRUPTED);
      record[index] ^= 1;
    }
    store.getObjects().clear();
    assertState(() -> openLog().readAtLeast(1), SqlState.INDEX_CORRUPTED);
    appendDeltas(2);
    assertState(log::readLatest, SqlState.INDEX_CORRUPTED);
  }

  @Test
  void refusesVersionOfRestoredStoreButAcceptsAnyOwnAncestor() {
    Versioned<List<Integer>> common = appendDeltas(2).getCached();
    Map<String, byte[]> copy = Map.copyOf(store.getObjects());
    Versioned<List<Integer>> lost = appendDeltas(1).getCached();
    appendDeltas(40);
    ManifestLog<List<Integer>, Integer> worker = openLog();
    worker.readLatest();
    assertThat(worker.findDescendant(lost.version(), lost.commitId())).isNull();
    assertThat(worker.readDescendant(lost.version(), lost.commitId()).version()).isEqualTo(43);
    assertThat(worker.findDescendant(lost.version(), lost.commitId())).isNotNull();

    store.getObjects().keySet().retainAll(copy.keySet());
    assertState(() -> worker.readDescendant(2, common.commitId()), SqlState.INDEX_CORRUPTED);
    for (int count = 0; count < 45; count++) {
      Versioned<List<Integer>> repeated = appendDeltas(1).getCached();
      assertThat(worker.findDescendant(repeated.version(), repeated.commitId())).isNull();
      assertThatThrownBy(() -> worker.readDescendant(repeated.version(), repeated.commitId()))
          .hasMessageContaining(ManifestLog.OTHER_HISTORY);
    }
  }

  @Test
  void refusesRecordOfLaterFormat() {
    new ManifestLog<>(store, "log/", new History(2), random::nextLong).commitDelta(_ -> 1);
    assertThatThrownBy(() -> openLog().readLatest())
        .hasMessageContaining("format_version=2, max_format_version=1");
  }

  @Test
  void keepsLayoutOfRecords() {
    new ManifestLog<>(store, "log/", new History(1), () -> 0x1122).commitDelta(_ -> 7);
    assertThat(HexFormat.of().formatHex(store.getObjects().get(FIRST_DELTA)))
        .isEqualTo(
            "534c4c47000000010000000000000001000000000000112200000000000000000000000757c018339a307ac4");
  }

  private void runRace(long seed) {
    random.setSeed(seed);
    LockstepActors actors = new LockstepActors(random);
    store.setInjector((_, _, _) -> {
      actors.yieldTurn();
      if (random.nextInt(150) == 0) {
        throw MemorySegmentStore.createFault();
      }
    });
    List<Versioned<List<Integer>>> observed = new ArrayList<>();
    AtomicInteger confirmedVersion = new AtomicInteger();
    AtomicInteger nextDelta = new AtomicInteger();
    for (int index = 0; index < 3; index++) {
      startActor(
          actors,
          log -> {
            int delta = nextDelta.incrementAndGet();
            Versioned<List<Integer>> result =
                log.commitDelta(state -> state.contains(delta) ? null : delta);
            assertThat(result.state()).containsOnlyOnce(delta);
            confirmedVersion.accumulateAndGet((int) result.version(), Math::max);
            observed.add(result);
          });
      startActor(
          actors,
          log -> {
            int minVersion = confirmedVersion.get();
            observed.add(random.nextBoolean() ? log.readLatest() : log.readAtLeast(minVersion));
            assertThat(observed.getLast().version()).isGreaterThanOrEqualTo(minVersion);
          });
    }
    for (int index = 0; index < 2; index++) {
      startActor(
          actors,
          log -> {
            Versioned<List<Integer>> latest = log.readLatest();
            if (latest.version() > 0 && random.nextBoolean()) {
              log.writeCheckpoint(latest);
            }
            log.deleteHistory(latest.version());
          });
    }
    actors.runActors();

    store.setInjector((_, _, _) -> {});
    List<Integer> history = openLog().readLatest().state();
    assertThat(history).doesNotHaveDuplicates().hasSizeGreaterThan(20);
    for (Versioned<List<Integer>> version : observed) {
      assertThat(version.state()).isEqualTo(history.subList(0, (int) version.version()));
    }
  }

  /** After a fault, the actor either continues or restarts without its cached version. */
  private void startActor(
      LockstepActors actors, Consumer<ManifestLog<List<Integer>, Integer>> operation) {
    actors.startActor(() -> {
      ManifestLog<List<Integer>, Integer> log = openLog();
      for (int count = 0; count < 15; count++) {
        try {
          operation.accept(log);
        } catch (QueryException failure) {
          assertThat(failure).hasMessageContaining("injected fault");
          log = random.nextBoolean() ? log : openLog();
        }
      }
    });
  }

  private ManifestLog<List<Integer>, Integer> appendDeltas(int count) {
    ManifestLog<List<Integer>, Integer> log = openLog();
    IntStream.range(0, count).forEach(delta -> log.commitDelta(_ -> delta));
    return log;
  }

  private ManifestLog<List<Integer>, Integer> openLog() {
    return new ManifestLog<>(store, "log/", new History(1), random::nextLong);
  }

  private static void assertState(ThrowingCallable action, SqlState expected) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            QueryException.class, failure -> assertThat(failure.getSqlState()).isEqualTo(expected));
  }
}
