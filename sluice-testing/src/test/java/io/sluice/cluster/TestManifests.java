package io.sluice.cluster;

import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import java.util.List;

/** Manifests that are placed and encoded, but never read. */
public final class TestManifests {
  private static final TableDefinition TABLE =
      TableDefinition.defineInlineTable(TableLayout.createLayout(List.of(), -1));

  private TestManifests() {}

  public static Manifest createManifest(long key, int descriptorBytes) {
    return Manifest.createManifest(
        key, TABLE, List.of(new FilePart(key, key, 1, new byte[descriptorBytes])), true);
  }
}
