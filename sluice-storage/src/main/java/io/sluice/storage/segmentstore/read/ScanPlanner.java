package io.sluice.storage.segmentstore.read;

import io.sluice.columnar.Value;
import io.sluice.storage.catalog.IndexedSnapshot;
import io.sluice.storage.catalog.IndexedSnapshot.LogVersion;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.scan.FileStreams;
import io.sluice.storage.scan.ScanRequest;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the splits of one scan into inputs and streams. The route of a row follows only from
 * manifests and sizes: a section if its part is indexed, the {@link TailCache} if few small parts
 * are not, and a stream otherwise.
 */
final class ScanPlanner {

  /** A tenant's level-0 section with fewer rows is gathered with its like. */
  private static final int MAX_GATHERED_SECTION_ROW_COUNT = 4096;

  /** Bounds the rows of the sections and parts from which one input gathers. */
  private static final int MAX_GATHERED_ROW_COUNT = 256 * 1024;

  /** The inputs in the order of their visit, and the parts to stream. */
  record Plan(List<RowInput> inputs, List<FileStreams.Rows> streams) {}

  private final SegmentReader reader;
  private final ScanRequest request;
  private final Consumer<FileStreams.Rows> lateStreamer;
  private final List<CompletableFuture<?>> reads = new ArrayList<>(0);
  private final List<RowInput> inputs = new ArrayList<>();

  /** By the id of the manifest, which covers its shard, and whether they have the small parts. */
  private final Map<List<Object>, FileStreams.Rows> streams = new LinkedHashMap<>(0);

  /** {@code lateStreamer} receives the tail parts that turn out not to be cacheable. */
  ScanPlanner(SegmentReader reader, ScanRequest request, Consumer<FileStreams.Rows> lateStreamer) {
    this.reader = reader;
    this.request = request;
    this.lateStreamer = lateStreamer;
  }

  /**
   * Returns null if logs have to be read first. A new planner then starts after {@link #joinReads}.
   */
  @Nullable Plan tryPlanScan() {
    for (Split split : request.splits()) {
      planSplit(split);
    }
    return reads.isEmpty() ? new Plan(inputs, List.copyOf(streams.values())) : null;
  }

  CompletableFuture<Void> joinReads() {
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
  }

  private void planSplit(Split split) {
    ScanColumns columns = reader.resolveColumns(split, request.conditions().getColumns());
    RowScope scope = RowScope.describeSplit(split);
    List<GatheredInput.TailPart> tailParts = planFiles(split);
    List<SectionInput.Context> contexts =
        split.indexed() instanceof Split.Indexed indexed
            ? listContexts(indexed, columns, scope)
            : List.of();
    if (!reads.isEmpty()) {
      return;
    }

    int firstInput = inputs.size();
    List<SectionInput> gathered = new ArrayList<>(0);
    // A descending scan feeds a top-N, which needs no codes.
    PartitionView dictionaries =
        contexts.size() == 1 && !request.isDescending() ? contexts.getFirst().view() : null;
    for (SectionInput.Context context : contexts) {
      planSections(context, dictionaries == null ? null : gathered);
    }

    // Rows that may add values to dictionaries come first, so that operators see one version.
    inputs.addAll(firstInput, gatherRows(split, columns, scope, dictionaries, gathered, tailParts));
  }

  private List<SectionInput.Context> listContexts(
      Split.Indexed indexed, ScanColumns columns, RowScope scope) {
    IndexedSnapshot snapshot = indexed.snapshot();
    LogVersion version = snapshot.getLog();
    PartitionViews views = reader.getViews(version.generationId());
    PartitionMap map = views.findMap(version, reads);
    TableManifest table = views.findTable(version, reads);
    if (map == null || table == null) {
      return List.of();
    }

    List<? extends PartitionId> partitions =
        scope.shard() == null
            ? List.of(new PartitionId.Table(version.tableId(), indexed.tablePartition()))
            : scope.listPartitions(map, columns.key != null);
    SnapshotMask mask = reader.getMask(snapshot, table);
    List<SectionInput.Context> contexts = new ArrayList<>(partitions.size());
    for (PartitionId partition : partitions) {
      if (views.findView(partition, version.tableId(), table, reads)
          instanceof PartitionView view) {
        mask.checkPurgedRows(view.getPurgedVersion(), table);
        contexts.add(
            new SectionInput.Context(
                columns,
                scope.selectPartition(partition),
                view,
                snapshot,
                mask,
                reader.getDeletes(),
                reader.getDeriver()));
      }
    }
    return contexts;
  }

  /** Adds a tenant's small level-0 sections to {@code gathered}, unless that is null. */
  private void planSections(SectionInput.Context context, @Nullable List<SectionInput> gathered) {
    PartitionView view = context.view();
    if (context.scope().tenant() instanceof Value tenant) {
      int firstInput = inputs.size();
      addEntries(context, view.getMixedEntries(), context, gathered);
      addEntries(context, view.getTenantEntries(tenant), context, gathered);
      if (request.isDescending()) {
        inputs
            .subList(firstInput, inputs.size())
            .sort(
                Comparator.comparingLong(
                    input -> ~((SectionInput) input).getSection().times().high()));
      }
      return;
    }

    for (Value tenant : view.getTenants()) {
      if (context.scope().containsTenant(tenant)) {
        List<PartitionView.Entry> entries = view.getTenantEntries(tenant);
        addEntries(context, entries, entries, null);
      }
    }
    addEntries(context, view.getMixedEntries(), context, null);
  }

