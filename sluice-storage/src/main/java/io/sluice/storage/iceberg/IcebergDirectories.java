package io.sluice.storage.iceberg;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the current metadata file of an Iceberg table that has no catalog. */
public final class IcebergDirectories {
  private static final Pattern METADATA_FILE =
      Pattern.compile(".*/v?([0-9]{1,18})(-[^/]*)?(\\.gz)?\\.metadata\\.json(\\.gz)?");

  private IcebergDirectories() {}

  /** Returns the metadata file with the highest version, or null if there is none. Blocks. */
  public static @Nullable String findMetadataLocation(ObjectStore store, String tableLocation) {
    TreeMap<Long, List<String>> locationsByVersion = new TreeMap<>();
    for (StoredObject object : store.listObjects(tableLocation + "/metadata")) {
      Matcher matcher = METADATA_FILE.matcher(object.location());
      if (matcher.matches()) {
        locationsByVersion
            .computeIfAbsent(Long.parseLong(matcher.group(1)), _ -> new ArrayList<>())
            .add(object.location());
      }
    }
    if (locationsByVersion.isEmpty()) {
      return null;
    }
    List<String> latest = locationsByVersion.lastEntry().getValue();
    if (latest.size() > 1) {
      throw QueryException.createUnsupported(
          "choosing among the Iceberg metadata files %s without a catalog".formatted(latest));
    }
    return latest.getFirst();
  }
}
