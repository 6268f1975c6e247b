package io.sluice.storage.catalog;

/**
 * The sizes of a table's manifests and of the tree above them.
 *
 * @param clusteredTargetWeight of a manifest. Workers merge a manifest's files, so large manifests
 *     give a tenant few segments
 * @param unclusteredTargetWeight the same in a table without tenants, where a manifest is one
 *     segment and one split
 * @param maxPartCount bounds the work for each new version of a manifest
 * @param maxOpenBytes bounds the memory of a manifest's footers, which nodes hold together
 * @param maxChildCount of a branch of the {@link ManifestTree}
 */
record CatalogLimits(
    long clusteredTargetWeight,
    long unclusteredTargetWeight,
    int maxPartCount,
    int maxOpenBytes,
    int maxChildCount) {
  static final CatalogLimits DEFAULT = new CatalogLimits(16 << 20, 1 << 20, 2048, 24 << 20, 16);

  /** A few dozen small files cross all of these. */
  static final CatalogLimits MINIMAL = new CatalogLimits(4096, 1024, 16, 64 << 10, 2);
}