  private void addEntries(
      SectionInput.Context context,
      List<PartitionView.Entry> entries,
      Object affinity,
      @Nullable List<SectionInput> gathered) {
    int timePosition = context.columns().timePosition;
    Int64Range times = timePosition < 0 ? null : request.conditions().findRange(timePosition);
    boolean mayTranslate = context.scope().tenant() != null && !request.isDescending();
    int uncompactedEnd = inputs.size();
    for (PartitionView.Entry entry : request.isDescending() ? entries.reversed() : entries) {
      Section section = entry.section;
      if (times != null
          && (times.high() < section.times().low() || times.low() > section.times().high())) {
        continue;
      }
      SnapshotMask.Selection masked = context.mask().selectEntry(entry);
      if (masked.coversRange(section.rowIds())) {
        continue;
      }

      if (gathered != null
          && (section.tenant() == null
              ? section.rowCount() <= MAX_GATHERED_ROW_COUNT && !entry.isCompacted
              : section.rowCount() < MAX_GATHERED_SECTION_ROW_COUNT && !entry.isCompacted)) {
        gathered.add(new SectionInput(context, entry, masked, affinity, false));
      } else {
        SectionInput input = new SectionInput(context, entry, masked, affinity, mayTranslate);
        inputs.add(mayTranslate && !entry.isCompacted ? uncompactedEnd++ : inputs.size(), input);
      }
    }
  }

  private List<RowInput> gatherRows(
      Split split,
      ScanColumns columns,
      RowScope scope,
      @Nullable PartitionView dictionaries,
      List<SectionInput> sections,
      List<GatheredInput.TailPart> parts) {
    List<RowInput> gathered = new ArrayList<>(0);
    for (int sectionEnd = 0, partEnd = 0;
        sectionEnd < sections.size() || partEnd < parts.size(); ) {
      int sectionStart = sectionEnd;
      int partStart = partEnd;
      int rowCount = 0;
      while (sectionEnd < sections.size() && rowCount < MAX_GATHERED_ROW_COUNT) {
        rowCount += sections.get(sectionEnd++).getSection().rowCount();
      }
      while (partEnd < parts.size() && rowCount < MAX_GATHERED_ROW_COUNT) {
        rowCount += parts.get(partEnd++).part().rowCount();
      }
      gathered.add(
          new GatheredInput(
              columns,
              scope,
              dictionaries,
              reader.getTail(),
              sections.subList(sectionStart, sectionEnd),
              parts.subList(partStart, partEnd),
              source -> {
                FileStreams.Rows rows = createStream(source.table(), List.of(source.part()));
                addScope(rows, split);
                lateStreamer.accept(rows);
              }));
    }
    return gathered;
  }

  /** Adds the split's unindexed parts to the streams, apart from the tail, which it returns. */
  private List<GatheredInput.TailPart> planFiles(Split split) {
    if (split.manifests().isEmpty()) {
      return List.of();
    }
    List<GatheredInput.TailPart> tailParts = listSmallParts(split);
    boolean streamsSmallParts = tailParts.isEmpty();
    for (Manifest manifest : split.manifests()) {
      FileStreams.Rows rows =
          streams.computeIfAbsent(
              List.of(manifest.id(), streamsSmallParts),
              _ -> {
                List<FilePart> parts =
                    streamsSmallParts
                        ? manifest.parts()
                        : manifest.parts().stream().filter(part -> !isSmall(part)).toList();
                return parts.isEmpty() ? null : createStream(manifest.table(), parts);
              });
      if (rows != null) {
        addScope(rows, split);
      }
    }
    return tailParts;
  }

  /** Returns no part if they are too many rows to cache. */
  private static List<GatheredInput.TailPart> listSmallParts(Split split) {
    List<GatheredInput.TailPart> parts = new ArrayList<>();
    long rowCount = 0;
    for (Manifest manifest : split.manifests()) {
      for (FilePart part : manifest.parts()) {
        if (isSmall(part)) {
          rowCount += part.rowCount();
          if (rowCount > Split.MAX_TAIL_ROW_COUNT) {
            return List.of();
          }
          parts.add(new GatheredInput.TailPart(manifest.table(), part));
        }
      }
    }
    return parts;
  }

  private static boolean isSmall(FilePart part) {
    return part.rowCount() <= TailCache.MAX_PART_ROW_COUNT;
  }

  private FileStreams.Rows createStream(TableDefinition table, List<FilePart> parts) {
    return new FileStreams.Rows(
        table,
        parts,
        new HashSet<>(),
        new BitSet(),
        needed -> reader.getDeletes().readDeletes(table, needed));
  }

  private static void addScope(FileStreams.Rows rows, Split split) {
    if (split.tenant() instanceof Value tenant) {
      rows.tenants().add(tenant);
    } else if (split.bucket() != Split.ALL_BUCKETS) {
      rows.buckets().set(split.bucket());
    } else {
      rows.buckets().set(0, TenantBuckets.COUNT);
    }
  }
}
