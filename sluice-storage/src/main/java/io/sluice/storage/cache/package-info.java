/**
 * A worker's cache of segments, in memory and on disk.
 *
 * <p>{@code CachedTable} covers each manifest with file groups, whose segments {@code
 * SegmentLoader} builds. {@code Preloader} and {@code MergeScheduler} work in the background,
 * {@code EvictionQueue} holds the memory, and {@code CachePolicy} makes the decisions.
 *
 * <p>A <em>selective</em> scan reads listed tenants or little data. Its segments are protected, and
 * it may evict to load them. Other scans and background passes only use free memory, so they never
 * displace the working set of light queries.
 */
package io.sluice.storage.cache;
