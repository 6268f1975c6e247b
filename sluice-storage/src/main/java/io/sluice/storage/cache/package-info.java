/**
 * A worker's cache of segments, in memory and on disk.
 *
 * <p>{@code SegmentCache} connects the subpackages. Each uses only those before it: {@code
 * resource}, {@code dictionary}, {@code group}, {@code load}, {@code fill}, {@code erasure}, and
 * then {@code merge} and {@code export}.
 *
 * <p>A <em>selective</em> scan reads listed tenants or little data. Its segments are protected, and
 * it may evict to load them. Other scans and background passes only use free memory, so they never
 * displace the working set of light queries.
 */
package io.sluice.storage.cache;
