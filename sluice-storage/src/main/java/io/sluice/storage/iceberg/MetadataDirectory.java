package io.sluice.storage.iceberg;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * Finds the current metadata of an Iceberg table that has no catalog: the file that {@code
 * version-hint.text} names, or else the one with the highest version. A table that was dropped and
 * created again leaves the files of several table UUIDs; the one that was updated last is current.
 * Not thread-safe.
 */
public final class MetadataDirectory {
  public static final String NAME = "metadata";

  private static final Pattern METADATA_FILE =
      Pattern.compile("v?([0-9]{1,18})(-[^/]*)?(\\.gz)?\\.metadata\\.json(\\.gz)?");
  private static final String HINT_FILE = "version-hint.text";
  private static final int CONCURRENT_READS = 8;

  private final ObjectStore store;
  private final StoreFileIo io;
  private final String location;
  private final Map<StoredObject, Header> headers = new ConcurrentHashMap<>();
  private volatile Map.@Nullable Entry<StoredObject, TableMetadata> lastParsed;

  /** The current metadata, and the number of later versions that the hint leaves out. */
  public record Selection(TableMetadata metadata, int laterFileCount) {}

  private record MetadataFile(StoredObject object, String name, long version) {}

  private record Header(String tableUuid, long updateMillis) {}

  public MetadataDirectory(ObjectStore store, String tableLocation) {
    this.store = store;
    this.io = new StoreFileIo(store);
    this.location = tableLocation + "/" + NAME;
  }

  /** Returns the current metadata, or null if the directory has no metadata file. Blocks. */
  public @Nullable Selection findCurrentMetadata() {
    List<MetadataFile> files = new ArrayList<>();
    StoredObject hint = null;
    for (StoredObject object : store.listObjects(location)) {
      String name = object.location().substring(object.location().lastIndexOf('/') + 1);
      Matcher matcher = METADATA_FILE.matcher(name);
      if (name.equals(HINT_FILE)) {
        hint = object;
      } else if (!name.endsWith(".avro") && matcher.matches()) {
        files.add(new MetadataFile(object, name, Long.parseLong(matcher.group(1))));
      }
    }
    if (files.isEmpty()) {
      return null;
    }
    files.sort(Comparator.comparingLong(MetadataFile::version));
    headers
        .keySet()
        .retainAll(files.stream().map(MetadataFile::object).collect(Collectors.toSet()));
    MetadataFile current = selectLatest(hint == null ? files : applyHint(files, hint));
    long laterFileCount =
        hint == null
            ? 0
            : files.stream().filter(file -> file.version() > current.version()).count();
    return new Selection(parseFile(current), (int) laterFileCount);
  }

  /** A hint is a version, or a file's name with or without its extension. */
  private List<MetadataFile> applyHint(List<MetadataFile> files, StoredObject hintFile) {
    String hint = new String(io.readContent(hintFile), StandardCharsets.UTF_8).strip();
    List<MetadataFile> matches =
        files.stream()
            .filter(file ->
                hint.matches("[0-9]{1,18}")
                    ? file.version() == Long.parseLong(hint)
                    : (file.name() + ".").startsWith(hint + "."))
            .toList();
    if (matches.isEmpty()) {
      throw new QueryException(
          SqlState.UNDEFINED_FILE,
          "file \"%s\" names no existing metadata file".formatted(hintFile.location()));
    }
    return matches;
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
              .gather(Gatherers.mapConcurrent(CONCURRENT_READS, this::getHeader))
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
      parsed =
          Map.entry(
              file.object(),
              StoreFileIo.readMetadata(
                  file.object().location(),
                  () -> TableMetadataParser.read(io.createInputFile(file.object()))));
      lastParsed = parsed;
    }
    return parsed.getValue();
  }
}
