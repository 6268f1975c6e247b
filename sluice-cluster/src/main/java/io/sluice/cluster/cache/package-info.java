/**
 * Cooperation among the workers' segment caches: hints on what to load ahead and what to delete,
 * and extracts of decoded row groups. Losing any of these messages costs only time.
 */
package io.sluice.cluster.cache;
