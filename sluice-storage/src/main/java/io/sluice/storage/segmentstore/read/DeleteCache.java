package io.sluice.storage.segmentstore.read;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** The positions that Iceberg delete files remove from file parts. Thread-safe. */
final class DeleteCache {
  private static final int POOL_DIVISOR = 32;
  private static final int ENTRY_BYTES = 128;

  private final FooterCache footers;

  /** By the part's version id. */
  private final Cache<Long, RoaringBitmap> positionsByVersion;

  DeleteCache(FooterCache footers, long poolBytes) {
    this.footers = footers;
    this.positionsByVersion =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(poolBytes / POOL_DIVISOR)
            .weigher((Long _, RoaringBitmap positions) -> ENTRY_BYTES + positions.getSizeInBytes())
            .build();
  }

  /** Returns the deleted positions of each of {@code parts}, which nobody may modify. Blocks. */
  List<RoaringBitmap> readDeletes(TableDefinition table, List<FilePart> parts) {
    Map<Long, RoaringBitmap> positions = new HashMap<>();
    List<FilePart> missingParts = new ArrayList<>();
    for (FilePart part : parts) {
      if (!part.hasDeletes()) {
        positions.put(part.versionId(), new RoaringBitmap());
      } else if (positionsByVersion.getIfPresent(part.versionId()) instanceof RoaringBitmap known) {
        positions.put(part.versionId(), known);
      } else {
        missingParts.add(part);
      }
    }

    // One call reads a delete file once for all the parts to which it applies.
    List<RoaringBitmap> found =
        missingParts.isEmpty() ? List.of() : table.findDeletedRows(missingParts, footers);
    for (int index = 0; index < found.size(); index++) {
      positions.put(missingParts.get(index).versionId(), found.get(index));
      positionsByVersion.put(missingParts.get(index).versionId(), found.get(index));
    }
    return parts.stream().map(part -> requireNonNull(positions.get(part.versionId()))).toList();
  }
}
