package io.sluice.storage.cache.group;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.storage.cache.dictionary.DictionarySet;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.cache.resource.StoredGroups;
import io.sluice.storage.segment.ErasedRows;
import io.sluice.storage.source.DeletedRows;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.ReadProgress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A table's file groups on one worker, and the views that they give its manifests. Thread-safe.
 *
 * <p>Each known part is assigned to one group. A manifest view takes each part of its manifest from
 * that group and masks the group's other parts, so it is correct whatever merges and evictions run
 * meanwhile. Parts without a group form a new one, without their deleted rows. No view has a group
 * that lacks any of its rows. Eviction takes no lock of this class.
 */
public final class CachedTable {
  /** Coordinators may be at different snapshots, and one more is being loaded. */
  static final int VIEWS_PER_MANIFEST = 4;

  private static final int SCANS_PER_SAMPLE = 11;
  private static final long CHURN_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final TableDefinition definition;
  private final Set<String> columnNames;
  private final CacheResources resources;
  private final List<CachedColumn> columns = new ArrayList<>();
  private final Map<Integer, CachedColumn> derivedColumns = new ConcurrentHashMap<>();
  private final Function<Column, DictionarySet> dictionarySets;
  private final CachedTables tables;

  private final Map<Long, FileGroup> groupsByPart = new ConcurrentHashMap<>();

  /** By manifest key, the latest first. */
  private final Map<Long, List<ManifestView>> manifestViews = new ConcurrentHashMap<>();

  private final PartDeletes partDeletes;

  /** Parts that have left the table. The next merge of their group omits them. */
  private final Set<Long> obsoletePartIds = ConcurrentHashMap.newKeySet();

  private record DeleteRead(CompletableFuture<Void> end, ReadProgress progress) {}

  /** One read of delete files runs at a time, which bounds their memory. */
  private final AtomicReference<@Nullable DeleteRead> runningDeleteRead = new AtomicReference<>();

  private final AtomicInteger scanCount = new AtomicInteger();
  private final MissHistory smallGroupMisses = new MissHistory();
  private final RecentUses usedBuckets;
  private final RecentUses tenantBuckets;
  private final RecentUses usedColumns;
  private volatile long churnEndNanos;
  private volatile boolean hasLargeGroups;

  CachedTable(
      TableDefinition definition,
      CacheResources resources,
      Function<Column, DictionarySet> dictionarySets,
      CachedTables tables) {
    this.definition = definition;
    this.columnNames =
        definition.getLayout().columns().stream().map(Column::name).collect(Collectors.toSet());
    this.resources = resources;
    this.partDeletes = new PartDeletes(definition);
    this.dictionarySets = dictionarySets;
    this.tables = tables;
    this.usedBuckets = new RecentUses(resources.clock().getNanos());
    this.tenantBuckets = new RecentUses(resources.clock().getNanos());
    this.churnEndNanos = resources.clock().getNanos();
    this.usedColumns = new RecentUses(resources.clock().getNanos());
    for (Column column : definition.getLayout().columns()) {
      columns.add(new CachedColumn(definition, columns.size(), dictionarySets.apply(column)));
    }
  }

  /** Returns the cached form of each of a scan's columns, and records their use. */
  public List<CachedColumn> resolveColumns(List<Column> scanColumns, long nanos) {
    definition.checkTrustedWriters(resources.footers());
    List<CachedColumn> resolved = new ArrayList<>(scanColumns.size());
    for (Column column : scanColumns) {
      int index = definition.getLayout().getColumnIndex(column);
      usedColumns.recordUse(index, nanos);
      resolved.add(getColumn(index));
    }
    return resolved;
  }

  /**
   * Records the end of a selective scan, from which the cache learns the value of each column.
   *
   * @param isDecoded whether the scan needed more than a search of the column at a position
   * @param scannedRowCount less than {@code estimatedRowCount} if a limit or top-N ended the scan
   */
  public void recordScan(
      List<CachedColumn> scanColumns,
      IntPredicate isDecoded,
      long scannedRowCount,
      long estimatedRowCount) {
    if (scanCount.incrementAndGet() % SCANS_PER_SAMPLE != 0) {
      return;
    }
    Stream.concat(columns.stream(), derivedColumns.values().stream())
        .forEach(column -> {
          int position = scanColumns.indexOf(column);
          column
              .getUsage()
              .sampleScan(
                  position >= 0,
                  position >= 0 && isDecoded.test(position) ? scannedRowCount : 0,
                  Math.max(scannedRowCount, estimatedRowCount));
        });
  }

