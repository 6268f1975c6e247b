package io.sluice.storage.scan;

import io.sluice.storage.cache.CachedTable;
import io.sluice.storage.cache.Cover;
import io.sluice.storage.source.Manifest;
import java.util.function.Consumer;

/** Opens the cover of a manifest. It holds no thread while another task reads delete files. */
record CoverTask(CachedTable table, Manifest manifest, Consumer<Cover> consumer)
    implements ColdTask {
  @Override
  public void run(Output output) {
    if (table.tryOpenCover(manifest, end -> output.addTaskAfter(end, this))
        instanceof Cover cover) {
      consumer.accept(cover);
    }
  }
}
