package io.sluice.storage.scan;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.ManifestView;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segment.FileRowSource;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Opens the view of a manifest for one scan. It holds no thread while another task reads delete
 * files. If one of those is unreadable, the view lacks the parts to which it applies, provided that
 * the scan needs none of them.
 */
final class ManifestViewTask implements ColdTask {
  private final CachedTable table;
  private final Manifest manifest;
  private final List<Split> splits;
  private final ScanConditions conditions;
  private final Consumer<ManifestView> consumer;
  private Manifest remaining;

  ManifestViewTask(
      CachedTable table,
      Manifest manifest,
      List<Split> splits,
      ScanConditions conditions,
      Consumer<ManifestView> consumer) {
    this.table = table;
    this.manifest = manifest;
    this.splits = splits;
    this.conditions = conditions;
    this.consumer = consumer;
    this.remaining = manifest;
  }

  @Override
  public void run(Output output) {
    ManifestView opened;
    try {
      opened = table.tryOpenManifestView(remaining, end -> output.addTaskAfter(end, this));
    } catch (QueryException failure) {
      omitParts(failure);
      output.addTasks(List.of(this));
      return;
    }
    if (opened != null) {
      consumer.accept(new ManifestView(manifest, opened.views()));
    }
  }

  /** Throws {@code failure} unless it concerns only parts that the scan does not need. */
  private void omitParts(QueryException failure) {
    TableDefinition definition = manifest.table();
    Map<Boolean, List<FilePart>> partsByFailure =
        remaining.parts().stream()
            .collect(
                Collectors.partitioningBy(part ->
                    definition.concernsPart(failure, part)
                        || definition.concernsDeletes(failure, part)));
    List<FilePart> failedParts = requireNonNull(partsByFailure.get(true));
    if (!MissResolver.concernsOnlySomeFiles(failure)
        || failedParts.isEmpty()
        || findNeededParts(definition.indexPartitions(failedParts))
            .intersects(findNeededParts(definition.indexRanges(failedParts)))) {
      throw failure;
    }
    remaining =
        Manifest.createManifest(
            manifest.key(),
            definition,
            requireNonNull(partsByFailure.get(false)),
            manifest.isClustered(),
            manifest.largestTenantRowCount());
  }

  private BitSet findNeededParts(RowGroupIndex index) {
    BitSet parts =
        splits.stream().allMatch(split -> split.tenant() != null)
            ? FileRowSource.findRowGroups(
                index,
                splits.stream()
                    .<SegmentKey>map(split -> new SegmentKey.Tenant(requireNonNull(split.tenant())))
                    .toList())
            : index.selectAllRowGroups();
    conditions.pruneRowGroups(index, parts);
    return parts;
  }
}