  /** Records that a scan reads {@code bucket}, so that its new rows are loaded when they arrive. */
  public void recordBucketUse(int bucket, boolean listsTenant, long nanos) {
    if (listsTenant) {
      tenantBuckets.recordUse(bucket, nanos);
    }
    usedBuckets.recordUse(bucket, nanos);
  }

  /** Returns a view of {@code manifest}, or null if {@link #openManifestView} would block. */
  public @Nullable ManifestView findManifestView(Manifest manifest) {
    ManifestView known = findKnownManifestView(manifest);
    if (known != null) {
      return known;
    }
    Map<Long, DeletedRows> deletes = new HashMap<>();
    return partDeletes.collectKnown(manifest.parts(), deletes).isEmpty()
            && listTransferableGroups(manifest.parts()).isEmpty()
        ? createManifestView(manifest, deletes, Map.of())
        : null;
  }

  /** Returns a view of {@code manifest}. Blocks while it reads delete files or copies groups. */
  public ManifestView openManifestView(Manifest manifest) {
    ManifestView known = findManifestView(manifest);
    return known != null
        ? known
        : openManifestViews(List.of(manifest), this::readDeletes).getFirst();
  }

  /**
   * Like {@link #openManifestView}, but does not wait for another thread's read of delete files. In
   * that case it passes the end of the read to {@code deferralListener}, and returns null.
   */
  public @Nullable ManifestView tryOpenManifestView(
      Manifest manifest, Consumer<CompletableFuture<Void>> deferralListener) {
    if (findManifestView(manifest) instanceof ManifestView known) {
      return known;
    }
    List<ManifestView> opened =
        tryOpenManifestViews(List.of(manifest), this::readDeletes, deferralListener);
    return opened == null ? null : opened.getFirst();
  }

  /**
   * Returns a view of each of one snapshot's {@code manifests}. Blocks while {@code reader} runs.
   */
  public List<ManifestView> openManifestViews(List<Manifest> manifests, PartDeletes.Reader reader) {
    List<ManifestView> opened = null;
    while (opened == null) {
      opened = tryOpenManifestViews(manifests, reader, CompletableFuture::join);
    }
    return opened;
  }

  private List<RoaringBitmap> readDeletes(TableDefinition table, List<FilePart> parts) {
    return table.findDeletedRows(parts, resources.footers());
  }

  private @Nullable List<ManifestView> tryOpenManifestViews(
      List<Manifest> manifests,
      PartDeletes.Reader reader,
      Consumer<CompletableFuture<Void>> deferralListener) {
    List<FilePart> parts =
        manifests.stream().flatMap(manifest -> manifest.parts().stream()).toList();
    listTransferableGroups(parts).forEach(group -> getMaintenance().transferGroup(group, this));
    Map<Long, DeletedRows> deletes = new HashMap<>();
    List<PartDeletes.PendingRead> reads = partDeletes.planReads(parts, deletes);
    if (reads.stream().noneMatch(pending -> pending.unread().hasDeletes())) {
      return createManifestViews(manifests, deletes, partDeletes.readDeletes(reads, reader));
    }
    DeleteRead read = new DeleteRead(new CompletableFuture<>(), new ReadProgress());
    DeleteRead otherRead = runningDeleteRead.compareAndExchange(null, read);
    Objects.requireNonNullElse(otherRead, read).progress().addCurrentWaiter();
    if (otherRead != null) {
      deferralListener.accept(otherRead.end());
      return null;
    }
    try {
      // Another read may have ended since the first plan.
      return createManifestViews(
          manifests,
          deletes,
          read.progress()
              .runReads(
                  () -> partDeletes.readDeletes(partDeletes.planReads(parts, deletes), reader)));
    } finally {
      runningDeleteRead.set(null);
      read.end().complete(null);
    }
  }

