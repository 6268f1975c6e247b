/** The stored form of a writable table, and the atomic replacement of its metadata. */
package io.sluice.ingest.table;
