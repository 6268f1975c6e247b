package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Values;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.catalog.IndexedSnapshot;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.ManifestCodec;
import io.sluice.storage.source.ShardFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Encodes the start messages of one session. Plans, addresses, time zones and indexed snapshots are
 * sent once, and then by their index in a dictionary that the {@link StartDecoder} mirrors.
 * Manifests are sent as differences. When the dictionary exceeds its limit, both sides clear it.
 * The caller serializes calls, and sends the messages in the same order.
 */
public final class StartEncoder {
  static final int NEW_ENTRY = -1;

  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private record SnapshotKey(long id) {}

  private final long sessionId;
  private final long limitBytes;
  private final Map<Object, Integer> entryIndexes = new HashMap<>();
  private final ManifestCodec manifests = new ManifestCodec();
  private long dictionaryBytes;

  /** Creates an encoder whose dictionary takes at most twice {@code limitBytes} and one message. */
  public StartEncoder(long sessionId, long limitBytes) {
    this.sessionId = sessionId;
    this.limitBytes = limitBytes;
  }

  /** Returns the bytes of the manifests that the next message for {@code assignment} may carry. */
  public long countUnsentBytes(Assignment assignment) {
    return countManifestBytes(assignment, needsClearing(assignment));
  }

  public StartMessage encodeAssignment(Assignment assignment, boolean isDeferrable) {
    AttemptDefinition attempt = assignment.attempt();
    // This is the only step that can fail, so it precedes all changes to the dictionary.
    byte[] encodedPlan = attempt.plan().getEncodedPlan();
    ByteBuf output = Unpooled.buffer(512);
    boolean isFull = needsClearing(assignment);
    output.writeBoolean(isFull);
    if (isFull) {
      manifests.clearManifests();
      entryIndexes.clear();
      dictionaryBytes = 0;
    }
    writeAttempt(output, attempt, encodedPlan);
    assignment.demand().encode(output.writeInt(assignment.workerIndex()));
    WirePrimitives.writeList(output, assignment.splits(), splits -> writeSplits(output, splits));
    ResultDefinition result = assignment.result();
    output.writeBoolean(result != null);
    if (result != null) {
      result.encode(output);
    }
    return new StartMessage(sessionId, ByteBufUtil.getBytes(output), isDeferrable);
  }

  /** Manifests above the limit stay while they suffice, or each query would send them again. */
  private boolean needsClearing(Assignment assignment) {
    return dictionaryBytes > limitBytes
        || (dictionaryBytes + manifests.getRetainedBytes() > limitBytes
            && countManifestBytes(assignment, false) > 0);
  }

  private long countManifestBytes(Assignment assignment, boolean includesSent) {
    Map<Long, Long> bytesByManifestId = new HashMap<>();
    for (List<Split> splits : assignment.splits()) {
      List<Manifest> previousManifests = List.of();
      for (Split split : splits) {
        if (split.manifests() != previousManifests) {
          previousManifests = split.manifests();
          for (Manifest manifest : previousManifests) {
            if (includesSent || !manifests.containsManifest(manifest)) {
              bytesByManifestId.computeIfAbsent(
                  manifest.selectShard(null).id(), _ -> manifest.estimateRetainedBytes());
            }
          }
        }
      }
    }
    return bytesByManifestId.values().stream().mapToLong(Long::longValue).sum();
  }

  private void writeAttempt(ByteBuf output, AttemptDefinition attempt, byte[] encodedPlan) {
    output.writeLong(attempt.attemptId());
    if (writeReference(output, attempt.plan().getKey(), attempt.plan().estimateSentBytes())) {
      WirePrimitives.writeBytes(output, encodedPlan);
    }
    WirePrimitives.writeList(
        output, attempt.parameters(), value -> WirePrimitives.writeValue(output, value));
    if (writeReference(output, attempt.formatSettings(), 0)) {
      WirePrimitives.writeText(output, attempt.formatSettings().timeZone().getId());
      WirePrimitives.writeText(output, attempt.formatSettings().timeZoneName());
      output.writeByte(attempt.formatSettings().extraFloatDigits());
    }
    WirePrimitives.writeText(output, attempt.tenant());
    output.writeInt(attempt.workers().size());
    for (NodeAddress worker : attempt.workers()) {
      if (writeReference(output, worker, 0)) {
        worker.encode(output);
      }
    }
    output.writeInt(attempt.partitionCount()).writeInt(attempt.maxReaderCount());
    WirePrimitives.writeBytes(output, attempt.hashShares().percents());
    WirePrimitives.writeList(
        output,
        attempt.scans(),
        scan -> {
          WirePrimitives.writeBytes(output, scan.workerIndexes().toByteArray());
          output.writeBoolean(scan.isReplicated());
        });
    output
        .writeLong(attempt.initialCpuNanos())
        .writeByte(attempt.priorSeconds())
        .writeBoolean(attempt.isLight());
    output.writeBoolean(attempt.isProfiled()).writeBoolean(attempt.reusesPartialResults());
  }

  private void writeSplits(ByteBuf output, List<Split> splits) {
    output.writeInt(splits.size());
    List<Manifest> previousManifests = List.of();
    for (Split split : splits) {
      output.writeBoolean(split.manifests() == previousManifests);
      if (split.manifests() != previousManifests) {
        previousManifests = split.manifests();
        WirePrimitives.writeList(
            output, previousManifests, manifest -> manifests.encodeManifest(output, manifest));
      }
      WirePrimitives.writeValue(output, Objects.requireNonNullElse(split.tenant(), Values.NULL));
      output
          .writeShort(split.bucket())
          .writeLong(split.estimatedRowCount())
          .writeLong(split.placementKey())
          .writeBoolean(split.indexed() != null);
      if (split.indexed() instanceof Split.Indexed indexed) {
        IndexedSnapshot snapshot = indexed.snapshot();
        if (writeReference(
            output, new SnapshotKey(snapshot.getId()), snapshot.estimateRetainedBytes())) {
          snapshot.encode(output);
        }
        ShardFilter.encode(output, indexed.table().getLayout().shardFilter());
        output.writeInt(indexed.tablePartition());
      }
    }
  }

  /** Writes the index of {@code key}, and returns whether the entry's content must follow. */
  private boolean writeReference(ByteBuf output, Object key, long entryBytes) {
    Integer index = entryIndexes.get(key);
    output.writeInt(index == null ? NEW_ENTRY : index);
    if (index == null) {
      entryIndexes.put(key, entryIndexes.size());
      dictionaryBytes += ENTRY_OVERHEAD_BYTES + entryBytes;
    }
    return index == null;
  }
}
