/**
 * The scan of one table by one query on one worker: finding segments, loading or streaming what is
 * missing, and dividing the rows among the query's instances.
 */
package io.sluice.storage.scan;
