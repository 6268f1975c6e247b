package io.sluice.storage.segment;

import io.sluice.columnar.Batch;

/** Receives the tenant column of a source set, from its files or as slices from other workers. */
interface TenantConsumer {
  TenantCoder getCoder();

  /** Consumes the coder's current codes, of {@code count} rows from {@code firstRow}. */
  void addCodes(int firstRow, int count);

  /** Consumes a slice of tenants with a number for each, whose meaning the request defines. */
  void addSlice(Batch slice);
}
