package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.ManifestCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker what to load ahead and what to delete. No answer of a query depends on it.
 *
 * @param peers null if unchanged
 * @param partIds sorted. In the complete hint, all known file parts of the catalog. In any other,
 *     those that have left it
 * @param versionIdsByPart the parts that have delete files. Except in the complete hint, only those
 *     whose delete files have changed
 * @param unknownTableIds sorted. In the complete hint, the {@linkplain
 *     io.sluice.storage.source.TableDefinition#getLocationId location ids} of the tables that may
 *     have further parts
 * @param removedKeys the manifests that are no longer worth loading ahead
 */
public record CacheHint(
    @Nullable PeerDirectory peers,
    long[] partIds,
    Map<Long, Long> versionIdsByPart,
    long[] unknownTableIds,
    long[] removedKeys,
    List<Target> targets) {
  /**
   * Manifests of one table, the newest first, and the columns that tenant queries read from it.
   *
   * @param isArrival whether only the manifests' files have changed since the previous hint
   */
  public record Target(List<Manifest> manifests, BitSet columns, boolean isArrival) {}

  public boolean isEmpty() {
    return peers == null
        && partIds.length + versionIdsByPart.size() + removedKeys.length + targets.size() == 0;
  }

  public boolean hasArrivals() {
    return targets.stream().anyMatch(Target::isArrival);
  }

  public byte[] encode(ManifestCodec codec) {
    ByteBuf output = Unpooled.buffer();
    output.writeBoolean(peers != null);
    if (peers != null) {
      peers.encode(output);
    }
    writeIds(output, partIds);
    output.writeInt(versionIdsByPart.size());
    versionIdsByPart.forEach((partId, versionId) -> output.writeLong(partId).writeLong(versionId));
    writeIds(output, unknownTableIds);
    writeIds(output, removedKeys);
    WirePrimitives.writeList(
        output,
        targets,
        target -> {
          WirePrimitives.writeList(
              output, target.manifests(), manifest -> codec.encodeManifest(output, manifest));
          WirePrimitives.writeBytes(output, target.columns().toByteArray());
          output.writeBoolean(target.isArrival());
        });
    Arrays.stream(removedKeys).forEach(codec::removeManifest);
    return ByteBufUtil.getBytes(output);
  }

  public static CacheHint decode(byte[] content, ManifestCodec codec) {
    ByteBuf input = Unpooled.wrappedBuffer(content);
    CacheHint hint =
        new CacheHint(
            input.readBoolean() ? PeerDirectory.decode(input) : null,
            readIds(input),
            readVersionIds(input),
            readIds(input),
            readIds(input),
            WirePrimitives.readList(
                input,
                () ->
                    new Target(
                        WirePrimitives.readList(input, () -> codec.decodeManifest(input)),
                        BitSet.valueOf(WirePrimitives.readBytes(input)),
                        input.readBoolean())));
    Arrays.stream(hint.removedKeys).forEach(codec::removeManifest);
    return hint;
  }

  private static void writeIds(ByteBuf output, long[] ids) {
    output.writeInt(ids.length);
    Arrays.stream(ids).forEach(output::writeLong);
  }

  private static Map<Long, Long> readVersionIds(ByteBuf input) {
    Map<Long, Long> versionIds = new HashMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      versionIds.put(input.readLong(), input.readLong());
    }
    return versionIds;
  }

  private static long[] readIds(ByteBuf input) {
    long[] ids = new long[WirePrimitives.readCount(input)];
    Arrays.setAll(ids, _ -> input.readLong());
    return ids;
  }
}