  private List<ManifestView> createManifestViews(
      List<Manifest> manifests,
      Map<Long, DeletedRows> deletes,
      List<PartDeletes.CompletedRead> reads) {
    reads.forEach(read -> deletes.put(read.result().part().id(), read.result()));
    Map<Long, ErasedRows> storedErasedRows =
        resources
            .storedGroups()
            .readErasedRows(
                manifests.stream()
                    .flatMap(manifest -> manifest.parts().stream())
                    .filter(part -> !groupsByPart.containsKey(part.id()))
                    .toList());
    List<ManifestView> opened =
        manifests.stream()
            .map(manifest ->
                Objects.requireNonNullElseGet(
                    findKnownManifestView(manifest),
                    () -> createManifestView(manifest, deletes, storedErasedRows)))
            .toList();
    for (PartDeletes.CompletedRead read : reads) {
      FileGroup group = groupsByPart.get(read.result().part().id());
      if (group != null) {
        partDeletes.retainDeletes(read, group);
      }
    }
    return opened;
  }

  /** Returns the current view of {@code manifest}, if a scan or a load has needed one. */
  public @Nullable ManifestView findKnownManifestView(Manifest manifest) {
    for (ManifestView manifestView : manifestViews.getOrDefault(manifest.key(), List.of())) {
      if (manifestView.manifest().id() == manifest.id() && manifestView.isCurrent()) {
        return manifestView;
      }
    }
    return null;
  }

  public boolean hasManifestView(long manifestKey) {
    return manifestViews.containsKey(manifestKey);
  }

  /** Returns the current manifest views that scans and loads have needed. */
  public Stream<ManifestView> streamManifestViews() {
    return manifestViews.values().stream().map(List::getFirst).filter(ManifestView::isCurrent);
  }

  /** Returns the tenant column and then the time column, as far as the layout has them. */
  public List<CachedColumn> listOrderColumns() {
    TableLayout layout = definition.getLayout();
    return IntStream.of(layout.tenantColumnIndex(), layout.timeColumnIndex())
        .filter(index -> index >= 0)
        .mapToObj(columns::get)
        .toList();
  }

  public CachedColumn getColumn(int index) {
    TableLayout layout = definition.getLayout();
    return index < columns.size()
        ? columns.get(index)
        : derivedColumns.computeIfAbsent(
            index,
            _ ->
                new CachedColumn(
                    definition,
                    index,
                    dictionarySets.apply(
                        new Column(layout.getColumn(index).name(), layout.getType(index)))));
  }

  /** Returns the column with the values of {@code other}, which belongs to another schema. */
  public Optional<CachedColumn> findEqualColumn(CachedColumn other) {
    TableLayout layout = definition.getLayout();
    return Optional.of(other.getColumn())
        .filter(column -> layout.columns().contains(column.findBaseColumn()))
        .map(column -> getColumn(layout.getColumnIndex(column)))
        .filter(column -> column.getId() == other.getId());
  }

  Set<String> getColumnNames() {
    return columnNames;
  }

  public TableDefinition getDefinition() {
    return definition;
  }

  GroupMaintenance getMaintenance() {
    return tables.getMaintenance();
  }

  public CacheResources getResources() {
    return resources;
  }

  public List<CachedColumn> listColumns(BitSet columnIndexes) {
    return columnIndexes.stream().mapToObj(this::getColumn).toList();
  }

  MissHistory getSmallGroupMisses() {
    return smallGroupMisses;
  }

  BitSet listUsedBuckets(boolean includesWideScans) {
    return (includesWideScans ? usedBuckets : tenantBuckets).listIndexes();
  }

  public BitSet listUsedColumns() {
    return usedColumns.listIndexes();
  }

  public Set<FileGroup> listGroups() {
    return new LinkedHashSet<>(groupsByPart.values());
  }

  SourceData openParts(List<FilePart> parts) {
    SourceData data = definition.openParts(parts, resources.footers());
    // In few rows, page headers would dominate the sizes.
    if (data.getIndex().getRowCount() >= Batch.MAX_ROW_COUNT) {
      columns.forEach(column -> column.measureBytesPerRow(data.getIndex()));
    }
    return data;
  }

  /** Records that {@code partIds} have left the table, and returns their groups. */
  public Set<FileGroup> markObsolete(LongPredicate partIds) {
    Set<FileGroup> groups = new LinkedHashSet<>();
    groupsByPart.forEach((partId, group) -> {
      if (partIds.test(partId)) {
        obsoletePartIds.add(partId);
        groups.add(group);
      }
    });
    groups.forEach(this::recordLoss);
    return groups;
  }

