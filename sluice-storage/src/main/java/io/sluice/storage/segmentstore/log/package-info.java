/** Versioned manifests in a segment store, which change only by put-if-absent. */
package io.sluice.storage.segmentstore.log;
