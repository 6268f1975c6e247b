package io.sluice.storage.catalog;

/** The tables of a data location. Thread-safe. */
@FunctionalInterface
public interface Catalog {
  /** Returns the latest snapshot without blocking. A query and its retries use one snapshot. */
  CatalogSnapshot getSnapshot();
}
