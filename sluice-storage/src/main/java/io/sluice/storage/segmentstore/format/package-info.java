/**
 * The format of the segment store's data objects.
 *
 * <p>Level-0 objects and segments are both sequences of sections. A section holds rows of one
 * partition and one tenant, sorted by time: a directory, the heads of all columns, and their
 * bodies. Manifests locate the sections, so a reader never needs the rest of an object.
 */
package io.sluice.storage.segmentstore.format;
