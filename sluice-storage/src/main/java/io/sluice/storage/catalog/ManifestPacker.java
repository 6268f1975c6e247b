package io.sluice.storage.catalog;

import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a table's files in manifests of about a target weight, which is a row count unless values
 * are long. Not thread-safe.
 *
 * <p>A large file is divided into manifests of its own. Any other file is appended to the open
 * manifest of its size class, and stays there until it leaves the table. Footers are read only for
 * new files, and for the rest of a manifest that has lost one.
 */
final class ManifestPacker {
  /** A file of this fraction of the target weight is large. */
  private static final int LARGE_FILE_DIVISOR = 4;

  private static final int PARTS_PER_UNSORTED_MANIFEST = 16;

  /** Files below this fraction are kept apart from the others: compaction will replace them. */
  private static final int SMALL_FILE_DIVISOR = 64;

  /** A manifest that has shrunk to this share of the limits hands its files to the open one. */
  private static final double MIN_FILL = 0.125;

  private static final class FileEntry {
    CatalogFile file;
    int listingNumber;

    FileEntry(CatalogFile file) {
      this.file = file;
    }
  }

  /** Row groups of the {@code file} that {@code entry} had when {@code part} was described. */
  private record Member(
      FileEntry entry, CatalogFile file, int firstRowGroup, int endRowGroup, FilePart part) {}

  private static final class OpenManifest {
    final long key;
    final long ordinal;
    final List<Member> members = new ArrayList<>();
    long weight;
    long openBytes;

    /** Covers the first {@link #indexedCount} members. */
    @Nullable RowGroupIndex index;

    int indexedCount;

    /** Null if the members have changed. */
    @Nullable ManifestSummary summary;

    /** The version that the tree has. */
    @Nullable ManifestSummary published;

    OpenManifest(long key, long ordinal) {
      this.ordinal = ordinal;
      this.key = key;
    }
  }

  private TableDefinition table;
  private final BiFunction<TableDefinition, List<FilePart>, RowGroupIndex> indexReader;
  private final int concurrentReadCount;
  private final CatalogLimits limits;
  private final long targetWeight;
  private final Map<StoredObject, FileEntry> entries = new HashMap<>();
  private final Map<Long, OpenManifest> openManifests = new LinkedHashMap<>();

  /** By whether their files are small. */
  private final Map<Boolean, OpenManifest> openOpenManifests = new HashMap<>();

  /** The manifests whose published versions are outdated, including those that are gone. */
  private Set<OpenManifest> changedManifests = new LinkedHashSet<>();

  private ManifestTree tree;
  private int listingNumber;
  private long createdManifestCount;

  ManifestPacker(
      TableDefinition table,
      BiFunction<TableDefinition, List<FilePart>, RowGroupIndex> indexReader,
      int concurrentReadCount,
      CatalogLimits limits) {
    this.limits = limits;
    this.tree = new ManifestTree(table.getLayout(), limits);
    this.concurrentReadCount = concurrentReadCount;
    this.table = table;
    this.indexReader = indexReader;
    this.targetWeight =
        table.getLayout().tenantColumnIndex() >= 0
            ? limits.clusteredTargetWeight()
            : limits.unclusteredTargetWeight();
  }

  /**
   * Keeps the manifests and their statistics under the definition {@code next}, so that a new
   * column needs no footer. Returns false if they do not suit it; the packer is then of no further
   * use.
   */
  boolean tryChangeTable(TableDefinition next) {
    if (next.getId() == table.getId()) {
      return true;
    } else if (next.getRowOrderId() != table.getRowOrderId()) {
      return false;
    }
    TableDefinition previous = table;
    table = next;
    tree = new ManifestTree(next.getLayout(), limits);
    changedManifests.clear();
    for (OpenManifest openManifest : openManifests.values()) {
      openManifest.members.replaceAll(
          member -> createMember(member.entry(), member.firstRowGroup(), member.endRowGroup()));
      if (openManifest.openBytes > 0) {
        openManifest.openBytes =
            openManifest.members.stream().mapToLong(this::estimateOpenBytes).sum();
      }
      if (openManifest.members.size() > 1 && openManifest.openBytes > 2L * limits.maxOpenBytes()) {
        return false;
      }
      openManifest.published = null;
      markChanged(openManifest);
      openManifest.index =
          openManifest.index == null ? null : openManifest.index.translateIndex(previous, next);
    }
    return true;
  }

