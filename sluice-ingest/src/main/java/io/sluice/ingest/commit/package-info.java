/** Applies a change to a table at most once, and remembers idempotency keys. */
package io.sluice.ingest.commit;
