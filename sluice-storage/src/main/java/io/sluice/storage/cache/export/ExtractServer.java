package io.sluice.storage.cache.export;

import io.sluice.storage.cache.erasure.DictionaryEraser;
import io.sluice.storage.cache.fill.DiskFill;
import io.sluice.storage.cache.fill.Preloader;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.CachedTables;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Ownership;
import io.sluice.storage.cache.group.RetainedDictionaries;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.segment.ChunkReader;
import io.sluice.storage.segment.CopyRequest;
import io.sluice.storage.segment.DeleteRequest;
import io.sluice.storage.segment.DictionaryRequest;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.segment.PeerReplies;
import io.sluice.storage.segment.PeerRequest;
import io.sluice.storage.segment.RecordRequest;
import io.sluice.storage.segment.SourceChunk;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.PreloadState;
import io.sluice.storage.store.ScopedBudget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests for extracts, decoding each column of a chunk once, and those for copies and
 * deleted rows. It never waits for another worker or for a load, so workers that request from each
 * other cannot deadlock. Thread-safe.
 */
public final class ExtractServer {
  /** Decoding for one request may take at most one part in this many of the pool. */
  private static final int CAPACITY_DIVISOR = 4;

  /** The requests that a worker has sent or has yet to answer take at most this share. */
  private static final int REQUESTS_DIVISOR = 8;

  /** A receiver decodes a request before it can reserve it. */
  private static final int REQUEST_DIVISOR = 64;

  /** The dictionaries of the units that other workers are copying take at most this share. */
  private static final int DICTIONARY_CAPACITY_DIVISOR = 8;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(4);

  /** Spooled chunks pin the positions of their blocks up to this share of the pool. */
  private static final int SPOOL_CAPACITY_DIVISOR = 6;

  private final CachedTables tables;
  private final SegmentLoader loader;
  private final Preloader preloader;
  private final DiskFill diskFill;
  private final DictionaryEraser eraser;
  private final Ownership ownership;
  private final @Nullable ChunkSpool spool;
  private final CacheResources resources;
  private final EvictionQueue queue;
  private final RetainedDictionaries exportedDictionaries;
  private final Map<Long, CachedChunk> chunks = new ConcurrentHashMap<>();
  private final AtomicLong requestBytes = new AtomicLong();

  /** An encoded extract, whose memory stays reserved until {@code releaseAction} runs. */
  public record Extract(byte[] content, Runnable releaseAction) {}

  public ExtractServer(
      CachedTables tables,
      SegmentLoader loader,
      Preloader preloader,
      DiskFill diskFill,
      DictionaryEraser eraser,
      Ownership ownership,
      CacheResources resources) {
    this.tables = tables;
    this.loader = loader;
    this.preloader = preloader;
    this.diskFill = diskFill;
    this.eraser = eraser;
    this.ownership = ownership;
    this.spool =
        resources.diskTier() instanceof DiskTier diskTier
            ? new ChunkSpool(
                diskTier, resources.queue().getCapacityBytes() / SPOOL_CAPACITY_DIVISOR)
            : null;
    this.resources = resources;
    this.queue = resources.queue();
    this.exportedDictionaries =
        new RetainedDictionaries(
            queue, resources.timer(), queue.getCapacityBytes() / DICTIONARY_CAPACITY_DIVISOR);
  }

  /** Returns the requested extract, or fails if it does not fit or cannot be read. Blocks. */
  public Extract createExtract(PeerRequest request) {
    try (LoadBudget budget = new LoadBudget(queue, true, CAPACITY_DIVISOR)) {
      byte[] content =
          switch (request) {
            case ExtractRequest extract -> encodeExtract(extract, budget);
            case CopyRequest copy -> exportSegments(copy, budget);
            case RecordRequest records ->
                RecordExporter.exportRecords(diskFill, resources.diskTier(), records, budget);
            case DictionaryRequest dictionaries ->
                RecordExporter.exportDictionaries(
                    tables.getTable(dictionaries.table()), eraser, dictionaries, budget);
            case DeleteRequest deletes ->
                readChunk(
                    deletes.computeReadId(),
                    List.of(),
                    chunk -> chunk.encodeDeletes(deletes, resources.footers(), budget));
          };
      budget.reserve(content.length);
      budget.detachBytes(content.length);
      return new Extract(content, () -> queue.release(content.length));
    }
  }

  /** Returns whether {@code request} probably needs no decoding. Does not block. */
  public boolean isDecoded(ExtractRequest request) {
    return chunks.get(request.computePartitioningId()) instanceof CachedChunk chunk
        && chunk.hasColumns(request);
  }

