package io.sluice.storage.segmentstore.log;

import io.sluice.storage.segmentstore.object.ListedObject;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import java.util.HexFormat;
import java.util.List;

/** The objects of one log. Each name is a kind's prefix and a version in hexadecimal. */
record LogDirectory(SegmentStore store, String prefix) {
  private static final int VERSION_LENGTH = 2 * Long.BYTES;

  enum Kind {
    /**
     * An empty object. Deltas up to its version, and earlier checkpoints, may be deleted.
     * Boundaries have a directory of their own, whose few entries every store lists atomically.
     */
    BOUNDARY("b/"),
    CHECKPOINT("c"),
    DELTA("d");

    private final String namePrefix;

    Kind(String namePrefix) {
      this.namePrefix = namePrefix;
    }
  }

  record Entry(long version, ListedObject object) {}

  ObjectKey createKey(Kind kind, long version) {
    return new ObjectKey(prefix + kind.namePrefix + HexFormat.of().toHexDigits(version));
  }

  /** Returns the objects of {@code kind}, oldest first. */
  List<Entry> listEntries(Kind kind) {
    String kindPrefix = prefix + kind.namePrefix;
    return store.listObjects(kindPrefix).stream()
        .filter(object -> isVersion(object.key().path().substring(kindPrefix.length())))
        .map(object ->
            new Entry(
                HexFormat.fromHexDigitsToLong(object.key().path().substring(kindPrefix.length())),
                object))
        .toList();
  }

  /** Returns the highest boundary, or 0. */
  long readBoundary() {
    List<Entry> boundaries = listEntries(Kind.BOUNDARY);
    return boundaries.isEmpty() ? 0 : boundaries.getLast().version();
  }

  private static boolean isVersion(String name) {
    return name.length() == VERSION_LENGTH && name.chars().allMatch(HexFormat::isHexDigit);
  }
}
