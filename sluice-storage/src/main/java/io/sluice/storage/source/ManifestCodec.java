package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One end of an ordered stream of manifests. Both ends remember the last version under each key,
 * and only the difference to it is sent: nothing but the id if there is none. Not thread-safe.
 */
public final class ManifestCodec {
  private static final int NEW_PART = -1;

  private final Map<Long, Manifest> manifestsByKey = new HashMap<>();

  /** The tables of those manifests, so that the state depends only on them. */
  private final Map<Long, TableDefinition> tablesById = new HashMap<>();

  private final Map<Long, Integer> manifestCountsByTable = new HashMap<>();
  private long retainedBytes;

  /** Returns the memory that the decoding end holds. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Forgets all versions. Both ends must do so at the same point of the stream. */
  public void clearManifests() {
    manifestsByKey.clear();
    tablesById.clear();
    manifestCountsByTable.clear();
    retainedBytes = 0;
  }

  /** Forgets the version under {@code key}. Both ends must do so at the same point. */
  public void removeManifest(long key) {
    Manifest removed = manifestsByKey.remove(key);
    if (removed == null) {
      return;
    }
    retainedBytes -= removed.estimateRetainedBytes();
    TableDefinition table = removed.table();
    if (manifestCountsByTable.computeIfPresent(
            table.getId(), (_, count) -> count > 1 ? count - 1 : null)
        == null) {
      tablesById.remove(table.getId());
      retainedBytes -= table.estimateRetainedBytes();
    }
  }

  /** Returns whether {@link #encodeManifest} would write none of the parts of {@code manifest}. */
  public boolean containsManifest(Manifest manifest) {
    Manifest unsharded = manifest.selectShard(null);
    return manifestsByKey.get(unsharded.key()) instanceof Manifest known
        && known.id() == unsharded.id();
  }

  /** All shards of a table share the remembered versions. */
  public void encodeManifest(ByteBuf output, Manifest manifest) {
    encodeVersion(output, manifest.selectShard(null));
    ShardFilter.encode(output, manifest.table().getLayout().shardFilter());
  }

  public Manifest decodeManifest(ByteBuf input) {
    return decodeVersion(input).selectShard(ShardFilter.decode(input));
  }

  private void encodeVersion(ByteBuf output, Manifest manifest) {
    output.writeLong(manifest.key()).writeLong(manifest.id());
    Manifest base = manifestsByKey.get(manifest.key());
    if (base != null && base.id() == manifest.id()) {
      return;
    }
    TableDefinition table = manifest.table();
    output.writeLong(table.getId());
    if (!tablesById.containsKey(table.getId())) {
      table.encode(output);
    }
    encodeParts(output, base == null ? List.of() : base.parts(), manifest.parts());
    output.writeBoolean(manifest.isClustered()).writeInt(manifest.largestTenantRowCount());
    putManifest(manifest);
  }

  private Manifest decodeVersion(ByteBuf input) {
    long key = input.readLong();
    long id = input.readLong();
    Manifest base = manifestsByKey.get(key);
    if (base != null && base.id() == id) {
      return base;
    }
    TableDefinition known = tablesById.get(input.readLong());
    TableDefinition table = known != null ? known : TableDefinition.decode(input);
    Manifest manifest =
        Manifest.createManifest(
            key,
            table,
            decodeParts(input, base == null ? List.of() : base.parts()),
            input.readBoolean(),
            input.readInt());
    if (manifest.id() != id) {
      throw new IllegalArgumentException(
          "decoded manifest has id=%x, expected_id=%x".formatted(manifest.id(), id));
    }
    putManifest(manifest);
    return manifest;
  }

  /** Writes the length of the common prefix, and each other part or its index in {@code base}. */
  private static void encodeParts(ByteBuf output, List<FilePart> base, List<FilePart> parts) {
    int prefixLength = 0;
    while (prefixLength < Math.min(base.size(), parts.size())
        && base.get(prefixLength).versionId() == parts.get(prefixLength).versionId()) {
      prefixLength++;
    }
    Map<Long, Integer> baseIndexes = new HashMap<>();
    for (int index = prefixLength; index < base.size(); index++) {
      baseIndexes.put(base.get(index).versionId(), index);
    }
    WirePrimitives.writeList(
        output.writeInt(prefixLength),
        parts.subList(prefixLength, parts.size()),
        part -> {
          int index = baseIndexes.getOrDefault(part.versionId(), NEW_PART);
          output.writeInt(index);
          if (index == NEW_PART) {
            part.encode(output);
          }
        });
  }

  private static List<FilePart> decodeParts(ByteBuf input, List<FilePart> base) {
    List<FilePart> parts = new ArrayList<>(base.subList(0, input.readInt()));
    parts.addAll(
        WirePrimitives.readList(
            input,
            () -> {
              int index = input.readInt();
              return index == NEW_PART ? FilePart.decode(input) : base.get(index);
            }));
    return parts;
  }

  private void putManifest(Manifest manifest) {
    manifestCountsByTable.merge(manifest.table().getId(), 1, Integer::sum);
    removeManifest(manifest.key());
    if (tablesById.putIfAbsent(manifest.table().getId(), manifest.table()) == null) {
      retainedBytes += manifest.table().estimateRetainedBytes();
    }
    manifestsByKey.put(manifest.key(), manifest);
    retainedBytes += manifest.estimateRetainedBytes();
  }
}
