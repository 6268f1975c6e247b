package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.execution.exchange.HashShares;
import io.sluice.execution.exchange.ScanPlacement;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.catalog.IndexedSnapshot;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.ManifestCodec;
import io.sluice.storage.source.ShardFilter;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Decodes the start messages of one session; see {@link StartEncoder}. Thread-safe. */
public final class StartDecoder {
  private final List<Object> entries = new ArrayList<>();
  private final ManifestCodec manifests = new ManifestCodec();

  synchronized Assignment decodeAssignment(byte[] encodedAssignment) {
    ByteBuf input = Unpooled.wrappedBuffer(encodedAssignment);
    if (input.readBoolean()) {
      entries.clear();
      manifests.clearManifests();
    }
    return new Assignment(
        readAttempt(input),
        input.readInt(),
        ResourceDemand.decode(input),
        WirePrimitives.readList(input, () -> readSplits(input)),
        input.readBoolean() ? ResultDefinition.decode(input) : null);
  }

  private AttemptDefinition readAttempt(ByteBuf input) {
    return new AttemptDefinition(
        input.readLong(),
        readEntry(
            input, SharedPlan.class, content -> new SharedPlan(WirePrimitives.readBytes(content))),
        WirePrimitives.readList(input, () -> WirePrimitives.readValue(input)),
        readEntry(
            input,
            FormatSettings.class,
            content ->
                new FormatSettings(
                    ZoneId.of(WirePrimitives.readText(content)),
                    WirePrimitives.readText(content),
                    content.readByte())),
        WirePrimitives.readText(input),
        WirePrimitives.readList(
            input, () -> readEntry(input, NodeAddress.class, NodeAddress::decode)),
        input.readInt(),
        input.readInt(),
        new HashShares(WirePrimitives.readBytes(input)),
        WirePrimitives.readList(
            input,
            () ->
                new ScanPlacement(
                    BitSet.valueOf(WirePrimitives.readBytes(input)), input.readBoolean())),
        input.readLong(),
        input.readByte(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean());
  }

  private List<Split> readSplits(ByteBuf input) {
    int splitCount = WirePrimitives.readCount(input);
    List<Split> splits = new ArrayList<>(splitCount);
    List<Manifest> splitManifests = List.of();
    for (int index = 0; index < splitCount; index++) {
      if (!input.readBoolean()) {
        splitManifests = WirePrimitives.readList(input, () -> manifests.decodeManifest(input));
      }
      Value tenant = WirePrimitives.readValue(input);
      splits.add(
          new Split(
              splitManifests,
              tenant.isNull() ? null : tenant,
              input.readShort(),
              input.readLong(),
              input.readLong(),
              input.readBoolean() ? readIndexedRows(input) : null));
    }
    return splits;
  }

  private Split.Indexed readIndexedRows(ByteBuf input) {
    IndexedSnapshot snapshot = readEntry(input, IndexedSnapshot.class, IndexedSnapshot::decode);
    return new Split.Indexed(
        snapshot, snapshot.getTable().selectShard(ShardFilter.decode(input)), input.readInt());
  }

  private <T> T readEntry(ByteBuf input, Class<T> entryClass, Function<ByteBuf, T> reader) {
    int index = input.readInt();
    if (index != StartEncoder.NEW_ENTRY) {
      return entryClass.cast(entries.get(index));
    }
    T entry = reader.apply(input);
    entries.add(entry);
    return entry;
  }
}