  /**
   * Returns the manifests of {@code files}. If this throws, the next call repeats the work.
   *
   * @param manifestCountListener is called before the manifests are summarized, and may throw
   */
  ManifestTree packFiles(List<CatalogFile> files, IntConsumer manifestCountListener) {
    listingNumber++;
    List<FileEntry> unpacked = new ArrayList<>();
    for (CatalogFile file : files) {
      FileEntry entry = entries.get(file.object());
      if (entry == null || entry.file.footerHash() != file.footerHash()) {
        entry = new FileEntry(file);
        entries.put(file.object(), entry);
        unpacked.add(entry);
      }
      entry.file = file;
      entry.listingNumber = listingNumber;
    }
    if (entries.size() > files.size()) {
      entries.values().removeIf(entry -> entry.listingNumber != listingNumber);
    }
    for (OpenManifest openManifest : List.copyOf(openManifests.values())) {
      updateOpenManifest(openManifest, unpacked);
    }
    unpacked.forEach(this::addFile);
    return publishChanges(manifestCountListener);
  }

  /**
   * Like {@link #packFiles} for the previous files and {@code newFiles}, but visits only the
   * latter. If this throws, the next call must be that one.
   */
  ManifestTree appendFiles(List<CatalogFile> newFiles, IntConsumer manifestCountListener) {
    for (CatalogFile file : newFiles) {
      FileEntry entry = new FileEntry(file);
      entry.listingNumber = listingNumber;
      if (entries.putIfAbsent(file.object(), entry) == null) {
        addFile(entry);
      }
    }
    return publishChanges(manifestCountListener);
  }

  private ManifestTree publishChanges(IntConsumer manifestCountListener) {
    manifestCountListener.accept(openManifests.size());
    List<OpenManifest> remaining =
        changedManifests.stream().filter(each -> openManifests.get(each.key) == each).toList();
    remaining.stream()
        .filter(openManifest -> openManifest.index == null)
        .gather(CatalogReads.mapUnorderedReads(concurrentReadCount, this::summarizeOpenManifest))
        .forEach(_ -> {});
    tree =
        tree.replaceManifests(
            changedManifests.stream().flatMap(each -> Stream.ofNullable(each.published)).toList(),
            remaining.stream().map(this::summarizeOpenManifest).toList());
    remaining.forEach(openManifest -> openManifest.published = openManifest.summary);
    changedManifests = new LinkedHashSet<>();
    return tree;
  }

  private void markChanged(OpenManifest openManifest) {
    openManifest.summary = null;
    changedManifests.add(openManifest);
  }

  private void updateOpenManifest(OpenManifest openManifest, List<FileEntry> unpacked) {
    if (openManifest.members.removeIf(member -> member.entry().listingNumber != listingNumber)) {
      openManifest.weight =
          openManifest.members.stream().mapToLong(member -> member.file().getWeight()).sum();
      openManifest.openBytes =
          openManifest.members.stream().mapToLong(this::estimateOpenBytes).sum();
      openManifest.index = null;
      markChanged(openManifest);
      if (getFill(openManifest.weight, openManifest.members.size(), openManifest.openBytes)
              < MIN_FILL
          && (openManifest.members.isEmpty() || !openOpenManifests.containsValue(openManifest))) {
        openManifest.members.forEach(member -> unpacked.add(member.entry()));
        openManifests.remove(openManifest.key);
        openOpenManifests.values().remove(openManifest);
        return;
      }
    }
    openManifest.members.replaceAll(member -> {
      CatalogFile file = member.entry().file;
      if (file.overlay().equals(member.file().overlay())
          && file.ranges().equals(member.file().ranges())) {
        return member;
      }
      Member changed = createMember(member.entry(), member.firstRowGroup(), member.endRowGroup());
      openManifest.index = changed.part().id() == member.part().id() ? openManifest.index : null;
      markChanged(openManifest);
      return changed;
    });
  }

