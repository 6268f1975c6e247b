package io.sluice.cluster.protocol;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the {@link Procedure}s of other nodes, and serves those of this one. Thread-safe. */
public final class RemoteCalls {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteCalls.class);

  /** A large result is divided, so that it neither fills socket buffers nor delays probes. */
  private static final int MAX_PART_BYTES = 32 << 10;

  private static final int LARGE_RESULT_PRIORITY = 0;

  private record PendingCall(
      ByteArrayOutputStream parts, CompletableFuture<Optional<byte[]>> result) {}

  private final NodeRuntime runtime;
  private final AtomicLong lastCallId;
  private final Map<Long, PendingCall> pendingCalls = new ConcurrentHashMap<>();
  private final Map<String, BiConsumer<NodeAddress, CallMessage>> handlers =
      new ConcurrentHashMap<>();

  public RemoteCalls(NodeRuntime runtime) {
    this.runtime = runtime;
    this.lastCallId = new AtomicLong(VectorHasher.hashLong(runtime.seed()));
    runtime
        .transport()
        .registerHandler(
            CallMessage.TYPE,
            (sender, call) ->
                handlers.getOrDefault(call.procedureName(), (_, _) -> {}).accept(sender, call));
    runtime.transport().registerHandler(CallReplyMessage.TYPE, (_, reply) -> handleReply(reply));
  }

  /** Serves {@code procedure}; {@code executor} runs the handler and encodes its result. */
  public <A, R> void registerProcedure(
      Procedure<A, R> procedure,
      Executor executor,
      BiFunction<NodeAddress, A, CompletableFuture<R>> handler) {
    handlers.put(
        procedure.name(),
        (sender, call) -> {
          var _ =
              CompletableFuture.supplyAsync(
                      () -> procedure.argumentCodec().decodeValue(call.argument()), executor)
                  .thenCompose(argument -> handler.apply(sender, argument))
                  .thenAcceptAsync(
                      result ->
                          sendResult(
                              sender, call.callId(), procedure.resultCodec().encodeValue(result)),
                      executor)
                  .exceptionally(failure -> {
                    LOGGER.error("Procedure {} failed", procedure.name(), failure);
                    return null;
                  });
        });
  }

  /** Returns the result, which {@code executor} decodes, or an empty one after {@code timeout}. */
  public <A, R> CompletableFuture<Optional<R>> callProcedure(
      NodeAddress peer,
      Procedure<A, R> procedure,
      A argument,
      Duration timeout,
      Executor executor) {
    long callId = lastCallId.incrementAndGet();
    PendingCall call = new PendingCall(new ByteArrayOutputStream(), new CompletableFuture<>());
    pendingCalls.put(callId, call);
    var timer =
        runtime
            .eventLoop()
            .scheduleAction(timeout.toNanos(), () -> call.result.complete(Optional.empty()));
    runtime
        .transport()
        .send(
            peer,
            new CallMessage(
                callId, procedure.name(), procedure.argumentCodec().encodeValue(argument)));
    return call.result.thenApplyAsync(
        result -> {
          timer.cancel();
          pendingCalls.remove(callId);
          return result.map(procedure.resultCodec()::decodeValue);
        },
        executor);
  }

  /** Returns true as soon as one of {@code calls} does, and false when all have ended otherwise. */
  public static CompletableFuture<Boolean> awaitAnyTrue(
      Collection<CompletableFuture<Optional<Boolean>>> calls) {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    var _ =
        awaitAll(
                calls.stream()
                    .map(call ->
                        call.thenApply(result -> result.orElse(false) && outcome.complete(true)))
                    .toList())
            .whenComplete((_, _) -> outcome.complete(false));
    return outcome;
  }

  /** Returns the values of {@code futures} in their order. */
  public static <T> CompletableFuture<List<T>> awaitAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  private void sendResult(NodeAddress caller, long callId, byte[] result) {
    int priority =
        result.length > MAX_PART_BYTES ? LARGE_RESULT_PRIORITY : Transport.CONTROL_PRIORITY;
    for (int start = 0; start < result.length; start += MAX_PART_BYTES) {
      int end = Math.min(result.length, start + MAX_PART_BYTES);
      runtime
          .transport()
          .send(
              caller,
              priority,
              new CallReplyMessage(
                  callId, start, end == result.length, Arrays.copyOfRange(result, start, end)));
    }
  }

  private void handleReply(CallReplyMessage reply) {
    PendingCall call = pendingCalls.get(reply.callId());
    if (call != null && call.parts.size() == reply.offset()) {
      call.parts.writeBytes(reply.part());
      if (reply.isLast()) {
        call.result.complete(Optional.of(call.parts.toByteArray()));
      }
    }
  }
}
