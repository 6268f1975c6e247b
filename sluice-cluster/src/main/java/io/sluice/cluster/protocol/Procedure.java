package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.cluster.api.ConfigStatus;
import io.sluice.cluster.api.CoordinatorReport;
import io.sluice.cluster.api.Inspection;
import io.sluice.cluster.statistics.IntervalHistory;
import io.sluice.cluster.statistics.StatementRegistry;
import io.sluice.execution.reuse.FragmentUsage;
import io.sluice.storage.store.CredentialSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tools.jackson.databind.json.JsonMapper;

/**
 * A request with a reply between two nodes, outside the path of queries. See {@link RemoteCalls}.
 */
public record Procedure<A, R>(String name, Codec<A> argumentCodec, Codec<R> resultCodec) {
  private static final Codec<Signal.Delivery> SIGNAL_CODEC =
      new Codec<>(Signal.Delivery::encode, Signal.Delivery::decode);
  private static final Codec<Boolean> BOOLEAN_CODEC =
      new Codec<>((value, output) -> output.writeBoolean(value), ByteBuf::readBoolean);

  /** Makes a coordinator apply a signal, and returns whether it has the target. */
  public static final Procedure<Signal.Delivery, Boolean> APPLY_SIGNAL =
      new Procedure<>("apply_signal", SIGNAL_CODEC, BOOLEAN_CODEC);

  /** Makes a worker pass a signal to its coordinators, and returns whether one has the target. */
  public static final Procedure<Signal.Delivery, Boolean> RELAY_SIGNAL =
      new Procedure<>("relay_signal", SIGNAL_CODEC, BOOLEAN_CODEC);

  public static final Procedure<Inspection, CoordinatorReport> INSPECT_COORDINATOR =
      new Procedure<>(
          "inspect_coordinator",
          createJsonCodec(Inspection.class),
          createJsonCodec(CoordinatorReport.class));

  public static final Procedure<StatementRegistry.Request, StatementRegistry.Row[]>
      LIST_STATEMENTS =
          new Procedure<>(
              "list_statements",
              createJsonCodec(StatementRegistry.Request.class),
              createJsonCodec(StatementRegistry.Row[].class));

  /** Returns a coordinator's intervals from a given second of the epoch. */
  public static final Procedure<Long, IntervalHistory.Interval[]> LIST_INTERVALS =
      new Procedure<>(
          "list_intervals",
          createJsonCodec(Long.class),
          createJsonCodec(IntervalHistory.Interval[].class));

  /** Returns a worker's measurements of the calling coordinator's attempt with an id. */
  public static final Procedure<Long, AttemptProfile> PROFILE_ATTEMPT =
      new Procedure<>(
          "profile_attempt", createJsonCodec(Long.class), createJsonCodec(AttemptProfile.class));

  /** Returns up to a given number of a worker's cached fragments, from the largest. */
  public static final Procedure<Integer, FragmentUsage[]> LIST_FRAGMENTS =
      new Procedure<>(
          "list_fragments", createJsonCodec(Integer.class), createJsonCodec(FragmentUsage[].class));

  /** Returns the state of each part of a node's configuration. The argument is ignored. */
  public static final Procedure<Boolean, ConfigStatus[]> LIST_CONFIG_STATUSES =
      new Procedure<>("list_config_statuses", BOOLEAN_CODEC, createJsonCodec(ConfigStatus[].class));

  /** Returns a coordinator's vended credentials for a scope, or no element. */
  public static final Procedure<String, CredentialSet[]> FIND_CREDENTIAL =
      new Procedure<>(
          "find_credential", createJsonCodec(String.class), createJsonCodec(CredentialSet[].class));

  /** Makes a coordinator refresh the table with a name. The result is ignored. */
  public static final Procedure<String, Boolean> ANNOUNCE_COMMIT =
      new Procedure<>("announce_commit", createJsonCodec(String.class), BOOLEAN_CODEC);

  /** The wire form of an argument or a result. */
  public record Codec<T>(BiConsumer<T, ByteBuf> writer, Function<ByteBuf, T> reader) {
    byte[] encodeValue(T value) {
      ByteBuf output = Unpooled.buffer();
      writer.accept(value, output);
      return ByteBufUtil.getBytes(output);
    }

    T decodeValue(byte[] bytes) {
      return reader.apply(Unpooled.wrappedBuffer(bytes));
    }
  }

  private static <T> Codec<T> createJsonCodec(Class<T> type) {
    return new Codec<>(
        (value, output) -> output.writeBytes(JsonMapper.shared().writeValueAsBytes(value)),
        input -> JsonMapper.shared().readValue(ByteBufUtil.getBytes(input), type));
  }
}
