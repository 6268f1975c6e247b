package io.sluice.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.EventLoop;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.MemoryOwner;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.MemoryPriority;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.source.ColumnConstraint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pool has room for about two streams of the table. */
class StreamMemoryTest {
  private static final long POOL_BYTES = 12 << 20;
  private static final int ROW_COUNT = 120_000;
  private static final int MAX_STEP_COUNT = 100_000;

  @TempDir static Path directory;
  private static TableSnapshot table;

  private final List<Runnable> arbitratorTimers = new ArrayList<>();
  private final TestWorker worker =
      new TestWorker(
          StorageConfig.forDirectory(directory.toString()),
          clock -> new MemoryPool(POOL_BYTES, clock, new DirectEventLoop()));
  private List<Reader> activeReaders = List.of();
  private int attemptCount;
  private final Random random = new Random(1);

  @BeforeAll
  static void writeTable() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile(
          "events/a.parquet",
          """
          SELECT i AS id, i %% 3 AS tenant_id, repeat(md5(i::VARCHAR), 2) AS note, md5((-i)::VARCHAR) AS name
          FROM range(%d) t(i)\
          """
              .formatted(ROW_COUNT),
          "ROW_GROUP_SIZE 20000");
    }
    table =
        new TestWorker(directory.toString(), 1 << 30)
            .getStorage()
            .openCatalog("tenant_id")
            .getSnapshot()
            .findTable("events");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansThatDoNotFitTogetherTakeTurns(boolean selectsTenant) {
    List<Reader> readers = Stream.generate(() -> new Reader(selectsTenant)).limit(8).toList();
    runUntil(() -> readers.stream().allMatch(reader -> reader.isFinished), readers);
    readers.forEach(Reader::checkRows);
    checkReleased();
  }

  @Test
  void idleScansContinueTogether() {
    List<Reader> readers = new ArrayList<>();
    while (readers.size() < 5) {
      Reader reader = new Reader(false);
      runUntil(() -> !reader.rows.isEmpty(), List.of(reader));
      worker.runOperations();
      reader.memory.requestIdleSpill();
      worker.runOperations();
      readers.add(reader);
    }
    runUntil(() -> readers.stream().allMatch(reader -> reader.isFinished), readers);
    readers.forEach(Reader::checkRows);
    checkReleased();
  }

  @Test
  void stoppedScansYieldTheirBuffers() {
    List<Reader> readers = new ArrayList<>();
    while (readers.size() < 4) {
      Reader reader = new Reader(false);
      runUntil(() -> !reader.rows.isEmpty(), List.of(reader));
      readers.add(reader);
    }
    for (Reader reader : readers) {
      runUntil(() -> reader.isFinished, List.of(reader));
      reader.checkRows();
    }
    checkReleased();
  }

  @Test
  void waitsForMemoryThatIsReleasedSoon() {
    MemoryAccount other = worker.getPool().createQueryMemory().createAccount();
    other.reserve(POOL_BYTES - (1 << 20));
    Reader reader = new Reader(false);
    runUntil(() -> worker.getNanos() > Duration.ofSeconds(1).toNanos(), List.of(reader));
    assertThat(reader.rows).isEmpty();
    other.releaseAll();
    runUntil(() -> reader.isFinished, List.of(reader));
    reader.checkRows();
    checkReleased();
  }

  @Test
  void leavesRoomForASlowSpillOfItsQuery() {
    long limitBytes = 8 << 20;
    for (long stateBytes = 2 << 20; stateBytes < 6 << 20; stateBytes += 512 << 10) {
      QueryMemory memory = worker.getPool().tryAdmitQuery(1, limitBytes);
      MemoryAccount state = memory.createAccount();
      state.reserve(stateBytes);
      state.markSpillable(() -> {});
      Reader reader = new Reader(false, memory);
      long spillEndNanos = worker.getNanos() + Duration.ofSeconds(5).toNanos();
      runUntil(() -> reader.isFinished || worker.getNanos() > spillEndNanos, List.of(reader));

      assertThat(memory.getPeakBytes()).isLessThan(limitBytes - (512 << 10));
      state.releaseAll();
      runUntil(() -> reader.isFinished, List.of(reader));
      reader.checkRows();
      memory.close();
    }
    checkReleased();
  }

  @Test
  void usesTheRoomOfASpillThatDoesNotRun() {
    QueryMemory memory = worker.getPool().tryAdmitQuery(1, 8 << 20);
    Reader firstReader = new Reader(false, memory);
    runUntil(() -> firstReader.isFinished, List.of(firstReader));
    MemoryAccount state = memory.createAccount();
    state.reserve((8 << 20) - memory.getPeakBytes() - (256 << 10));
    state.markSpillable(() -> {});

    Reader reader = new Reader(false, memory);
    runUntil(() -> reader.isFinished, List.of(reader));

    reader.checkRows();
  }

  @Test
  void failsIfMemoryIsNotReleased() {
    Reader reader = new Reader(false);
    MemoryAccount other = worker.getPool().createQueryMemory().createAccount();
    other.reserve(POOL_BYTES - (1 << 20));
    assertThatThrownBy(() -> runUntil(() -> reader.isFinished, List.of(reader)))
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
    reader.close();
    other.releaseAll();
    checkReleased();
  }

  @Test
  void closingEndsTheWait() {
    List<Reader> readers = Stream.generate(() -> new Reader(false)).limit(8).toList();
    runUntil(
        () ->
            readers.stream().anyMatch(reader -> !reader.rows.isEmpty())
                && readers.stream().filter(reader -> reader.isBlocked).count() > 4,
        readers);
    worker.runOperations();
    assertThat(readers).anyMatch(reader -> reader.isBlocked);
    readers.forEach(Reader::close);
    checkReleased();
  }

  private void checkReleased() {
    worker.runOperations();
    assertThat(worker.getPool().getQueryBytes()).isZero();
    runArbitratorTimers();
    assertThat(arbitratorTimers).as("timers of waiting requests").isEmpty();
  }

  private void runUntil(BooleanSupplier condition, List<Reader> readers) {
    activeReaders = readers;
    for (int step = 0; !condition.getAsBoolean(); step++) {
      assertThat(step).isLessThan(MAX_STEP_COUNT);
      readers.get(random.nextInt(readers.size())).readMorsel();
      worker.runRandomOperation(random);
      worker.advanceTime(Duration.ofMillis(10));
      runArbitratorTimers();
    }
  }

  /** A scan with one cursor, which advances after blocking only if it was woken. */
  private final class Reader implements MemoryOwner {
    private final int arrivalOrder = ++attemptCount;
    private final QueryMemory memory;
    private final boolean ownsMemory;
    private final boolean selectsTenant;
    private final TableScan scan;
    private final MorselCursor cursor;
    private final List<List<Value>> rows = new ArrayList<>();
    private boolean isBlocked;
    private boolean isFinished;

    Reader(boolean selectsTenant) {
      this(selectsTenant, null);
    }

    Reader(boolean selectsTenant, @Nullable QueryMemory sharedMemory) {
      this.memory =
          sharedMemory != null
              ? sharedMemory
              : worker.getPool().createAttemptMemory(this, Long.MAX_VALUE, null);
      this.ownsMemory = sharedMemory == null;
      if (ownsMemory) {
        var _ = memory.requestAdmission(0);
      }
      this.selectsTenant = selectsTenant;
      List<ColumnConstraint> constraints =
          selectsTenant
              ? List.of(
                  new ColumnConstraint(
                      table.getColumns().get(1), Comparison.IN, List.of(new Value.Int64(1))))
              : List.of();
      scan =
          worker.createScan(
              table.selectSplits(constraints), table.getColumns(), constraints, memory);
      cursor = scan.openCursor(() -> isBlocked = false);
    }

    void readMorsel() {
      if (!isBlocked && !isFinished) {
        switch (scan.advanceCursor(cursor)) {
          case HAS_MORSEL ->
              TestWorker.readMorsel(scan, cursor, table.getColumns().subList(0, 1), rows);
          case BLOCKED -> isBlocked = true;
          case FINISHED -> close();
        }
      }
    }

    void close() {
      isFinished = true;
      scan.closeCursor(cursor);
      if (ownsMemory) {
        memory.close();
      }
    }

    @Override
    public String getTenant() {
      return "";
    }

    @Override
    public long getArrivalOrder() {
      return arrivalOrder;
    }

    @Override
    public MemoryPriority getPriority() {
      return isIdle() ? MemoryPriority.CLIENT_BLOCKED : MemoryPriority.MEDIUM;
    }

    @Override
    public boolean isDelivering() {
      return !rows.isEmpty();
    }

    @Override
    public boolean isIdle() {
      return !activeReaders.contains(this) && !rows.isEmpty();
    }

    @Override
    public void requestRevocation() {}

    @Override
    public void abortAttempt() {}

    void checkRows() {
      assertThat(
              rows.stream()
                  .mapToInt(row -> (int) ((Value.Int64) row.getFirst()).value())
                  .sorted()
                  .toArray())
          .isEqualTo(
              IntStream.range(0, ROW_COUNT).filter(id -> !selectsTenant || id % 3 == 1).toArray());
    }
  }

  private void runArbitratorTimers() {
    List<Runnable> actions = List.copyOf(arbitratorTimers);
    arbitratorTimers.clear();
    actions.forEach(Runnable::run);
  }

  private final class DirectEventLoop implements EventLoop {
    @Override
    public void execute(Runnable action) {
      action.run();
    }

    @Override
    public Timeout scheduleAction(long delayNanos, Runnable action) {
      arbitratorTimers.add(action);
      return () -> {};
    }
  }
}
