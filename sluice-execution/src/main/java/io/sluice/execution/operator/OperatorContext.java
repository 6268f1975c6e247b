package io.sluice.execution.operator;

import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;

/** What the operators of one stage instance share. */
public interface OperatorContext {
  QueryContext getQuery();

  InstanceId getInstanceId();

  /** Returns the waker that schedules this instance. Any thread may call it. */
  Waker getWaker();

  /** Records why the instance waits, and returns {@link OperatorStatus#BLOCKED}. */
  OperatorStatus blockOn(WaitReason reason);

  /** Creates an account, which the operator releases in {@link Operator#close}. */
  default MemoryAccount createMemoryAccount() {
    return getQuery().getMemory().createAccount();
  }
}
