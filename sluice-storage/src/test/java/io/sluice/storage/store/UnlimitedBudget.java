package io.sluice.storage.store;

/** Grants every reservation. */
public final class UnlimitedBudget implements MemoryBudget {
  @Override
  public void reserve(long bytes) {}

  @Override
  public void release(long bytes) {}
}