  private void recordLoss(FileGroup group) {
    group.hasLostParts = true;
    if (group.hasLargeParts()) {
      churnEndNanos = resources.clock().getNanos() + CHURN_NANOS;
    }
  }

  /**
   * Returns whether a large file has recently left the table. Large files then stay in groups of
   * their own, because each further one that leaves would force a rewrite of all others in its
   * group.
   */
  public boolean isLosingLargeFiles() {
    return resources.clock().getNanos() - churnEndNanos < 0;
  }

  /** Returns whether the table has had a group that is not small. */
  boolean hasLargeGroups() {
    return hasLargeGroups;
  }

  void recordLargeGroup() {
    hasLargeGroups = true;
  }

  public boolean hasObsoleteParts() {
    return !obsoletePartIds.isEmpty();
  }

  public boolean isObsolete(FilePart part) {
    return obsoletePartIds.contains(part.id());
  }

  /** Returns the current groups of those {@code parts} that are obsolete. */
  public List<FileGroup> findGroupsToRewrite(List<FilePart> parts) {
    return findGroups(parts.stream().filter(this::isObsolete).toList());
  }

  /**
   * Returns whether a part has a group, but the deletes of its version {@code versionId} are not
   * known.
   */
  public boolean lacksDeletes(long partId, long versionId) {
    return groupsByPart.containsKey(partId) && !partDeletes.hasVersion(partId, versionId);
  }

  public @Nullable FileGroup findGroup(long partId) {
    return groupsByPart.get(partId);
  }

  public List<FileGroup> findGroups(List<FilePart> parts) {
    return parts.stream()
        .flatMap(part -> Stream.ofNullable(groupsByPart.get(part.id())))
        .distinct()
        .toList();
  }

  /**
   * Assigns the parts of the pinned {@code merged} group to it, and retires and returns their
   * groups.
   */
  public synchronized List<FileGroup> replaceGroups(FileGroup merged) {
    Set<FileGroup> replaced = new LinkedHashSet<>();
    for (FilePart part : merged.getParts()) {
      FileGroup previous = groupsByPart.put(part.id(), merged);
      if (previous != null) {
        replaced.add(previous);
      }
    }
    partDeletes.moveDeletes(merged);
    replaced.forEach(FileGroup::markRetired);
    return List.copyOf(replaced);
  }

  /** Replaces {@code group} by up to {@code count} empty ones with its parts, and returns those. */
  public synchronized List<FileGroup> divideGroup(FileGroup group, int count) {
    List<FilePart> parts =
        group.getParts().stream()
            .filter(part -> groupsByPart.get(part.id()) == group && !isObsolete(part))
            .toList();
    Map<Long, RoaringBitmap> erasedRows = new HashMap<>();
    for (int index = 0; index < group.getParts().size(); index++) {
      erasedRows.put(group.getParts().get(index).id(), group.listErasedRows(index));
    }
    recordLoss(group);
    group.markRetired();
    removeOutdatedManifestViews();
    return parts.stream()
        .gather(Gatherers.windowFixed(Math.ceilDiv(group.getParts().size(), count)))
        .map(window ->
            createGroup(
                window, ErasedRows.uniteParts(window, erasedRows), group.getManifestKey(), true))
        .toList();
  }

  void removeGroup(FileGroup group) {
    for (FilePart part : group.getParts()) {
      if (groupsByPart.remove(part.id(), group)) {
        partDeletes.removeDeletes(part);
        obsoletePartIds.remove(part.id());
      }
    }
    removeOutdatedManifestViews(group.getManifestKey());
  }

  /** Also finds those of other coordinators' manifests, whose keys the groups do not know. */
  public void removeOutdatedManifestViews() {
    manifestViews.keySet().forEach(this::removeOutdatedManifestViews);
  }

  private void removeOutdatedManifestViews(long manifestKey) {
    manifestViews.computeIfPresent(
        manifestKey,
        (_, known) -> {
          List<ManifestView> current = known.stream().filter(ManifestView::isCurrent).toList();
          return current.isEmpty() ? null : current;
        });
  }