  /**
   * Reserves a copy of {@code request}, and returns the action that releases it. Returns null if it
   * does not fit: the worker that needs the reply must then read the files itself.
   */
  public @Nullable Runnable tryReserveRequest(PeerRequest request) {
    long bytes = request.estimateRetainedBytes();
    if (requestBytes.addAndGet(bytes) > queue.getCapacityBytes() / REQUESTS_DIVISOR
        || bytes > queue.getCapacityBytes() / REQUEST_DIVISOR
        || !queue.tryReserve(bytes, true)) {
      requestBytes.addAndGet(-bytes);
      return null;
    }
    return () -> {
      queue.release(bytes);
      requestBytes.addAndGet(-bytes);
    };
  }

  /** Lets the chunks with rows of {@code partIds} expire at their next idle timeout. */
  public void deleteParts(LongPredicate partIds) {
    chunks.values().forEach(chunk -> chunk.markObsolete(partIds));
  }

  /** Returns the reply, which is empty unless all requested rows and columns are cached. */
  private byte[] exportSegments(CopyRequest request, LoadBudget budget) {
    CachedTable table = tables.getTable(request.table());
    if (request.partIds().stream().anyMatch(partId -> table.findGroup(partId) == null)) {
      preloader.restoreGroups(table, request.manifestKey());
    }
    // Read first, because the loads may end during the export.
    boolean isPending =
        request.mayWait()
            && preloader.getState() == PreloadState.LOADING_FIRST
            && ownership.listBuckets(table.getDefinition(), false).get(request.bucket());
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      byte[] extract =
          new SegmentExporter(table, request, loader, exportedDictionaries, scratch)
              .tryExport(table);
      return extract != null ? extract : isPending ? PeerReplies.createPending() : new byte[0];
    }
  }

  private byte[] encodeExtract(ExtractRequest request, LoadBudget budget) {
    return readChunk(
        request.computePartitioningId(),
        request.parts(),
        chunk -> chunk.encodeExtract(request, () -> openChunk(request.chunk(), budget), budget));
  }

  /** The chunks of a large file share the footer that this worker's file group keeps open. */
  private ChunkReader openChunk(SourceChunk chunk, LoadBudget budget) {
    Function<ExtractRequest, byte[]> extractor = request -> encodeExtract(request, budget);
    long partId = chunk.parts().getFirst().id();
    if (SourceChunk.needsIndex(chunk.parts())
        && tables.getTable(chunk.table().selectShard(null)).findGroup(partId)
            instanceof FileGroup group
        && (group.getParts().size() == 1 || group.findIndex() != null)) {
      int partIndex = group.getParts().stream().map(FilePart::id).toList().indexOf(partId);
      return new ChunkReader(chunk, group.openData(), group.getFirstRow(partIndex), extractor);
    }
    return new ChunkReader(
        chunk, chunk.table().openParts(chunk.parts(), resources.footers()), 0, extractor);
  }

  private byte[] readChunk(
      long chunkId, List<FilePart> parts, Function<CachedChunk, byte[]> reader) {
    // Smaller files mostly arrive alone, and all workers request them at the same time.
    boolean isSpooled =
        parts.stream().mapToLong(FilePart::rowCount).sum() >= SourceChunk.MIN_ROW_COUNT;
    CachedChunk created =
        new CachedChunk(
            parts, isSpooled ? spool : null, evicted -> chunks.remove(chunkId, evicted));
    CachedChunk chunk =
        chunks.compute(chunkId, (_, known) -> known != null && known.tryPin() ? known : created);
    if (chunk == created) {
      queue.addItem(chunk);
      scheduleExpiry(chunk, 1);
    }
    try {
      return reader.apply(chunk);
    } finally {
      chunk.lastUseNanos = resources.clock().getNanos();
      chunk.releasePin();
    }
  }

  private void scheduleExpiry(CachedChunk chunk, int idleTimeoutCount) {
    long lastUseNanos = chunk.lastUseNanos;
    resources
        .timer()
        .scheduleAction(
            IDLE_TIMEOUT.toNanos(),
            () -> {
              if (chunk.lastUseNanos != lastUseNanos) {
                scheduleExpiry(chunk, 1);
              } else if (!chunk.tryExpire(IDLE_TIMEOUT.multipliedBy(idleTimeoutCount), queue)) {
                scheduleExpiry(chunk, idleTimeoutCount + 1);
              }
            });
  }
}
