/** Prunes a statement's scans, and chooses its plan variant, workers and partition count. */
package io.sluice.cluster.placement;
