package io.sluice.storage.catalog;

import io.sluice.storage.source.FilePart;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The difference between two snapshots of a table, by {@linkplain FilePart#versionId version}: a
 * part with other delete files is in both lists, and one that has moved to another manifest in
 * none.
 */
public record PartChanges(List<FilePart> addedParts, List<FilePart> removedParts) {
  static PartChanges compareParts(ManifestTree.Difference difference) {
    return new PartChanges(
        subtractParts(difference.added(), difference.removed()),
        subtractParts(difference.removed(), difference.added()));
  }

  private static List<FilePart> subtractParts(
      List<ManifestSummary> manifests, List<ManifestSummary> excluded) {
    Set<Long> excludedIds =
        streamParts(excluded).map(FilePart::versionId).collect(Collectors.toSet());
    return streamParts(manifests).filter(part -> !excludedIds.contains(part.versionId())).toList();
  }

  private static Stream<FilePart> streamParts(List<ManifestSummary> manifests) {
    return manifests.stream().flatMap(summary -> summary.getManifest().parts().stream());
  }
}
