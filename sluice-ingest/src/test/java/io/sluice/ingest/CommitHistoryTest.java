package io.sluice.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three coordinators append, retry, compact and sweep. One is paused at a call of the store by
 * running the others within that call, for up to longer than any version or snapshot is kept. Calls
 * also fail before or after their effect, are repeated, or take effect much later.
 */
class CommitHistoryTest {
  private static final int STEP_COUNT = 900;
  private static final int LONG_PAUSE_STEP_COUNT = 110;

  private final List<TestTable.Writer> idleWriters = new ArrayList<>();
  private final List<Supplier<?>> delayedCalls = new ArrayList<>();
  private final List<Long> keyedIds = new ArrayList<>();
  private final Set<Long> acknowledgedIds = new HashSet<>();
  private final Set<Long> unknownIds = new HashSet<>();
  private final List<Long> idsAcknowledgedAsNew = new ArrayList<>();
  private TestTable table;
  private Random random;
  private long nextId;
  private int stepCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsEachAcknowledgedBatchOnce(long seed, @TempDir Path directory) throws IOException {
    random = new Random(seed);
    table = new TestTable(directory, "tenant_id int, id bigint", TestTable.DEFAULT_SETTINGS);
    table.setProperties(
        Map.of(
            "history.expire.min-snapshots-to-keep", "20",
            "history.expire.max-snapshot-age-ms", "1",
            "commit.manifest.min-count-to-merge", "4"));
    table.now = table.now.plus(Duration.ofDays(1));
    for (int index = 0; index < 3; index++) {
      idleWriters.add(table.new Writer());
    }
    table.store.interceptor = new FaultInjector();
    while (stepCount < STEP_COUNT) {
      runStep();
    }
    table.store.interceptor = MemoryFileStore.DIRECT;
    delayedCalls.forEach(CommitHistoryTest::deliverCall);

    List<Long> ids = table.readIds();
    assertThat(ids).doesNotHaveDuplicates().containsAll(acknowledgedIds);
    assertThat(ids).allMatch(id -> acknowledgedIds.contains(id) || unknownIds.contains(id));
    assertThat(idsAcknowledgedAsNew).doesNotHaveDuplicates().hasSizeGreaterThan(STEP_COUNT / 2);
    TableMetadata metadata = table.loadMetadata();
    assertThat(metadata.snapshots())
        .flatMap(snapshot -> table.listFiles(metadata, snapshot))
        .allMatch(file -> table.store.files.containsKey(file.location()));
    assertThat(table.listFiles()).hasSizeLessThan(STEP_COUNT / 10);
  }

  private static void deliverCall(Supplier<?> call) {
    var _ = call.get();
  }

  private void runStep() {
    stepCount++;
    if (!delayedCalls.isEmpty() && random.nextInt(10) == 0) {
      deliverCall(delayedCalls.remove(random.nextInt(delayedCalls.size())));
    }
    TestTable.Writer writer = idleWriters.remove(random.nextInt(idleWriters.size()));
    int choice = random.nextInt(100);
    try {
      if (choice < 8) {
        writer.maintainer.rewriteFiles();
      } else if (choice < 20) {
        writer.maintainer.sweepFiles();
      } else {
        appendGroup(writer);
      }
    } catch (QueryException | UncheckedIOException | NotFoundException _) {
      // Maintenance may fail. The history shows whether it did harm.
    }
    idleWriters.add(choice % 25 == 0 ? table.new Writer() : writer);
  }

  private void appendGroup(TestTable.Writer writer) {
    List<Long> ids = new ArrayList<>();
    List<PendingBatch> batches = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      boolean isRetry = !keyedIds.isEmpty() && random.nextInt(3) == 0;
      boolean hasKey = isRetry || random.nextBoolean();
      int recentCount = Math.min(keyedIds.size(), random.nextBoolean() ? 3 : 1000);
      long id =
          isRetry ? keyedIds.get(keyedIds.size() - 1 - random.nextInt(recentCount)) : nextId++;
      if (hasKey && !isRetry) {
        keyedIds.add(id);
      }
      ids.add(id);
      batches.add(table.parseBatch(hasKey ? "key" + id : null, "{\"id\": " + id + "}"));
    }
    try {
      GroupAppend.Outcome outcome = writer.appendBatches(batches);
      acknowledgedIds.addAll(ids);
      for (int index = 0; index < ids.size(); index++) {
        if (!outcome.duplicates().containsKey(batches.get(index))) {
          idsAcknowledgedAsNew.add(ids.get(index));
        }
      }
    } catch (QueryException failure) {
      if (failure.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        unknownIds.addAll(ids);
      }
    }
  }

  private final class FaultInjector implements MemoryFileStore.Interceptor {
    @Override
    public <T> T runCall(String operation, String location, Supplier<T> call) {
      int oddsDivisor = operation.equals("create") ? 50 : 1500;
      pauseSometimes(oddsDivisor);
      switch (random.nextInt(oddsDivisor)) {
        case 0 -> throw createFailure();
        case 1 -> {
          var _ = call.get();
          pauseSometimes(2);
          throw createFailure();
        }
        case 2 -> {
          delayedCalls.add(call);
          throw createFailure();
        }
        case 3 -> {
          var _ = call.get();
          pauseSometimes(2);
        }
        default -> {}
      }
      T result = call.get();
      pauseSometimes(oddsDivisor);
      return result;
    }

    private void pauseSometimes(int oddsDivisor) {
      if (!idleWriters.isEmpty() && random.nextInt(oddsDivisor) < 3 && stepCount < STEP_COUNT) {
        int count = random.nextInt(6) == 0 ? LONG_PAUSE_STEP_COUNT : 1 + random.nextInt(4);
        for (int step = 0; step < count; step++) {
          runStep();
        }
      }
    }

    private static UncheckedIOException createFailure() {
      return new UncheckedIOException(new IOException("injected"));
    }
  }
}
