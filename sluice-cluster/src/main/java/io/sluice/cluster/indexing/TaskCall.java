package io.sluice.cluster.indexing;

import io.netty.buffer.ByteBuf;
import io.sluice.cluster.protocol.Procedure;
import io.sluice.storage.segmentstore.maintenance.IndexTask;
import io.sluice.storage.segmentstore.maintenance.TaskResult;
import java.time.Duration;
import java.util.Optional;

/**
 * Starts a task unless the worker knows it, and waits briefly for its result. The coordinator
 * repeats the call until it has that, so a lost message costs one timeout however long the task
 * takes.
 *
 * @param taskId unique among those of the calling coordinator
 */
record TaskCall(long taskId, IndexTask task) {
  /** A worker answers within this time, with an empty result if the task has not ended. */
  static final Duration MAX_WAIT = Duration.ofSeconds(3);

  static final Procedure<TaskCall, Optional<TaskResult>> PROCEDURE =
      new Procedure<>(
          "run_index_task",
          new Procedure.Codec<>(
              (call, output) -> call.task.encode(output.writeLong(call.taskId)),
              input -> new TaskCall(input.readLong(), IndexTask.decode(input))),
          new Procedure.Codec<>(TaskCall::encodeResult, TaskCall::decodeResult));

  private static void encodeResult(Optional<TaskResult> result, ByteBuf output) {
    output.writeBoolean(result.isPresent());
    result.ifPresent(present -> present.encode(output));
  }

  private static Optional<TaskResult> decodeResult(ByteBuf input) {
    return input.readBoolean() ? Optional.of(TaskResult.decode(input)) : Optional.empty();
  }
}
