/** Read-only access to the objects that hold tables: local files or S3. Every call blocks. */
package io.sluice.storage.store;
