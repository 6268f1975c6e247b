package io.sluice.storage.segmentstore.read;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.Segment;
import io.sluice.storage.segmentstore.manifest.StoredDictionary;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.segmentstore.manifest.TableSegments;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The sections that hold one partition's rows of one table, each row once: its segments, and the
 * level-0 sections that those lack. Immutable.
 */
final class PartitionView {
  /** A section, and what scans remember of it. */
  static final class Entry {
    final Section section;
    final boolean isCompacted;
    final PageSlot<SectionPages> directory;

    /** The last result of {@link SnapshotMask#selectRange}. */
    volatile SnapshotMask.@Nullable Selection maskSelection;

    private Entry(Section section, boolean isCompacted) {
      this.section = section;
      this.isCompacted = isCompacted;
      this.directory = SectionPages.createSlot(section);
    }
  }

  private record DictionaryName(Value tenant, String columnName, DataType type) {}

  private final long tableVersion;
  private final long manifestVersion;
  private final TableSegments segments;
  private final List<Section> level0;
  private final boolean isOutdated;

  /** Each list ascends by time. */
  private final Map<Value, List<Entry>> entriesByTenant = new LinkedHashMap<>();

  /** The sections without a single tenant. */
  private final List<Entry> mixedEntries = new ArrayList<>();

  private final Map<Long, SharedDictionary.Version> dictionariesById = new HashMap<>();
  private final Map<DictionaryName, SharedDictionary.Version> dictionariesByName = new HashMap<>();

  PartitionView(
      PartitionId partition,
      long tableId,
      TableManifest table,
      PartitionManifest manifest,
      Function<StoredDictionary, SharedDictionary.Version> dictionaryFinder) {

    this.tableVersion = table.version();
    this.manifestVersion = manifest.version();
    this.segments = manifest.getTable(tableId);

    for (Segment segment : segments.segments()) {
      segment.sections().stream()
          .filter(section -> section.overlapsPartition(partition))
          .forEach(section -> addEntry(new Entry(section, true)));
    }
    this.level0 =
        table.level0().stream()
            .filter(batch -> batch.firstRowId() >= segments.consumedRowId())
            .flatMap(batch -> batch.listSections(partition).stream())
            .toList();
    level0.forEach(section -> addEntry(new Entry(section, false)));
    this.isOutdated = segments.consumedRowId() < table.getRequiredRowId(partition);

    Comparator<Entry> order = Comparator.comparingLong(entry -> entry.section.times().high());
    entriesByTenant.values().forEach(entries -> entries.sort(order));
    mixedEntries.sort(order);

    for (StoredDictionary stored : manifest.dictionaries().values()) {
      SharedDictionary.Version version = dictionaryFinder.apply(stored);
      dictionariesById.put(stored.id(), version);
      dictionariesByName.put(
          new DictionaryName(stored.tenant(), stored.columnName(), stored.type()), version);
    }
  }

  boolean isBuiltFrom(TableManifest table, PartitionManifest manifest) {
    return tableVersion == table.version() && manifestVersion == manifest.version();
  }

  long getPurgedVersion() {
    return segments.purgedVersion();
  }

  List<Section> getLevel0() {
    return level0;
  }

  /** Returns whether the table's log has retired sections that the segments lack. */
  boolean isOutdated() {
    return isOutdated;
  }

  Set<Value> getTenants() {
    return entriesByTenant.keySet();
  }

  List<Entry> getTenantEntries(Value tenant) {
    return entriesByTenant.getOrDefault(tenant, List.of());
  }

  List<Entry> getMixedEntries() {
    return mixedEntries;
  }

  SharedDictionary.Version getDictionary(long dictionaryId) {
    return requireNonNull(dictionariesById.get(dictionaryId), "dictionary of a section");
  }

  /** Returns the newest dictionary of {@code tenant} for columns like {@code column}, if any. */
  SharedDictionary.@Nullable Version findDictionary(Value tenant, Column column) {
    return dictionariesByName.get(new DictionaryName(tenant, column.name(), column.type()));
  }

  private void addEntry(Entry entry) {
    (entry.section.tenant() instanceof Value tenant
            ? entriesByTenant.computeIfAbsent(tenant, _ -> new ArrayList<>())
            : mixedEntries)
        .add(entry);
  }
}
