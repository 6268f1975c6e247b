package io.sluice.storage.cache.fill;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.DataType;
import io.sluice.runtime.io.BlockingCalls;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.load.ColumnRecord;
import io.sluice.storage.cache.load.ColumnStore;
import io.sluice.storage.cache.load.GroupWriter;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.CopyPendingException;
import io.sluice.storage.segment.DictionaryRequest;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.ExtractCodec;
import io.sluice.storage.segment.PeerReplies;
import io.sluice.storage.segment.RecordRequest;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segment.UnitRequest;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies records from the disk tier of another owner that has the same file group. They pass
 * through no segment in memory. A record that is missing, damaged or without its dictionary is left
 * to the loads that follow. Calls block. Not thread-safe.
 */
final class RecordImporter implements AutoCloseable {
  private static final int MAX_KEYS_PER_REQUEST = 256;

  /** A column of a segment, or its source rows if {@code column} is null. */
  private record Slot(RecordKey key, BucketDirectory.Entry entry, @Nullable CachedColumn column) {}

  private final SegmentLoader loader;
  private final DiskTier diskTier;
  private final int awaitedStage;
  private final LongAdder copiedBytes;
  private final DictionaryImporter dictionaries;

  RecordImporter(
      SegmentLoader loader, CacheResources resources, FillStage stage, LongAdder copiedBytes) {
    this.loader = loader;
    this.diskTier = requireNonNull(resources.diskTier());
    this.awaitedStage = stage.isStandby() ? stage.ordinal() - 1 : -1;
    this.copiedBytes = copiedBytes;
    this.dictionaries = new DictionaryImporter(resources.queue(), diskTier, this::fetchBlocks);
  }

  /**
   * Copies those directories of {@code buckets} that the worker lacks.
   *
   * @throws CopyPendingException if the call should be repeated later
   */
  void importDirectories(FileGroup group, BitSet buckets) {
    writeGroup(
        group,
        (writer, budget) -> {
          for (int bucket : writer.restoreDirectories(buckets).stream().toArray()) {
            List<ByteBuffer> blocks =
                fetchRecords(group, bucket, List.of(RecordKey.forDirectory(group.getId(), bucket)));
            if (blocks.isEmpty() || !blocks.getFirst().hasRemaining()) {
              // On a new cluster, all other requests would be in vain too.
              return;
            }
            writer.addDirectory(bucket, blocks.getFirst());
          }
        });
  }

  /**
   * Copies what the disk tier lacks of {@code columns} in one bucket.
   *
   * @throws CopyPendingException if the call should be repeated later
   */
  void importBucket(FileGroup group, int bucket, List<CachedColumn> columns) {
    writeGroup(
        group,
        (writer, budget) -> {
          List<Slot> slots = listMissingSlots(group, bucket, columns);
          for (int start = 0; start < slots.size(); ) {
            List<Slot> requested =
                slots.subList(start, Math.min(slots.size(), start + MAX_KEYS_PER_REQUEST));
            List<ByteBuffer> blocks =
                fetchRecords(group, bucket, requested.stream().map(Slot::key).toList());
            if (blocks.isEmpty() || !writer.tryStoreDirectories()) {
              return;
            }
            group.recordLoad(
                IntStream.of(bucket).collect(BitSet::new, BitSet::set, BitSet::or), columns);
            storeRecords(group.getTable(), bucket, requested, blocks, budget);
            start += blocks.size();
          }
        });
  }

  @Override
  public void close() {
    dictionaries.close();
  }

  private static void writeGroup(FileGroup group, BiConsumer<GroupWriter, LoadBudget> action) {
    GroupWriter.writeGroup(
        group,
        LoadCause.OVERFLOW,
        (writer, budget) -> {
          action.accept(writer, budget);
          return group;
        });
  }

  private List<Slot> listMissingSlots(FileGroup group, int bucket, List<CachedColumn> columns) {
    List<Slot> slots = new ArrayList<>();
    for (BucketDirectory.Entry entry :
        Objects.requireNonNullElse(group.findDirectory(bucket), BucketDirectory.EMPTY).entries()) {
      slots.add(new Slot(group.createRecordKey(entry.key(), null), entry, null));
      for (CachedColumn column : columns) {
        if (ColumnStore.findConstant(column, entry.key()) == null) {
          slots.add(new Slot(group.createRecordKey(entry.key(), column), entry, column));
        }
      }
    }
    slots.removeIf(slot -> diskTier.hasRecord(slot.key()));
    return slots;
  }

  private void storeRecords(
      CachedTable table, int bucket, List<Slot> slots, List<ByteBuffer> blocks, LoadBudget budget) {
    Map<Integer, DictionaryRequest.Reference> references = new TreeMap<>();
    try (ScopedBudget replyBudget = new ScopedBudget(budget)) {
      for (int index = 0; index < blocks.size(); index++) {
        Slot slot = slots.get(index);
        ByteBuffer content = blocks.get(index);
        replyBudget.reserve(content.remaining());
        if (!content.hasRemaining()) {
          continue;
        }
        if (slot.column() instanceof CachedColumn column
            && ColumnRecord.Prefix.decode(content) instanceof ColumnRecord.Prefix prefix) {
          references.put(
              index,
              new DictionaryRequest.Reference(
                  column.getIndex(), slot.entry().key(), prefix.generation(), prefix.checkpoint()));
        } else {
          diskTier.writeRecord(slot.key(), DiskTier.NO_DICTIONARY, content);
        }
      }
      dictionaries.importDictionaries(table, bucket, List.copyOf(references.values()), budget);
      references.forEach((index, reference) -> {
        if (dictionaries.findImport(table, reference) instanceof DictionaryImporter.Import found) {
          DataType type = table.getColumn(reference.columnIndex()).getDictionarySet().getType();
          storeCodes(slots.get(index), type, blocks.get(index), found, budget);
        }
      });
    }
  }

  private void storeCodes(
      Slot slot,
      DataType type,
      ByteBuffer content,
      DictionaryImporter.Import found,
      LoadBudget budget) {
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      EncodedColumn column =
          found
              .translation()
              .translateColumn(
                  content.position(ColumnRecord.PREFIX_BYTES),
                  type,
                  slot.entry().rowCount(),
                  scratch);
      ByteBuffer output = SegmentCodec.allocateBuffer(column.getRetainedBytes(), scratch);
      SegmentCodec.encodeColumn(column, found.prefix().encode(output));
      diskTier.writeRecord(slot.key(), found.dictionaryId(), output.flip());
    }
  }

  private List<ByteBuffer> fetchRecords(FileGroup group, int bucket, List<RecordKey> keys) {
    return fetchBlocks(
        new RecordRequest(
            group.getTable().getDefinition(),
            bucket,
            awaitedStage,
            group.getId(),
            keys.stream().map(RecordKey::name).toList()));
  }

  /** Returns no blocks if there is no intact reply. */
  private List<ByteBuffer> fetchBlocks(UnitRequest request) {
    byte[] reply =
        BlockingCalls.awaitResult(loader.requestInBackground(request)).orElseGet(() -> new byte[0]);
    if (PeerReplies.isPending(reply) || PeerReplies.isBusy(reply)) {
      throw new CopyPendingException(request.bucket());
    }
    copiedBytes.add(reply.length);
    return ExtractCodec.decodeBlocks(reply);
  }
}
