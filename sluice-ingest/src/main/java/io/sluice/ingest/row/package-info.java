/** Parses and validates the rows of a request. */
package io.sluice.ingest.row;
