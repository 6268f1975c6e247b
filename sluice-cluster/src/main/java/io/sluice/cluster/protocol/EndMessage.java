package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import java.util.List;

/**
 * Reports that a worker holds nothing of an attempt any more.
 *
 * @param profiles one for each stage, or none if the attempt is not profiled
 * @param dequeueAction runs on the sender when the transport no longer holds the message
 */
public record EndMessage(
    AttemptUsage usage,
    Outcome outcome,
    List<StageProfile> profiles,
    WorkerTimes times,
    Runnable dequeueAction)
    implements Message {
  public static final MessageType<EndMessage> TYPE =
      new MessageType<>(MessageCodes.END, EndMessage::decode);

  public EndMessage(AttemptUsage usage, Outcome outcome, List<StageProfile> profiles) {
    this(usage, outcome, profiles, WorkerTimes.EMPTY, () -> {});
  }

  /** How the attempt ended on the worker. */
  public sealed interface Outcome {}

  /** The worker's instances have finished or were cancelled, and none completed the result. */
  public record Stopped() implements Outcome {}

  /** The worker could not admit the attempt at once, or has aborted it to free its memory. */
  public record Refused() implements Outcome {}

  /** An instance or a stream failed. */
  public record Failed(QueryException error) implements Outcome {}

  /**
   * The final stage has finished, so every stream that it depends on has verified.
   *
   * @param totals of the whole result, including {@code lastChunk}
   */
  public record Completed(ResultChunk lastChunk, ResultTotals totals) implements Outcome {}

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  /** No client waits for the end of a worker that has scanned nothing and reports no profile. */
  @Override
  public boolean isDeferrable() {
    return outcome instanceof Stopped && profiles.isEmpty() && usage.scannedRowCount() == 0;
  }

  @Override
  public void encode(ByteBuf output) {
    usage.encode(output);
    switch (outcome) {
      case Stopped _ -> output.writeByte(0);
      case Refused _ -> output.writeByte(1);
      case Failed(QueryException error) -> {
        WirePrimitives.writeText(output.writeByte(2), error.getSqlState().name());
        WirePrimitives.writeText(output, error.getMessage());
      }
      case Completed(ResultChunk lastChunk, ResultTotals totals) -> {
        lastChunk.encode(output.writeByte(3));
        totals.encode(output);
      }
    }
    WirePrimitives.writeList(output, profiles, profile -> profile.encode(output));
    times.encode(output);
  }

  @Override
  public void handleDequeue() {
    dequeueAction.run();
  }

  private static EndMessage decode(ByteBuf input) {
    AttemptUsage usage = AttemptUsage.decode(input);
    Outcome outcome =
        switch (input.readByte()) {
          case 0 -> new Stopped();
          case 1 -> new Refused();
          case 2 ->
              new Failed(
                  new QueryException(
                      SqlState.valueOf(WirePrimitives.readText(input)),
                      WirePrimitives.readText(input)));
          default -> new Completed(ResultChunk.decode(input), ResultTotals.decode(input));
        };
    return new EndMessage(
        usage,
        outcome,
        WirePrimitives.readList(input, () -> StageProfile.decode(input)),
        WorkerTimes.decode(input),
        () -> {});
  }
}
