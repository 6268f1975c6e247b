/**
 * Deletes what no manifest of a segment store refers to any more, and the workers' copies of it.
 */
package io.sluice.storage.segmentstore.gc;
