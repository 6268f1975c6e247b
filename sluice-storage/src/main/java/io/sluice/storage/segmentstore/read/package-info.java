/**
 * Reads tables from the segment store. A coordinator describes a snapshot by a version of the
 * table's log and its difference from that version. A worker masks the store's sections to that
 * description, and reads the remaining parts from their files.
 */
package io.sluice.storage.segmentstore.read;
