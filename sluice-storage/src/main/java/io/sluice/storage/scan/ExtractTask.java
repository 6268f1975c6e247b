package io.sluice.storage.scan;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.load.ExtractPermits;
import io.sluice.storage.segment.ChunkRead;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowMask;
import io.sluice.storage.segment.Slice;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.ReadProgress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the rows that one source chunk has of some tenants of one bucket, from the worker that
 * decodes the chunk. That worker keeps what it decodes, so the scan only does a part of the disk
 * fill early. No thread waits for the reply.
 */
final class ExtractTask implements ColdTask {
  /** A large scan must keep the decoders busy while its replies are in transit. */
  private static final int PIPELINE_DEPTH = 4;

  /**
   * Applies to a scan that is contended, or too large to stream its rows after its {@link
   * LoadDeadline}. No reply to another request renews this, and it includes the retry on a second
   * worker.
   */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(15);

  /** After such a wait without an extract, the scan would wait as long for each other chunk. */
  private static final Duration MAX_FUTILE_WAIT = Duration.ofSeconds(5);

  private final SegmentCache cache;
  private final ColdTenantScan scan;
  private final LoadDeadline loadDeadline;
  private final GroupView view;
  private final List<Value> tenants;
  private final ChunkRead read;
  private final Supplier<List<ColdTask>> fileStreams;
  private final long grantBytes;
  private final long deadlineNanos;

  /** Set until the request is sent. The task runs only once it is granted. */
  private ExtractPermits.@Nullable Permit permit;

  /** The permit of the latest request. */
  private ExtractPermits.@Nullable Permit usedPermit;

  private long requestNanos;

  /** Both are set from the request until its reply is consumed. */
  private @Nullable MemoryGrant grant;

  private @Nullable CompletableFuture<Optional<byte[]>> reply;

  /**
   * Creates a task that expects a reply of {@code estimatedBytes}.
   *
   * @param fileStreams read the same rows from their files, in less memory, if no intact extract
   *     arrives or fits
   */
  ExtractTask(
      SegmentCache cache,
      ColdTenantScan scan,
      LoadDeadline loadDeadline,
      GroupView view,
      List<Value> tenants,
      ChunkRead read,
      long estimatedBytes,
      long deadlineNanos,
      Supplier<List<ColdTask>> fileStreams) {
    this.deadlineNanos = deadlineNanos;
    this.cache = cache;
    this.scan = scan;
    this.loadDeadline = loadDeadline;
    this.view = view;
    this.tenants = tenants;
    this.read = read;
    this.grantBytes = estimatedBytes;
    this.fileStreams = fileStreams;
  }

  @Override
  public void run(Output output) {
    if (grant == null || reply == null) {
      if (scan.avoidsPeers || tryBypassPeer()) {
        streamFiles(output);
      } else {
        sendRequest(output);
      }
      return;
    }
    byte[] extract = reply.join().orElseGet(() -> new byte[0]);
    if (extract.length == 0
        && cache.getClock().getNanos() - requestNanos > MAX_FUTILE_WAIT.toNanos()) {
      scan.avoidsPeers = true;
    }
    // The slices are a copy of the extract.
    if (!read.isIntact(extract) || !tryReserve(grant, 2L * extract.length)) {
      streamFiles(output);
      return;
    }
    ReadProgress.recordOperation();
    List<Slice> slices = read.decodeSlices(extract);
    grant.release(extract.length);
    grant.releaseUnusedBytes();
    deliverRuns(slices, grant, output);
    grant = null;
  }

  /** Neither run decodes a file. */
  @Override
  public boolean isDiskRead() {
    return true;
  }

  @Override
  public int getPipelineDepth() {
    return PIPELINE_DEPTH;
  }

  @Override
  public boolean hasBuffers() {
    return grant != null;
  }

  @Override
  public void releaseBuffers() {
    if (permit != null) {
      permit.expirePermit();
    }
    permit = null;
    if (usedPermit != null) {
      usedPermit.releasePermit();
    }
    if (grant != null) {
      grant.close();
    }
    grant = null;
    reply = null;
  }

  @Override
  public void discard() {
    releaseBuffers();
  }

  /**
   * Each reply may be in time, but the waits for those of all chunks add up. Contended scans keep
   * waiting, because they wait for each other: their streams would multiply the work.
   */
  private boolean tryBypassPeer() {
    FileGroup group = view.getGroup();
    return !isContended()
        && loadDeadline.hasPassed()
        && loadDeadline.tryChargeRows(
            group.getParts().getFirst().id(),
            group.getRowCount(),
            read.request().chunk().getRowCount());
  }

  /** The first scans of a burst are not contended when they open. */
  private boolean isContended() {
    return scan.isContended() || cache.hasManyColdQueries();
  }

  private void streamFiles(Output output) {
    releaseBuffers();
    output.addTasks(List.of(next -> next.addTasks(fileStreams.get())));
  }

  private static boolean tryReserve(MemoryGrant target, long byteCount) {
    try {
      target.reserve(byteCount);
      return true;
    } catch (QueryException failure) {
      if (failure.getSqlState() != SqlState.OUT_OF_MEMORY) {
        throw failure;
      }
      return false;
    }
  }

  private void sendRequest(Output output) {
    ExtractPermits.Permit held =
        permit != null
            ? permit
            : cache.getLoader().getExtractPermits().requestPermit(deadlineNanos);
    permit = held;
    if (!held.getGranted().isDone()) {
      output.addTaskAfter(held.getGranted(), this);
      return;
    }
    permit = null;
    if (!held.tryUsePermit()) {
      output.addTasks(List.of(this));
      return;
    }
    usedPermit = held;
    try {
      grant = output.takeGrant(grantBytes);
      if (grant != null) {
        requestNanos = cache.getClock().getNanos();
        reply =
            cache
                .getLoader()
                .requestExtract(
                    read.request(),
                    deadlineNanos - cache.getClock().getNanos(),
                    isContended() || loadDeadline.hasPassed()
                        ? REPLY_TIMEOUT
                        : loadDeadline.getRemainingTime());
        output.addTaskAfter(reply, this);
      }
    } finally {
      // A task that waits for memory keeps no permit, because other scans may hold that memory.
      var _ = (reply == null ? held.getGranted() : reply).thenRun(held::releasePermit);
    }
  }

  /** The last of the runs closes {@code sliceGrant}. */
  private void deliverRuns(List<Slice> slices, MemoryGrant sliceGrant, Output output) {

    AtomicInteger referenceCount = new AtomicInteger(1 + slices.size() * tenants.size());
    Runnable releaseAction =
        () -> {
          if (referenceCount.decrementAndGet() == 0) {
            sliceGrant.close();
          }
        };
    TableLayout layout = view.getGroup().getLayout();
    Column tenantColumn = layout.getColumn(layout.tenantColumnIndex());
    for (Slice slice : slices) {
      EncodedColumn[] columns = slice.columns().toArray(EncodedColumn[]::new);
      RowMask mask = view.maskRows(slice.rows());
      for (Value tenant : tenants) {
        var constraint =
            new ColumnConstraint(tenantColumn, ScanPredicate.Comparison.EQUAL, List.of(tenant));
        output.addRun(
            new RowRun(
                new RowRun.Rows(columns, mask, constraint, null, null, -1),
                slice.rows().getRowCount(),
                releaseAction));
      }
    }
    releaseAction.run();
  }
}
