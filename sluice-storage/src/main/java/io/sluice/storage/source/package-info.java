/**
 * Manifests and their file parts: what coordinators prune and workers read.
 *
 * <p>A {@link io.sluice.storage.source.Manifest} describes itself completely, so a worker needs no
 * catalog and no agreement with the coordinator about the current files.
 */
package io.sluice.storage.source;
