/** Access to the objects that hold tables, as local files or on S3. Every call blocks. */
package io.sluice.storage.store;