  /** Returns the groups that other schemas of the table have for {@code parts} without a group. */
  private List<FileGroup> listTransferableGroups(List<FilePart> parts) {
    return tables
        .streamTables()
        .filter(other ->
            other != this && other.definition.getRowOrderId() == definition.getRowOrderId())
        .flatMap(other ->
            other
                .findGroups(
                    parts.stream().filter(part -> !groupsByPart.containsKey(part.id())).toList())
                .stream())
        .toList();
  }

  private ManifestView createManifestView(
      Manifest manifest, Map<Long, DeletedRows> deletes, Map<Long, ErasedRows> storedErasedRows) {
    List<GroupView> views = new ArrayList<>();
    for (var entry : assignParts(manifest, deletes, storedErasedRows).entrySet()) {
      FileGroup group = entry.getKey();
      List<FilePart> parts = entry.getValue();
      LongPredicate partIds =
          parts.size() == group.getParts().size()
              ? _ -> true
              : parts.stream().map(FilePart::id).collect(Collectors.toSet())::contains;
      GroupView view = new GroupView(group, manifest, partIds, deletes);
      if (!group.getErasedRows().isSubsetOf(view.getExcludedRows())) {
        if (group.recordConflict()) {
          // This manifest forms the new group, since that of a newer one would conflict again.
          group.markRetired();
          getMaintenance().discardGroup(group);
          return createManifestView(manifest, deletes, Map.of());
        }
        view = new GroupView(bypassGroup(group, parts), manifest, _ -> true, deletes);
      }
      // A group that this manifest bypasses may have rows that it deletes, too.
      if (!deletes.isEmpty()) {
        getMaintenance().recordDeletes(group, deletes);
      }
      views.add(view);
    }
    ManifestView manifestView = new ManifestView(manifest, views);
    if (manifestView.isCurrent()) {
      manifestViews.merge(
          manifest.key(),
          List.of(manifestView),
          (known, added) ->
              Stream.concat(
                      added.stream(),
                      known.stream().filter(each -> each.manifest().id() != manifest.id()))
                  .limit(VIEWS_PER_MANIFEST)
                  .toList());
      getMaintenance().scheduleMerge(manifest);
    }
    return manifestView;
  }

  /**
   * Returns an evicted group, which scans stream, for those {@code parts} of {@code group} that a
   * manifest needs with erased rows.
   */
  private FileGroup bypassGroup(FileGroup group, List<FilePart> parts) {
    FileGroup streamed = new FileGroup(this, parts, group.getManifestKey());
    streamed.releasePin();
    resources.queue().evictItem(streamed);
    return streamed;
  }

  private synchronized Map<FileGroup, List<FilePart>> assignParts(
      Manifest manifest, Map<Long, DeletedRows> deletes, Map<Long, ErasedRows> storedErasedRows) {
    Map<FileGroup, List<FilePart>> partsByGroup = new LinkedHashMap<>();
    List<FilePart> newParts = new ArrayList<>();
    for (FilePart part : manifest.parts()) {
      FileGroup group = groupsByPart.get(part.id());
      (group == null ? newParts : partsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()))
          .add(part);
    }
    List<StoredGroups.Content> contents =
        resources.storedGroups().extractGroups(newParts, storedErasedRows);
    Map<Long, RoaringBitmap> deletedRows =
        newParts.stream()
            .flatMap(part -> Stream.ofNullable(deletes.get(part.id())))
            .collect(Collectors.toMap(each -> each.part().id(), DeletedRows::rows));
    for (List<FilePart> parts :
        CachePolicy.divideNewParts(
            newParts, manifest, !isLosingLargeFiles(), resources.queue().getCapacityBytes())) {
      contents.add(new StoredGroups.Content(parts, ErasedRows.uniteParts(parts, deletedRows)));
    }
    for (StoredGroups.Content content : contents) {
      partsByGroup.put(
          createGroup(content.parts(), content.erasedRows(), manifest.key(), contents.size() > 1),
          content.parts());
    }
    return partsByGroup;
  }

  private FileGroup createGroup(
      List<FilePart> parts, ErasedRows erasedRows, long manifestKey, boolean isDivided) {
    FileGroup group = new FileGroup(this, parts, erasedRows, manifestKey);
    group.isDivided = isDivided;
    if (group.tryAdmit()) {
      parts.forEach(part -> groupsByPart.put(part.id(), group));
      group.releasePin();
    }
    return group;
  }
}
