package io.sluice.execution.reuse;

import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.plan.PlanNode;
import java.util.List;

/**
 * A fragment without joins whose states queries keep reusing, with the rows to which they apply it.
 *
 * @param parameters all of one execution
 * @param timePosition see {@link FragmentKey}
 * @param tableId that of the table, or of the shard that the queries scan
 * @param placementKey that of the unit which holds the rows of {@code tenant}
 * @param chargedTenant the scheduler's tenant of the queries
 */
public record RecurringFragment(
    PlanNode.Aggregate node,
    List<Value> parameters,
    FormatSettings settings,
    int timePosition,
    long tableId,
    Value tenant,
    long placementKey,
    String chargedTenant) {}
