package io.sluice.storage.segment;

/** Receives the tenant column of a file group, from its files or as extracts from other workers. */
interface TenantConsumer {
  TenantCoder getCoder();

  /** Consumes the coder's current codes, of {@code count} rows from {@code firstRow}. */
  void addCodes(int firstRow, int count);

  /** Consumes the coder's current codes, of the ascending {@code sourceRows}. */
  void addCodes(int[] sourceRows);
}
