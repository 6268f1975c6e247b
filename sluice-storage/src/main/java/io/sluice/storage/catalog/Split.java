package io.sluice.storage.catalog;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.SourceSet;
import io.sluice.storage.source.WireFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The unit that a coordinator assigns to a worker: some rows of each of a list of source sets. The
 * splits that a snapshot selects are disjoint, and any worker can scan any of them.
 *
 * @param tenant the only tenant whose rows belong to the split, or null
 * @param bucket the only tenant bucket whose rows belong to the split, or {@link #ALL_BUCKETS}
 * @param estimatedRowCount the rows that the tenant and time constraints select
 * @param placementKey the input of rendezvous hashing. All tables give a tenant the same key
 */
public record Split(
    List<SourceSet> sourceSets,
    @Nullable Value tenant,
    int bucket,
    long estimatedRowCount,
    long placementKey) {

  public static final int ALL_BUCKETS = -1;

  /**
   * Divides the split into one for each source set, each with a placement key of its own. This
   * spreads a large tenant or bucket over several workers.
   */
  public List<Split> divideBySourceSet() {
    if (sourceSets.size() == 1) {
      return List.of(this);
    }
    List<Split> parts = new ArrayList<>(sourceSets.size());
    long rowCount = estimatedRowCount / sourceSets.size();
    for (SourceSet set : sourceSets) {
      long key = VectorHasher.hashWords(placementKey, set.id());
      parts.add(new Split(List.of(set), tenant, bucket, rowCount, key));
    }
    return parts;
  }

  /** Writes {@code splits}, with each descriptor and each shared list of source sets once. */
  public static void encodeSplits(List<Split> splits, ByteBuf output) {
    Map<Long, Integer> setIndexes = new HashMap<>();
    List<SourceSet> previousSets = List.of();
    output.writeInt(splits.size());
    for (Split split : splits) {
      output.writeBoolean(split.sourceSets == previousSets);
      if (split.sourceSets != previousSets) {
        WireFormat.writeList(output, split.sourceSets, set -> encodeSet(set, setIndexes, output));
        previousSets = split.sourceSets;
      }
      WireFormat.writeValue(output, split.tenant == null ? Values.NULL : split.tenant);
      output
          .writeShort(split.bucket)
          .writeLong(split.estimatedRowCount)
          .writeLong(split.placementKey);
    }
  }

  public static List<Split> decodeSplits(ByteBuf input) {
    List<SourceSet> knownSets = new ArrayList<>();
    List<SourceSet> sets = List.of();
    List<Split> splits = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      if (!input.readBoolean()) {
        sets = WireFormat.readList(input, () -> decodeSet(knownSets, input));
      }
      Value tenant = WireFormat.readValue(input);
      splits.add(
          new Split(
              sets,
              tenant.isNull() ? null : tenant,
              input.readShort(),
              input.readLong(),
              input.readLong()));
    }
    return splits;
  }

  private static void encodeSet(SourceSet set, Map<Long, Integer> setIndexes, ByteBuf output) {
    Integer index = setIndexes.putIfAbsent(set.id(), setIndexes.size());
    output.writeInt(index == null ? -1 : index);
    if (index == null) {
      WireFormat.writeBytes(output.writeLong(set.id()), set.descriptor());
    }
  }

  private static SourceSet decodeSet(List<SourceSet> knownSets, ByteBuf input) {
    int index = input.readInt();
    if (index >= 0) {
      return knownSets.get(index);
    }
    knownSets.add(new SourceSet(input.readLong(), WireFormat.readBytes(input)));
    return knownSets.getLast();
  }
}
