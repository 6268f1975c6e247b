/**
 * Source sets: the groups of row groups that coordinators prune and workers transcode.
 *
 * <p>A {@link io.sluice.storage.source.SourceSet} describes itself completely, so a worker needs no
 * catalog and no agreement with the coordinator about the current files.
 */
package io.sluice.storage.source;
