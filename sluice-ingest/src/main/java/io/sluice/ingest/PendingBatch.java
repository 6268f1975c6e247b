package io.sluice.ingest;

import io.sluice.ingest.commit.KeyRecord;
import io.sluice.ingest.row.RowChunk;
import io.sluice.ingest.table.TableDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A valid batch that waits for its commit. Compared by identity. */
final class PendingBatch {
  final TableDefinition table;
  final List<RowChunk> chunks;
  final long rowCount;
  final KeyRecord.@Nullable Key key;
  final long contentHash;

  /** Holds the reservation of the chunks. */
  final BatchBuffer buffer;

  /** Already done if the client has been told that its wait has ended. */
  final CompletableFuture<AppendResult> result;

  PendingBatch(
      TableDefinition table,
      List<RowChunk> chunks,
      KeyRecord.@Nullable Key key,
      long contentHash,
      BatchBuffer buffer,
      CompletableFuture<AppendResult> result) {
    this.table = table;
    this.chunks = chunks;
    this.rowCount = chunks.stream().mapToLong(RowChunk::getRowCount).sum();
    this.key = key;
    this.contentHash = contentHash;
    this.buffer = buffer;
    this.result = result;
  }
}
