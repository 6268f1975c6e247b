package io.sluice.storage.cache.export;

import io.sluice.columnar.FlatVector;
import io.sluice.storage.cache.dictionary.DictionarySet;
import io.sluice.storage.cache.dictionary.DictionarySets.DictionaryReference;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.erasure.DictionaryEraser;
import io.sluice.storage.cache.fill.DiskFill;
import io.sluice.storage.cache.fill.FillStage;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.segment.DictionaryRequest;
import io.sluice.storage.segment.ExtractCodec;
import io.sluice.storage.segment.PeerReplies;
import io.sluice.storage.segment.RecordRequest;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers the requests of a {@code RecordImporter} from the disk tier. Calls block. */
final class RecordExporter {
  /** A reply ends with the block that exceeds this size. */
  static final int TARGET_REPLY_BYTES = 512 << 10;

  private static final byte[] REFUSAL = {};

  private RecordExporter() {}

  static byte[] exportRecords(
      DiskFill diskFill, @Nullable DiskTier diskTier, RecordRequest request, LoadBudget budget) {
    List<RecordKey> keys =
        request.names().stream().map(name -> new RecordKey(request.groupId(), name)).toList();
    if (diskTier == null) {
      return REFUSAL;
    } else if (request.awaitedStage() >= 0
        && diskFill
            .listUnstoredBuckets(FillStage.values()[request.awaitedStage()])
            .get(request.bucket())
        && !keys.stream().allMatch(diskTier::hasRecord)) {
      return PeerReplies.createPending();
    } else if (keys.stream().noneMatch(diskTier::hasRecord)) {
      return REFUSAL;
    }
    return encodeReply(
        keys,
        key ->
            diskTier.readRecord(key, budget, content -> ExtractCodec.createBlock(content, budget)),
        budget);
  }

  static byte[] exportDictionaries(
      CachedTable table, DictionaryEraser eraser, DictionaryRequest request, LoadBudget budget) {

    Predicate<SharedDictionary> isExportable =
        eraser.createExportFilter(
            request.references().stream()
                .map(reference -> resolveReference(table, reference))
                .toList());
    return encodeReply(
        request.references(),
        reference ->
            encodeDictionary(
                resolveReference(table, reference), reference.checkpoint(), isExportable, budget),
        budget);
  }

  private static DictionaryReference resolveReference(
      CachedTable table, DictionaryRequest.Reference reference) {
    return new DictionaryReference(
        table.getColumn(reference.columnIndex()).getDictionarySet(),
        new SharedDictionary.Key(reference.key(), reference.generation()));
  }

  private static byte @Nullable [] encodeDictionary(
      DictionaryReference reference,
      long checkpoint,
      Predicate<SharedDictionary> isExportable,
      LoadBudget budget) {
    DictionarySet dictionarySet = reference.dictionarySet();
    SharedDictionary dictionary = dictionarySet.pinDictionary(reference.key(), budget);
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      if (!dictionary.getChain().hasCheckpoint(checkpoint) || !isExportable.test(dictionary)) {
        return null;
      }
      // The entries are read last, so they include those of every checkpoint.
      long[] checkpoints = dictionary.getChain().listCheckpoints();
      FlatVector entries = dictionary.getDomain().getDictionary().getValues();
      ByteBuffer content =
          SegmentCodec.allocateBuffer(
              (long) Long.BYTES * checkpoints.length + entries.getRetainedBytes(), scratch);
      content.putInt(checkpoints.length);
      Arrays.stream(checkpoints).forEach(content::putLong);
      SegmentCodec.encodeVector(entries, content);
      return ExtractCodec.createBlock(content.flip(), budget);
    } finally {
      dictionarySet.getResources().queue().release(dictionary.releaseAndEvict());
    }
  }

  private static <T> byte[] encodeReply(
      List<T> items, Function<T, byte @Nullable []> blockEncoder, LoadBudget budget) {
    List<byte[]> blocks = new ArrayList<>();
    long byteCount = 0;
    while (blocks.size() < items.size() && byteCount < TARGET_REPLY_BYTES) {
      byte[] block = blockEncoder.apply(items.get(blocks.size()));
      blocks.add(block != null ? block : ExtractCodec.createBlock(ByteBuffer.allocate(0), budget));
      byteCount += blocks.getLast().length;
    }
    byte[] reply = ExtractCodec.joinBlocks(blocks.size(), blocks, budget);
    budget.release(byteCount + reply.length);
    return reply;
  }
}
