/**
 * Writes the segment store's data objects. The indexer decodes file parts into level 0, and the
 * compactor rewrites a partition's level 0 and small segments as segments. Both hold one column of
 * a bounded number of rows at a time, block one thread, and leave the commit to their caller.
 */
package io.sluice.storage.segmentstore.index;
