package io.sluice.storage.segmentstore.format;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.DataType;
import io.sluice.storage.segment.ColumnHead;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segmentstore.format.SectionDirectory.ColumnEntry;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.store.MemoryBudget;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A section whose bytes are all in memory, as a compaction needs them. */
public final class LoadedSection {
  private static final int MAX_REQUEST_BYTES = 8 << 20;
  private static final int MAX_CONCURRENT_REQUESTS = 32;

  private final Section section;
  private final byte[] bytes;

  /** The offset in the object of {@code bytes[0]}. */
  private final long origin;

  private final SectionDirectory directory;

  private LoadedSection(Section section, byte[] bytes, long origin) {
    this.section = section;
    this.bytes = bytes;
    this.origin = origin;
    this.directory = SectionDirectory.decode(section.directory(), wrapExtent(section.directory()));
  }

  /**
   * Reads {@code sections}, adjacent ones in one request, and returns them in the same order.
   * Blocks.
   *
   * @param budget thread-safe
   */
  public static List<LoadedSection> readSections(
      SegmentStore store, List<Section> sections, MemoryBudget budget) {
    Stream<List<Section>> requests = joinAdjacentSections(sections).stream();
    Stream<List<LoadedSection>> replies =
        store.isRemote()
            ? requests.gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_REQUESTS, request -> readAdjacent(store, request, budget)))
            : requests.map(request -> readAdjacent(store, request, budget));
    IdentityHashMap<Section, LoadedSection> loadedSections = new IdentityHashMap<>();
    replies.flatMap(List::stream).forEach(loaded -> loadedSections.put(loaded.section, loaded));
    return sections.stream().map(section -> requireNonNull(loadedSections.get(section))).toList();
  }

  public Section getSection() {
    return section;
  }

  public SectionDirectory getDirectory() {
    return directory;
  }

  /** Verifies a column and returns it without a copy, or returns null if the section lacks it. */
  public @Nullable EncodedColumn findColumn(
      long columnId, DataType type, LongFunction<DictionaryDomain> domainsById) {
    ColumnEntry entry = directory.findColumn(columnId);
    if (entry == null) {
      return null;
    }
    entry.head().verifyBytes(wrapExtent(entry.head()));
    entry.pages().forEach(page -> page.verifyBytes(wrapExtent(page)));
    DictionaryDomain domain =
        entry.dictionaryId() == SectionDirectory.NO_DICTIONARY
            ? null
            : domainsById.apply(entry.dictionaryId());
    ByteBuffer head = wrapExtent(entry.head()).slice().order(ByteOrder.LITTLE_ENDIAN);
    return SegmentCodec.decodeHead(head, type, section.rowCount(), domain)
        .wrapBody(
            bytes,
            (int) (entry.pages().getFirst().offset() - origin),
            new Interval(0, section.rowCount()));
  }

  private ByteBuffer wrapExtent(Extent extent) {
    return ByteBuffer.wrap(bytes, (int) (extent.offset() - origin), extent.length());
  }

  private static List<List<Section>> joinAdjacentSections(List<Section> sections) {
    List<Section> sorted = new ArrayList<>(sections);
    sorted.sort(
        Comparator.comparing(
            Section::directory,
            Comparator.comparingLong(Extent::objectId).thenComparingLong(Extent::offset)));
    List<List<Section>> requests = new ArrayList<>();
    for (Section section : sorted) {
      if (requests.isEmpty() || !continuesRequest(requests.getLast(), section)) {
        requests.add(new ArrayList<>());
      }
      requests.getLast().add(section);
    }
    return requests;
  }

  private static boolean continuesRequest(List<Section> request, Section next) {
    Extent first = request.getFirst().directory();
    return first.objectId() == next.directory().objectId()
        && getEndOffset(request.getLast()) == next.directory().offset()
        && getEndOffset(next) - first.offset() <= MAX_REQUEST_BYTES;
  }

  private static List<LoadedSection> readAdjacent(
      SegmentStore store, List<Section> sections, MemoryBudget budget) {
    Extent first = sections.getFirst().directory();
    int length = (int) (getEndOffset(sections.getLast()) - first.offset());
    byte[] bytes = budget.allocateBytes(length + ColumnHead.PADDING_BYTES);
    store.readRange(
        first.createObjectKey(), first.offset(), List.of(ByteBuffer.wrap(bytes, 0, length)));
    return sections.stream()
        .map(section -> new LoadedSection(section, bytes, first.offset()))
        .toList();
  }

  private static long getEndOffset(Section section) {
    return section.directory().offset() + section.byteCount();
  }
}
