package io.sluice.storage.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Value;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.WireFormat;
import io.sluice.storage.store.MemoryBudget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Segments on a worker's local disk, one file each, kept across restarts. Caffeine's
 * frequency-based policy bounds their size and keeps one large scan from displacing those in
 * regular use.
 *
 * <p>No failure of this tier fails a query: a damaged file is deleted, and the caller decodes
 * Parquet instead. The loader's claims keep two threads from using one segment's file at once.
 */
public final class DiskTier {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskTier.class);
  private static final String EXTENSION = ".segment";
  private static final Pattern SET_ID =
      Pattern.compile("v" + SegmentCodec.FORMAT_VERSION + "-(\\p{XDigit}{16})-");
  private static final int FILE_SYSTEM_BLOCK_BYTES = 4096;

  /** The index is limited to one entry, of about 200 bytes, per this many bytes of the pool. */
  private static final int POOL_BYTES_PER_FILE = 8192;

  /** Segments that no query reads any longer expire. */
  private static final Duration MAX_IDLE_TIME = Duration.ofHours(24);

  private final Path directory;

  /** The size of each file, by name. */
  private final Cache<String, Long> files;

  /** Opens or creates the tier in {@code directory}, which no other process uses. */
  public DiskTier(Path directory, long capacityBytes, long poolBytes) {
    this.directory = directory;
    long minFileBytes = capacityBytes / Math.max(1, poolBytes / POOL_BYTES_PER_FILE);
    this.files =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes / FILE_SYSTEM_BLOCK_BYTES)
            .weigher((String _, Long size) ->
                (int) Math.ceilDiv(Math.max(size, minFileBytes), FILE_SYSTEM_BLOCK_BYTES))
            .expireAfterAccess(MAX_IDLE_TIME)
            .evictionListener((name, _, _) -> deleteFile(requireNonNull(name)))
            .build();
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(Files.createDirectories(directory), "*" + EXTENSION)) {
      for (Path path : paths) {
        files.put(path.getFileName().toString(), Files.size(path));
      }
    } catch (IOException failure) {
      LOGGER.warn("cannot list the disk cache: " + failure);
    }
  }

  /** Returns whether the segment's file lists all of {@code columnIndexes}. */
  boolean hasColumns(CachedSet set, SegmentKey key, int[] columnIndexes) {
    int derivedColumn =
        key instanceof SegmentKey.Tenant ? set.getIndex().getLayout().tenantColumnIndex() : -1;
    int[] storedColumns =
        Arrays.stream(columnIndexes).filter(column -> column != derivedColumn).toArray();
    String name = getFileName(set, key);
    try {
      return files.asMap().containsKey(name)
          && SegmentFile.hasParts(directory.resolve(name), storedColumns);
    } catch (IOException failure) {
      discardFile(name, failure);
      return false;
    }
  }

  /** Returns a part of a segment, reserved in {@code budget}, or null if it is not stored. */
  @Nullable ByteBuffer readPart(CachedSet set, SegmentKey key, int part, MemoryBudget budget) {
    if (files.estimatedSize() == 0) {
      return null;
    }
    String name = getFileName(set, key);
    try {
      return files.getIfPresent(name) == null
          ? null
          : SegmentFile.readPart(directory.resolve(name), part, budget);
    } catch (IOException failure) {
      discardFile(name, failure);
      return null;
    }
  }

  void writePart(CachedSet set, SegmentKey key, int part, ByteBuffer content) {
    String name = getFileName(set, key);
    try {
      files.put(name, SegmentFile.appendPart(directory.resolve(name), part, content));
    } catch (IOException failure) {
      discardFile(name, failure);
    }
  }

  /** Deletes the files of the source sets in {@code setIds}. Blocks. */
  void deleteSets(LongPredicate setIds) {
    for (String name : files.asMap().keySet()) {
      Matcher matcher = SET_ID.matcher(name);
      if (!matcher.lookingAt() || setIds.test(HexFormat.fromHexDigitsToLong(matcher.group(1)))) {
        files.invalidate(name);
        deleteFile(name);
      }
    }
  }

  private void discardFile(String name, IOException failure) {
    LOGGER.debug("discarding cache file " + name + ": " + failure);
    files.invalidate(name);
    deleteFile(name);
  }

  private void deleteFile(String name) {
    try {
      Files.deleteIfExists(directory.resolve(name));
    } catch (IOException failure) {
      LOGGER.warn("cannot delete cache file " + name + ": " + failure);
    }
  }

  /** A tenant is named by a cryptographic hash, so that no tenant id can be chosen to collide. */
  private static String getFileName(CachedSet set, SegmentKey key) {
    String segmentName =
        switch (key) {
          case SegmentKey.Whole _ -> "whole";
          case SegmentKey.Remainder(int bucket) -> "bucket" + bucket;
          case SegmentKey.Tenant(Value tenant) -> {
            ByteBuf encoded = Unpooled.buffer();
            WireFormat.writeValue(encoded, tenant);
            yield HexFormat.of()
                .formatHex(createDigest().digest(ByteBufUtil.getBytes(encoded)), 0, 16);
          }
        };
    return "v"
        + SegmentCodec.FORMAT_VERSION
        + "-"
        + HexFormat.of().toHexDigits(set.getId())
        + "-"
        + segmentName
        + EXTENSION;
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException("every JDK provides SHA-256", failure);
    }
  }
}
