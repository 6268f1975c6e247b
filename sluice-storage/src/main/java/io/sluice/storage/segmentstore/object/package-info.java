/** The immutable objects of a segment store, in a directory or on S3. Every call blocks. */
package io.sluice.storage.segmentstore.object;
