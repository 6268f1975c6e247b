/** Durable writes to a directory or to S3. */
package io.sluice.ingest.file;
