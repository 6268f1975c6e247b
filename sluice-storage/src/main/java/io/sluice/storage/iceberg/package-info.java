/**
 * Iceberg metadata, read on coordinators through iceberg-core. Only its results reach workers, as
 * part of manifests, so they never load the library.
 */
package io.sluice.storage.iceberg;
