/**
 * The in-memory format that scans read, and its construction from file groups.
 *
 * <p>A segment holds one tenant's rows of one file group, sorted by time. Each column is encoded on
 * its own, as narrow codes of integers or of dictionary entries, or else as plain values. Filters
 * run on the codes, and only selected rows are decoded.
 */
package io.sluice.storage.segment;
