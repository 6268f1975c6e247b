package io.sluice.bench.load;

import io.sluice.bench.client.QueryClient;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.workload.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes requests and records their errors and each distinct answer. Thread-safe.
 *
 * <p>The heap holds a fixed-size entry per distinct answer. Its rows go to a temporary file, unless
 * they exceed {@link #MAX_RETAINED_BYTES}; such an answer is checked by its hashes.
 */
public final class AnswerLog implements AutoCloseable {
  private static final int MAX_RETAINED_BYTES = 4 << 20;
  private static final int MAX_PRINTED_MISMATCHES = 10;
  private static final long ERROR_BACKOFF_NANOS = 1_000_000;

  private record AnswerKey(String queryName, Map<String, String> binding, long orderedDigest) {}

  /** {@code byteCount} is -1 if the rows are not in the file. */
  private record StoredAnswer(Answer summary, long fileOffset, int byteCount) {}

  private record ErrorGroup(String firstMessage, LongAdder count) {}

  private final double recordedShare;
  private final FileChannel file;
  private final AtomicLong fileSize = new AtomicLong();
  private final Map<AnswerKey, StoredAnswer> answers = new ConcurrentHashMap<>();
  private final Map<String, ErrorGroup> errors = new ConcurrentHashMap<>();

  /** Creates a log that records each answer with probability {@code recordedShare}. */
  public AnswerLog(double recordedShare) throws IOException {
    this.recordedShare = recordedShare;
    file =
        FileChannel.open(
            Files.createTempFile("sluice-answers", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Returns the time at which the result was complete, or nothing if the request failed. */
  OptionalLong executeRequest(QueryClient client, Request request) throws IOException {
    return executeRequest(client, request, () -> false);
  }

  /** Like the other overload, but a failure is no error if {@code isCancelled} is true by then. */
  OptionalLong executeRequest(QueryClient client, Request request, BooleanSupplier isCancelled)
      throws IOException {
    boolean isRecorded = ThreadLocalRandom.current().nextDouble() < recordedShare;
    long sendNanos = System.nanoTime();
    QueryResult result;
    try {
      result = client.executeQuery(request.renderSql(), isRecorded ? MAX_RETAINED_BYTES : 0);
    } catch (SQLException exception) {
      if (isCancelled.getAsBoolean()) {
        return OptionalLong.empty();
      }
      errors
          .computeIfAbsent(
              request.query().name() + " sqlstate=" + exception.getSQLState(),
              _ -> new ErrorGroup(String.valueOf(exception.getMessage()), new LongAdder()))
          .count()
          .increment();
      LockSupport.parkNanos(ERROR_BACKOFF_NANOS);
      return OptionalLong.empty();
    }
    long finishNanos = System.nanoTime();
    if (isRecorded) {
      recordAnswer(new Answer(request, result, sendNanos, finishNanos));
    }
    return OptionalLong.of(finishNanos);
  }

  private void recordAnswer(Answer answer) throws IOException {
    Request request = answer.request();
    QueryResult result = answer.result();
    var key = new AnswerKey(request.query().name(), request.binding(), result.orderedDigest());
    if (answers.containsKey(key)) {
      return;
    }
    byte[] rows = result.encodedRows();
    long offset = 0;
    if (rows != null) {
      offset = fileSize.getAndAdd(rows.length);
      for (ByteBuffer buffer = ByteBuffer.wrap(rows); buffer.hasRemaining(); ) {
        file.write(buffer, offset + buffer.position());
      }
    }
    answers.put(
        key, new StoredAnswer(answer.replaceRows(null), offset, rows == null ? -1 : rows.length));
  }

  public int getDistinctCount() {
    return answers.size();
  }

  public long countErrors() {
    return errors.values().stream().mapToLong(group -> group.count().sum()).sum();
  }

  /** Prints the errors by query and SQLSTATE, including those of the warm-up, and counts them. */
  public long printErrors() {
    long errorCount = countErrors();
    IO.println("errors: " + errorCount);
    new TreeMap<>(errors)
        .forEach((name, group) ->
            IO.println("  %d x %s %s".formatted(group.count().sum(), name, group.firstMessage())));
    return errorCount;
  }

  /**
   * Checks a random sample of {@code sampleSize} distinct answers, and prints the first mismatches.
   */
  public int countWrongAnswers(AnswerChecker checker, int sampleSize, int threadCount, long seed)
      throws InterruptedException, ExecutionException {
    List<StoredAnswer> shuffled = new ArrayList<>(answers.values());
    Collections.shuffle(shuffled, new SplittableRandom(seed));
    int wrongCount = 0;
    // Heavy queries run one at a time, because together they could exceed DuckDB's memory limit.
    try (ExecutorService lightExecutor = Executors.newFixedThreadPool(threadCount);
        ExecutorService heavyExecutor = Executors.newSingleThreadExecutor()) {
      List<Future<@Nullable String>> checks = new ArrayList<>();
      for (StoredAnswer answer : shuffled.subList(0, sampleSize)) {
        checks.add(
            (answer.summary().request().query().heavy() ? heavyExecutor : lightExecutor)
                .submit(() -> checker.findDifference(readAnswer(answer))));
      }
      for (int index = 0; index < sampleSize; index++) {
        Request request = shuffled.get(index).summary().request();
        String difference;
        try {
          difference = checks.get(index).get();
        } catch (ExecutionException failure) {
          // A streamed result of DuckDB does not say why it failed.
          throw new ExecutionException(
              "DuckDB did not compute the expected result of %s; it may need more --duckdb-memory or --duckdb-temp-size"
                  .formatted(request.query().name()),
              failure.getCause());
        }
        if (difference != null && ++wrongCount <= MAX_PRINTED_MISMATCHES) {
          IO.println(
              "MISMATCH %s %s: %s"
                  .formatted(request.query().name(), request.binding(), difference));
        }
      }
    }
    return wrongCount;
  }

  private Answer readAnswer(StoredAnswer answer) throws IOException {
    byte[] rows = null;
    if (answer.byteCount() >= 0) {
      rows = new byte[answer.byteCount()];
      for (ByteBuffer buffer = ByteBuffer.wrap(rows); buffer.hasRemaining(); ) {
        if (file.read(buffer, answer.fileOffset() + buffer.position()) < 0) {
          throw new IOException(
              "Answer file ends before offset " + (answer.fileOffset() + rows.length));
        }
      }
    }
    return answer.summary().replaceRows(rows);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
