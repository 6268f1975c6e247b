package io.sluice.cluster.balance;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.ShardKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the placement map on its disk. Without it, a cluster that restarts as a whole
 * would plan another map, to which the workers' disk tiers do not fit. Calls block.
 */
public final class PlacementMapFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementMapFile.class);

  /** Must change with the encoding of {@link PlacementMap}. */
  private static final long FORMAT_VERSION = 3;

  /** Differs only in its shard keys, which the balancer derives from the tables again. */
  private static final long INDEXED_KEYS_VERSION = 2;

  private final Path path;

  @GuardedBy("this")
  private long writtenVersion;

  public PlacementMapFile(Path path) {
    this.path = path;
  }

  /** Returns the stored map, or the empty one if the file is missing or damaged. */
  public PlacementMap readMap() {
    byte[] content;
    try {
      content = Files.readAllBytes(path);
    } catch (IOException _) {
      return PlacementMap.EMPTY;
    }
    ByteBuf input = Unpooled.wrappedBuffer(content);
    int length = content.length - Long.BYTES;
    long version =
        length > 0
            ? input.getLong(length) ^ VectorHasher.computeFingerprint(content, 0, length)
            : 0;
    if (version == INDEXED_KEYS_VERSION) {
      return Objects.requireNonNull(PlacementMap.decode(input, _ -> ShardKeys.NONE));
    }
    return version == FORMAT_VERSION
        ? Objects.requireNonNull(PlacementMap.decode(input))
        : PlacementMap.EMPTY;
  }

  /** Stores {@code map}, unless a newer one has been written. */
  public synchronized void writeMap(PlacementMap map) {
    if (map.getVersion() <= writtenVersion) {
      return;
    }
    writtenVersion = map.getVersion();
    ByteBuf output = Unpooled.buffer();
    PlacementMap.encode(output, map);
    output.writeLong(computeChecksum(output.array(), output.writerIndex()));
    try {
      Files.write(path, ByteBufUtil.getBytes(output));
    } catch (IOException failure) {
      LOGGER.warn("cannot write the placement map: {}", failure.toString());
    }
  }

  private static long computeChecksum(byte[] content, int length) {
    return FORMAT_VERSION ^ VectorHasher.computeFingerprint(content, 0, length);
  }
}
