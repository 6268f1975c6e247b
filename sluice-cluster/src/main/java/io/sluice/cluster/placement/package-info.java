/** Prunes a statement's scans, and chooses its plan form, workers and partition count. */
package io.sluice.cluster.placement;
