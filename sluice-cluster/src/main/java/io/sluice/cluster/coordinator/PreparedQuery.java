package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.QueryRequest;
import io.sluice.cluster.placement.PrunedQuery;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.columnar.Value;
import io.sluice.execution.result.ResultFormat;
import java.util.List;
import java.util.Map;

/**
 * All that the attempts of a query share, including its parameters such as {@code now()}.
 *
 * @param tenant the tenant to which the work is charged
 * @param virtualRows see {@link ResultDefinition#virtualRows}
 * @param isAnalyzed whether the client gets the measured plan instead of the rows
 */
record PreparedQuery(
    QueryRequest request,
    PrunedQuery pruned,
    List<Value> parameters,
    String tenant,
    Map<String, List<byte[]>> virtualRows,
    boolean isAnalyzed) {
  /** Returns this query with rows in {@code format}, for the coordinator's own use. */
  PreparedQuery withFormat(ResultFormat format) {
    QueryRequest changed =
        new QueryRequest(
            request.session(),
            request.sql(),
            request.parameterTypes(),
            request.parameters(),
            format,
            request.resultMemory());
    return new PreparedQuery(changed, pruned, parameters, tenant, virtualRows, isAnalyzed);
  }
}
