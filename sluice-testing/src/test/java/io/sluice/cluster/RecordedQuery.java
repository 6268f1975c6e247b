package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.api.QueryListener;
import io.sluice.columnar.Column;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** A client that records what it receives, and checks the listener's contract. */
public final class RecordedQuery implements QueryListener {
  private final Executor executor;
  private final List<ResultChunk> chunks = new ArrayList<>();
  private QueryHandle handle;
  private QueryException error;
  private int demand = QueryHandle.INITIAL_DEMAND;
  private int deferredRequestCount;
  private boolean isReading = true;
  private boolean hasEnded;
  private long checksum;
  private long progressCount;
  private String violation;

  /** Creates a client that requests further chunks from {@code executor}. */
  public RecordedQuery(Executor executor) {
    this.executor = executor;
  }

  public QueryHandle getHandle() {
    return handle;
  }

  /** Stops or resumes the requests for chunks. */
  public void setReading(boolean reading) {
    isReading = reading;
    for (; isReading && deferredRequestCount > 0; deferredRequestCount--) {
      executor.execute(() -> {
        demand++;
        handle.requestChunk();
      });
    }
  }

  /** Reads a part of a chunk, which adds no demand. */
  public void recordProgress() {
    progressCount++;
  }

  @Override
  public long countClientProgress() {
    return progressCount;
  }

  public boolean hasEnded() {
    assertThat(violation).isNull();
    return hasEnded;
  }

  /** Returns the error with which the query ended, or null. */
  public QueryException getError() {
    return error;
  }

  public int getChunkCount() {
    return chunks.size();
  }

  /** Returns the checksum of the end marker. */
  public long getChecksum() {
    checkCompleted();
    return checksum;
  }

  /** Returns the rows of the complete result, each as a JSON array without its brackets. */
  public List<String> getRows() {
    checkCompleted();
    List<String> rows = new ArrayList<>();
    for (ResultChunk chunk : chunks) {
      if (chunk.rowCount() > 0) {
        String text = new String(chunk.data(), 1, chunk.length() - 2, StandardCharsets.UTF_8);
        rows.addAll(List.of(text.split("],\\[", -1)));
      }
    }
    return rows;
  }

  @Override
  public void onSchema(List<Column> columns) {
    checkContract(!hasEnded && chunks.isEmpty(), "a late schema");
  }

  @Override
  public void onChunk(ResultChunk chunk) {
    checkContract(!hasEnded && demand-- > 0, "a chunk without demand");
    chunks.add(chunk);
    deferredRequestCount++;
    setReading(isReading);
  }

  @Override
  public void onEnd(ResultChunk lastChunk, long rowCount, long endChecksum) {
    chunks.add(lastChunk);
    checkContract(!hasEnded, "a second end");
    checkContract(
        chunks.stream().mapToLong(ResultChunk::rowCount).sum() == rowCount, "a wrong row count");
    checkContract(
        chunks.stream().mapToLong(ResultChunk::checksum).sum() == endChecksum, "a wrong checksum");
    checksum = endChecksum;
    hasEnded = true;
  }

  @Override
  public void onError(QueryException failure) {
    checkContract(!hasEnded, "an error after the end");
    error = failure;
    hasEnded = true;
  }

  void setHandle(QueryHandle handle) {
    this.handle = handle;
  }

  private void checkCompleted() {
    if (!hasEnded() || error != null) {
      throw new AssertionError("the query did not complete", error);
    }
  }

  /** The coordinator would turn an exception into a query error, so violations are recorded. */
  private void checkContract(boolean condition, String description) {
    if (!condition && violation == null) {
      violation = "the client received " + description;
    }
  }
}
