/**
 * Keeps a segment store up to date with its tables. One scheduler compares them, assigns tasks to
 * workers and commits the results.
 *
 * <p>The scheduler keeps nothing that it cannot derive from the catalog and the logs, and any task
 * may run twice. So a lost worker, or a second scheduler, costs only work.
 */
package io.sluice.storage.segmentstore.maintenance;