  private void addFile(FileEntry entry) {
    long weight = entry.file.getWeight();
    if (weight >= targetWeight / LARGE_FILE_DIVISOR) {
      for (Member member :
          divideRowGroups(entry, 0, entry.file.rowGroupWeights().length, targetWeight)) {
        createOpenManifest(member).members.add(member);
      }
    } else if (entry.file.rowCount() > 0) {
      Member member = createMember(entry, 0, entry.file.rowGroupWeights().length);
      OpenManifest openManifest =
          openOpenManifests.compute(
              weight < targetWeight / SMALL_FILE_DIVISOR,
              (_, open) ->
                  open != null
                          && getFill(
                                  open.weight + weight,
                                  open.members.size() + 1,
                                  open.openBytes + estimateOpenBytes(member))
                              <= 1
                      ? open
                      : createOpenManifest(member));
      openManifest.members.add(member);
      openManifest.weight += weight;
      openManifest.openBytes += estimateOpenBytes(member);
      markChanged(openManifest);
    }
  }

  /** Divides some row groups of a file into members of about {@code memberWeight}. */
  private List<Member> divideRowGroups(
      FileEntry entry, int firstRowGroup, int endRowGroup, long memberWeight) {
    int[] weights = entry.file.rowGroupWeights();
    long totalWeight = Arrays.stream(weights, firstRowGroup, endRowGroup).asLongStream().sum();
    long partWeight = totalWeight / Math.max(1, Math.round((double) totalWeight / memberWeight));
    List<Member> members = new ArrayList<>();
    int start = firstRowGroup;
    long weight = 0;
    for (int end = start + 1; end <= endRowGroup; end++) {
      weight += weights[end - 1];
      if ((weight >= partWeight || end == endRowGroup) && entry.file.countRows(start, end) > 0) {
        members.add(createMember(entry, start, end));
        start = end;
        weight = 0;
      }
    }
    return members;
  }

  /** Gives workers several parts of a large file in arrival order, to load them in parallel. */
  private void divideLargeMember(OpenManifest openManifest) {
    Member member = openManifest.members.getFirst();
    if (openManifest.members.size() == 1
        && member.file().getWeight() >= targetWeight / LARGE_FILE_DIVISOR) {
      openManifest.members.clear();
      openManifest.members.addAll(
          divideRowGroups(
              member.entry(),
              member.firstRowGroup(),
              member.endRowGroup(),
              targetWeight / PARTS_PER_UNSORTED_MANIFEST));
    }
  }

  private long estimateOpenBytes(Member member) {
    return member.file().schemaBytes()
        + member
            .file()
            .selectRowGroups(member.firstRowGroup(), member.endRowGroup())
            .estimateOpenBytes(table.getLayout().columns().size());
  }

  private double getFill(long weight, int partCount, long openBytes) {
    return Math.max(
        Math.max((double) weight / targetWeight, (double) partCount / limits.maxPartCount()),
        (double) openBytes / limits.maxOpenBytes());
  }

  /** Coordinators that begin a manifest with the same part give it the same key. */
  private OpenManifest createOpenManifest(Member first) {
    long key = first.part().id();
    while (openManifests.containsKey(key)) {
      key++;
    }
    OpenManifest openManifest = new OpenManifest(key, createdManifestCount++);
    markChanged(openManifest);
    openManifests.put(key, openManifest);
    return openManifest;
  }

  private Member createMember(FileEntry entry, int firstRowGroup, int endRowGroup) {
    CatalogFile file = entry.file;
    FilePart part =
        table.describeRange(
            file.selectRowGroups(firstRowGroup, endRowGroup),
            file.countRows(firstRowGroup, endRowGroup));
    return new Member(
        entry,
        file,
        firstRowGroup,
        endRowGroup,
        table.appendBounds(part, file.ranges(), file.overriddenKeys()));
  }

  private ManifestSummary summarizeOpenManifest(OpenManifest openManifest) {
    if (openManifest.summary == null) {
      List<FilePart> parts = openManifest.members.stream().map(Member::part).toList();
      RowGroupIndex index = openManifest.index;
      if (index == null) {
        index = indexReader.apply(table, parts);
      } else if (openManifest.indexedCount < parts.size()) {
        index =
            index.appendIndex(
                indexReader.apply(table, parts.subList(openManifest.indexedCount, parts.size())));
      }
      if (!index.isClustered()) {
        divideLargeMember(openManifest);
        parts = openManifest.members.stream().map(Member::part).toList();
      }
      openManifest.summary =
          new ManifestSummary(
              Manifest.createManifest(
                  openManifest.key,
                  table,
                  parts,
                  index.isClustered(),
                  index.estimateLargestTenantRows()),
              index,
              openManifest.ordinal);
      openManifest.index = openManifest.summary.getIndex();
      openManifest.indexedCount = parts.size();
    }
    return openManifest.summary;
  }
}
