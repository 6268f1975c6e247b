package io.sluice.runtime.memory;

/** The owner of the memory of a node's services, which belongs to no attempt. */
enum ServiceOwner implements MemoryOwner {
  INSTANCE;

  @Override
  public String getTenant() {
    return "";
  }

  @Override
  public long getArrivalOrder() {
    return 0;
  }

  @Override
  public MemoryPriority getPriority() {
    return MemoryPriority.SERVICE;
  }

  @Override
  public boolean isDelivering() {
    return false;
  }

  @Override
  public boolean isIdle() {
    return false;
  }

  @Override
  public void requestRevocation() {
    throw new IllegalStateException("The memory of a service cannot be revoked");
  }

  @Override
  public void abortAttempt() {
    throw new IllegalStateException("A service cannot be aborted");
  }
}
