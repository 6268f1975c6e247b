/** Tables over immutable Parquet files. {@link io.sluice.storage.Storage} is the entry point. */
package io.sluice.storage;
