/**
 * The in-memory segment cache of a worker: look-up, loading, background fills and eviction.
 *
 * <p>A <em>selective</em> scan reads listed tenants or little data. Its segments are protected, and
 * it may evict to load them. Other scans and background fills only use free memory, so they never
 * displace the working set of light queries.
 */
package io.sluice.storage.cache;
