package io.sluice.storage.iceberg;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.TransientMemory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Finds the current metadata of an Iceberg table that has no catalog. Not thread-safe.
 *
 * <p>A file {@code vN.metadata.json} is committed by its creation, so {@code version-hint.text} is
 * only a lower bound. A file {@code NNNNN-UUID.metadata.json} is written before its commit, so it
 * is current only if the hint names it. A table that was dropped and created again leaves the files
 * of several table UUIDs; the one that was updated last is current.
 */
public final class MetadataDirectory {
  public static final String NAME = "metadata";

  private static final Pattern METADATA_FILE =
      Pattern.compile("v?([0-9]{1,18})(-[^/]*)?(\\.gz)?\\.metadata\\.json(\\.gz)?");

  /** The Hadoop catalog commits by renaming such a file. Its first digits are no version. */
  private static final Pattern STAGED_FILE =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}\\..*");

  private static final String HINT_FILE = "version-hint.text";
  private static final int CONCURRENT_READS = 8;

  /** A metadata file's entries in a listing and in {@link #headers}, without its location. */
  private static final int BYTES_PER_FILE = 512;

  /** The listing and {@link #headers} each have a copy of a location. */
  private static final int BYTES_PER_LOCATION_CHARACTER = 2;

  private final ObjectStore store;
  private final StoreFileIo io;
  private final MetadataReader reader;
  private final LongConsumer retainedBytesListener;
  private final String location;
  private final boolean guessesVersion;
  private final Map<StoredObject, Header> headers = new ConcurrentHashMap<>();
  private volatile Map.@Nullable Entry<StoredObject, TableMetadata> lastParsed;
  private volatile long parsedBytes;
  private volatile long listingBytes;

  /** The current metadata, and the number of later versions that the hint leaves out. */
  public record Selection(TableMetadata metadata, int laterFileCount) {}

  private record MetadataFile(
      StoredObject object, String name, long version, boolean isCommitted) {}

  private record Header(String tableUuid, long updateMillis) {}

  /** The metadata files and the hint of one listing. Manifests are not kept. */
  private final class Listing {
    private final List<MetadataFile> files = new ArrayList<>();
    private @Nullable StoredObject hint;
    private long byteCount;

    void addFile(String name, StoredObject object) {
      Matcher matcher = METADATA_FILE.matcher(name);
      if (name.equals(HINT_FILE)) {
        hint = object;
      } else if (!name.endsWith(".avro")
          && matcher.matches()
          && !STAGED_FILE.matcher(name).matches()) {
        byteCount +=
            BYTES_PER_FILE + (long) BYTES_PER_LOCATION_CHARACTER * object.location().length();
        reserveListingBytes(Math.max(listingBytes, byteCount));
        files.add(
            new MetadataFile(
                object, name, Long.parseLong(matcher.group(1)), matcher.group(2) == null));
      }
    }
  }

  /**
   * Creates the reader of one table.
   *
   * @param guessesVersion whether the highest version counts as committed, whatever its name
   * @param retainedBytesListener receives the size of the parsed metadata and of the list of
   *     metadata files before they are kept, and may refuse it
   */
  public MetadataDirectory(
      ObjectStore store,
      String tableLocation,
      boolean guessesVersion,
      TransientMemory parseMemory,
      LongConsumer retainedBytesListener) {
    this.reader = new MetadataReader(store, parseMemory);
    this.retainedBytesListener = retainedBytesListener;
    this.guessesVersion = guessesVersion;
    this.store = store;
    this.io = new StoreFileIo(store);
    this.location = tableLocation + "/" + NAME;
  }

  /** Returns the current metadata, or null if the directory has no metadata file. Blocks. */
  public @Nullable Selection findCurrentMetadata() {
    Listing listing = new Listing();
    store.visitChildren(location, listing::addFile);
    List<MetadataFile> files = listing.files;
    StoredObject hint = listing.hint;
    headers
        .keySet()
        .retainAll(files.stream().map(MetadataFile::object).collect(Collectors.toSet()));
    reserveListingBytes(listing.byteCount);
    if (files.isEmpty()) {
      return null;
    }
    files.sort(Comparator.comparingLong(MetadataFile::version));
    MetadataFile current = hint == null ? selectLatest(files) : applyHint(files, hint);
    if (current.isCommitted()) {
      current = findCatalogSuccessor(files, current);
    } else if (hint != null) {
      long version = current.version();
      return new Selection(
          parseFile(current),
          (int) files.stream().filter(file -> file.version() > version).count());
    }
    if (!current.isCommitted() && !guessesVersion) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          ("only the writer's catalog knows which Iceberg metadata file is current; pass that catalog"
                  + " as --data iceberg+https://..., name the file in %s, or accept uncommitted"
                  + " versions with --iceberg-guess-version. The latest is file \"%s\"")
              .formatted(HINT_FILE, current.object().location()));
    }
    return new Selection(parseFile(current), 0);
  }

  /** The reservation outlasts the listing, so an unchanged table needs no further memory. */
  private void reserveListingBytes(long byteCount) {
    if (byteCount != listingBytes) {
      retainedBytesListener.accept(byteCount + parsedBytes);
      listingBytes = byteCount;
    }
  }

  /** A hint is a version, or a file's name with or without its extension. */
  private MetadataFile applyHint(List<MetadataFile> files, StoredObject hintFile) {
    byte[] content = io.readMetadata(hintFile.location(), () -> io.readContent(hintFile));
    String hint = new String(content, StandardCharsets.UTF_8).strip();
    long version = hint.matches("[0-9]{1,18}") ? Long.parseLong(hint) : -1;
    List<MetadataFile> matches =
        files.stream()
            .filter(file ->
                version >= 0
                    ? file.version() == version
                    : (file.name() + ".").startsWith(hint + "."))
            .toList();
    List<MetadataFile> committed = files.stream().filter(MetadataFile::isCommitted).toList();
    if (matches.isEmpty()) {
      // The hinted file may have expired, or a writer may have died while it replaced the hint.
      if (!committed.isEmpty() && committed.getLast().version() > version) {
        return selectLatest(committed);
      }
      throw UnreadableCommitException.markFailure(
          new QueryException(
              SqlState.UNDEFINED_FILE,
              "file \"%s\" names no existing metadata file".formatted(hintFile.location())),
          false);
    }
    List<MetadataFile> committedMatches =
        matches.stream().filter(MetadataFile::isCommitted).toList();
    if (committedMatches.isEmpty()) {
      return selectLatest(matches);
    }
    MetadataFile hinted = selectLatest(committedMatches);
    String tableUuid = getHeader(hinted).tableUuid();
    return committed.reversed().stream()
        .takeWhile(file -> file.version() > hinted.version())
        .filter(file -> getHeader(file).tableUuid().equals(tableUuid))
        .findFirst()
        .orElse(hinted);
  }

  /** A catalog in which the table was registered later counts its versions from the start. */
  private MetadataFile findCatalogSuccessor(List<MetadataFile> files, MetadataFile committed) {
    List<MetadataFile> catalogFiles = files.stream().filter(file -> !file.isCommitted()).toList();
    return !catalogFiles.isEmpty()
            && getHeader(catalogFiles.getLast()).updateMillis()
                > getHeader(committed).updateMillis()
        ? selectLatest(catalogFiles)
        : committed;
  }

  /** A new table counts from the start, so it has the lowest version or repeats an old one. */
  private MetadataFile selectLatest(List<MetadataFile> files) {
    List<MetadataFile> samples =
        IntStream.range(0, files.size())
            .filter(index ->
                index == 0
                    || index == files.size() - 1
                    || files.get(index - 1).version() == files.get(index).version()
                    || files.get(index + 1).version() == files.get(index).version())
            .mapToObj(files::get)
            .toList();
    List<MetadataFile> candidates = files;
    if (samples.stream().map(file -> getHeader(file).tableUuid()).distinct().count() > 1) {
      String tableUuid =
          files.stream()
              .gather(CatalogReads.mapReads(CONCURRENT_READS, this::getHeader))
              .max(Comparator.comparingLong(Header::updateMillis))
              .orElseThrow()
              .tableUuid();
      candidates =
          files.stream().filter(file -> getHeader(file).tableUuid().equals(tableUuid)).toList();
    }
    MetadataFile latest = candidates.getLast();
    if (candidates.size() > 1
        && candidates.get(candidates.size() - 2).version() == latest.version()) {
      throw QueryException.createUnsupported(
          "choosing among the Iceberg metadata files with version=%d in \"%s\" without a catalog"
              .formatted(latest.version(), location));
    }
    return latest;
  }

  private Header getHeader(MetadataFile file) {
    Header header = headers.get(file.object());
    if (header == null) {
      TableMetadata metadata = parseFile(file);
      header = new Header(String.valueOf(metadata.uuid()), metadata.lastUpdatedMillis());
      headers.put(file.object(), header);
    }
    return header;
  }

  private TableMetadata parseFile(MetadataFile file) {
    Map.Entry<StoredObject, TableMetadata> parsed = lastParsed;
    if (parsed == null || !parsed.getKey().equals(file.object())) {
      MetadataReader.ParsedMetadata result = reader.readMetadata(file.object());
      retainedBytesListener.accept(listingBytes + result.retainedBytes());
      parsedBytes = result.retainedBytes();
      parsed = Map.entry(file.object(), result.metadata());
      lastParsed = parsed;
    }
    return parsed.getValue();
  }
}
