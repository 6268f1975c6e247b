package io.sluice.storage.scan;

import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.ManifestView;
import io.sluice.storage.source.Manifest;
import java.util.function.Consumer;

/** Opens the view of a manifest. It holds no thread while another task reads delete files. */
record ManifestViewTask(CachedTable table, Manifest manifest, Consumer<ManifestView> consumer)
    implements ColdTask {
  @Override
  public void run(Output output) {
    if (table.tryOpenManifestView(manifest, end -> output.addTaskAfter(end, this))
        instanceof ManifestView manifestView) {
      consumer.accept(manifestView);
    }
  }
}
