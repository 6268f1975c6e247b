package io.sluice.execution.reuse;

import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.scheduler.Waker;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The context of the operators that compute a state. They share no join table with other instances,
 * and see no scan filter from above the aggregation, because no key describes that.
 */
final class IsolatedContext implements OperatorContext {
  private final OperatorContext parent;
  private final Map<Integer, ScanFilter> scanFilters = new HashMap<>();

  IsolatedContext(OperatorContext parent) {
    this.parent = parent;
  }

  @Override
  public QueryContext getQuery() {
    return parent.getQuery();
  }

  @Override
  public InstanceId getInstanceId() {
    return InstanceId.createSingle(parent.getInstanceId().stageId());
  }

  @Override
  public Waker getWaker() {
    return parent.getWaker();
  }

  @Override
  public OperatorStatus blockOn(WaitReason reason) {
    return parent.blockOn(reason);
  }

  @Override
  public void publishScanFilter(int filterId, ScanFilter filter) {
    scanFilters.put(filterId, filter);
  }

  @Override
  public @Nullable ScanFilter getScanFilter(int filterId) {
    return scanFilters.get(filterId);
  }
}
