package io.sluice.execution.operator;

import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import org.jspecify.annotations.Nullable;

/** What the operators of one stage instance share. */
public interface OperatorContext {
  QueryContext getQuery();

  InstanceId getInstanceId();

  /** Returns the waker that schedules this instance. Any thread may call it. */
  Waker getWaker();

  /** Records why the instance waits, and returns {@link OperatorStatus#BLOCKED}. */
  OperatorStatus blockOn(WaitReason reason);

  /** Offers {@code filter} to a scan of this instance, before that scan first advances. */
  void publishScanFilter(int filterId, ScanFilter filter);

  /** Returns the filter that an operator above the calling scan has published, if any. */
  @Nullable ScanFilter getScanFilter(int filterId);

  /** Records how many rows the instance's running scan expects to return; 0 once it has ended. */
  default void setExpectedRowCount(long rowCount) {}

  /** Returns the latest value of {@link #setExpectedRowCount}, or 0. */
  default long getExpectedRowCount() {
    return 0;
  }

  /** Returns the measurements of this instance, if it is measured. */
  default @Nullable InstanceProfile getProfile() {
    return null;
  }

  /** Creates an account, which the operator releases in {@link Operator#close}. */
  default MemoryAccount createMemoryAccount() {
    return getQuery().getMemory().createAccount();
  }

  /** See {@link io.sluice.runtime.memory.QueryMemory#displacesCache}. */
  default boolean displacesCache(long stateBytes) {
    return getQuery().getMemory().displacesCache(stateBytes, getInstanceId().localCount());
  }
}
