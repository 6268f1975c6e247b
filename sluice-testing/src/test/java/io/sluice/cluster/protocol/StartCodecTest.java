package io.sluice.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.cluster.TestManifests;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.exchange.HashShares;
import io.sluice.execution.exchange.ScanPlacement;
import io.sluice.plan.Distribution;
import io.sluice.plan.Expression;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.source.Manifest;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartCodecTest {
  private static final QueryPlan PLAN =
      new QueryPlan(
          List.of(
              new Stage(
                  0,
                  new PlanNode.ValuesList(
                      List.of(DataType.TEXT),
                      List.of(
                          List.of(new Expression.Constant(Value.fromText("a"), DataType.TEXT)))),
                  false,
                  new Distribution.Result())),
          List.of(new Column("letter", DataType.TEXT)));

  private final SharedPlan plan = new SharedPlan(PLAN);
  private List<Manifest> manifests = List.of(TestManifests.createManifest(7, 1_000));
  private final StartDecoder decoder = new StartDecoder();

  @Test
  void sendsPlansAndManifestsOnce() {
    StartEncoder encoder = new StartEncoder(1, 1 << 20);
    assertThat(transferAssignment(encoder)).isGreaterThan(1_000);
    assertThat(transferAssignment(encoder)).isLessThan(200);
  }

  @Test
  void sendsThemAgainAfterTheDictionaryHasOverflowed() {
    StartEncoder encoder = new StartEncoder(1, 100);
    assertThat(transferAssignment(encoder)).isEqualTo(transferAssignment(encoder));
  }

  @Test
  void keepsManifestsAboveTheLimitWhileNoOtherIsNeeded() {
    StartEncoder encoder = new StartEncoder(1, 50_000);
    for (int key : List.of(1, 2, 1)) {
      manifests = List.of(TestManifests.createManifest(key, 100_000));
      assertThat(transferAssignment(encoder)).isGreaterThan(100_000);
      assertThat(transferAssignment(encoder)).isLessThan(200);
    }
  }

  /** Checks one round trip, and returns the size of the message. */
  private int transferAssignment(StartEncoder encoder) {
    List<NodeAddress> workers = List.of(new NodeAddress("first", 1), new NodeAddress("second", 2));
    AttemptDefinition attempt =
        new AttemptDefinition(
            2,
            plan,
            List.of(Value.fromLong(3)),
            new FormatSettings(ZoneId.of("Asia/Tokyo"), "Asia/Tokyo", -2),
            "tenant",
            workers,
            4,
            2,
            HashShares.createForSlowdowns(new double[] {1, 3}),
            List.of(new ScanPlacement(BitSet.valueOf(new long[] {5}), true)),
            1_000,
            (byte) 7,
            true,
            false,
            true);
    List<Split> splits =
        List.of(
            new Split(manifests, null, 5, 100, 6),
            new Split(manifests, Value.fromLong(8), 9, 200, 10));
    ByteBuf buffer = Unpooled.buffer();
    encoder
        .encodeAssignment(
            new Assignment(
                attempt,
                1,
                new ResourceDemand(4096, CostClass.SHORT, true, false, (short) 5, 6),
                List.of(splits),
                null),
            false)
        .encode(buffer);
    int byteCount = buffer.readableBytes();

    Assignment decoded = StartMessage.TYPE.decoder().apply(buffer).readAssignment(decoder);
    assertThat(decoded.attempt().plan().getPlan()).isEqualTo(PLAN);
    assertThat(decoded.attempt().workers()).isEqualTo(workers);
    assertThat(decoded.attempt().formatSettings()).isEqualTo(attempt.formatSettings());
    assertThat(decoded.splits().getFirst()).usingRecursiveComparison().isEqualTo(splits);
    return byteCount;
  }
}
