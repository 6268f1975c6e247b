/** Answering other workers' requests for extracts, copies and deleted rows. */
package io.sluice.storage.cache.export;
