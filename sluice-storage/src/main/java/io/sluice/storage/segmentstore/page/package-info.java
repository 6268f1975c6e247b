/** A worker's cache of byte ranges of the segment store, in memory and on its local disk. */
package io.sluice.storage.segmentstore.page;
