package io.sluice.storage.cache.fill;

import io.sluice.columnar.FlatVector;
import io.sluice.storage.cache.dictionary.DictionaryChain;
import io.sluice.storage.cache.dictionary.DictionarySet;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.load.ColumnRecord;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.segment.CodeTranslation;
import io.sluice.storage.segment.DictionaryRequest;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.UnitRequest;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds other workers' dictionaries to the local ones, each once for all records that refer to it. A
 * checkpoint is a hash of entries, so it identifies them whichever worker sends it. Calls block.
 * Not thread-safe.
 */
final class DictionaryImporter implements AutoCloseable {
  private static final int BYTES_PER_CHECKPOINT = 128;

  /** The translation into a stored local dictionary, and how records refer to that. */
  record Import(CodeTranslation translation, ColumnRecord.Prefix prefix, int dictionaryId) {}

  private record Key(DictionarySet dictionarySet, SegmentKey segmentKey, long checkpoint) {}

  private final EvictionQueue queue;
  private final DiskTier diskTier;
  private final Function<UnitRequest, List<ByteBuffer>> fetcher;
  private final Map<Key, Optional<Import>> imports = new HashMap<>();
  private long reservedBytes;

  DictionaryImporter(
      EvictionQueue queue, DiskTier diskTier, Function<UnitRequest, List<ByteBuffer>> fetcher) {
    this.queue = queue;
    this.diskTier = diskTier;
    this.fetcher = fetcher;
  }

  /** Imports those of {@code references} that no earlier call has had. */
  void importDictionaries(
      CachedTable table,
      int bucket,
      List<DictionaryRequest.Reference> references,
      LoadBudget budget) {
    List<DictionaryRequest.Reference> missing = new ArrayList<>(references);
    while (true) {
      missing.removeIf(reference -> imports.containsKey(createKey(table, reference)));
      if (missing.isEmpty()) {
        return;
      }
      List<ByteBuffer> blocks =
          fetcher.apply(new DictionaryRequest(table.getDefinition(), bucket, List.copyOf(missing)));
      if (blocks.isEmpty()) {
        return;
      }
      for (int index = 0; index < blocks.size(); index++) {
        Key key = createKey(table, missing.get(index));
        if (blocks.get(index).hasRemaining()) {
          importDictionary(key, blocks.get(index), budget);
        }
        imports.putIfAbsent(key, Optional.empty());
      }
    }
  }

  /** Returns null if no owner has supplied the dictionary. */
  @Nullable Import findImport(CachedTable table, DictionaryRequest.Reference reference) {
    return imports.getOrDefault(createKey(table, reference), Optional.empty()).orElse(null);
  }

  /** Forgets all imports. The importer remains usable. */
  @Override
  public void close() {
    imports.clear();
    queue.release(reservedBytes);
    reservedBytes = 0;
  }

  private void importDictionary(Key key, ByteBuffer input, LoadBudget budget) {
    SharedDictionary dictionary =
        key.dictionarySet().pinCurrentDictionary(key.segmentKey(), budget);
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      scratch.reserve(2L * input.remaining());
      long[] checkpoints = LongStream.generate(input::getLong).limit(input.getInt()).toArray();
      FlatVector entries = SegmentCodec.decodeVector(input, key.dictionarySet().getType());
      scratch.reserve(2L * Integer.BYTES * entries.getRowCount());
      EncodedColumn adopted =
          dictionary.adoptColumn(
              CodeTranslation.createColumn(entries), entries.getRowCount(), false, budget);
      if (adopted.getDomain() == null) {
        return;
      }
      DictionaryChain chain = dictionary.getChain();
      long localCheckpoint = chain.saveEntries(dictionary.getDomain(), diskTier, scratch);
      Import result =
          new Import(
              new CodeTranslation(entries, adopted),
              new ColumnRecord.Prefix(dictionary.getKey().generation(), localCheckpoint),
              chain.computeDictionaryId());
      long byteCount =
          (long) BYTES_PER_CHECKPOINT * checkpoints.length
              + result.translation().getRetainedBytes();
      budget.reserve(byteCount);
      budget.detachBytes(byteCount);
      reservedBytes += byteCount;
      for (long checkpoint : checkpoints) {
        imports.put(
            new Key(key.dictionarySet(), key.segmentKey(), checkpoint), Optional.of(result));
      }
    } finally {
      queue.release(dictionary.releaseAndEvict());
    }
  }

  private static Key createKey(CachedTable table, DictionaryRequest.Reference reference) {
    return new Key(
        table.getColumn(reference.columnIndex()).getDictionarySet(),
        reference.key(),
        reference.checkpoint());
  }
}
