package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.cluster.protocol.StageProfile;
import io.sluice.execution.reuse.ReuseOutcome;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExplainOptions;
import io.sluice.sql.explain.JsonPlanBuilder;
import io.sluice.sql.explain.PlanPrinter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/** Writes the results of EXPLAIN and EXPLAIN ANALYZE. */
final class ExplainReport implements PlanPrinter.Annotations {
  private static final int MAX_LISTED_WORKER_COUNT = 8;

  /** The parser bounds the depth of a plan. */
  private static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder()
              .streamWriteConstraints(
                  StreamWriteConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).build())
              .build());

  private final PreparedQuery query;
  private final ExplainOptions options;
  private final Placement placement;
  private final List<StageProfile> profiles;

  private ExplainReport(
      PreparedQuery query,
      ExplainOptions options,
      Placement placement,
      List<StageProfile> profiles) {
    this.query = query;
    this.options = options;
    this.placement = placement;
    this.profiles = profiles;
  }

  /** Describes how {@code query} would run now. */
  static List<String> describePlan(
      CoordinatorContext context, PreparedQuery query, ExplainOptions options) {
    ClusterView view = context.membership().getView();
    if (view.workers().getWorkerCount() == 0) {
      throw new QueryException(SqlState.CANNOT_CONNECT_NOW, "no worker is available");
    }
    SessionState session = query.request().session();
    ExplainReport report =
        new ExplainReport(
            query,
            options,
            context.placer().placeQuery(query.pruned(), session.partitionCount(), view, 0),
            List.of());
    return options.isJson() ? report.formatJson(Map.of()) : report.listLines();
  }

  /** Describes the attempt that produced a result with {@code totals}. */
  static List<String> describeExecution(
      PreparedQuery query,
      ExplainOptions options,
      Placement placement,
      QueryRecord record,
      ResultTotals totals) {

    QuerySnapshot snapshot = record.takeSnapshot();
    ExplainReport report = new ExplainReport(query, options, placement, record.getProfiles());
    if (options.isJson()) {
      return report.formatJson(Map.of("Execution Time", snapshot.elapsedMillis()));
    }
    // A scan counts the rows of other tenants in shared segments too.
    boolean showsScans = !record.getSession().tenantBound();
    List<String> lines = report.listLines();
    lines.add(
        String.format(
            Locale.ROOT,
            "Execution: rows=%d%s attempts=%d queued=%.3f ms cpu=%.3f ms elapsed=%.3f ms%s",
            totals.rowCount(),
            showsScans ? " scanned_rows=" + snapshot.scannedRowCount() : "",
            snapshot.attemptCount(),
            snapshot.queuedMillis(),
            snapshot.cpuMillis(),
            snapshot.elapsedMillis(),
            showsScans ? " reused_rows=" + record.getReusedRowCount() : ""));
    return lines;
  }

  @Override
  public String describeStage(Stage stage) {
    StringBuilder text =
        new StringBuilder("partitions=").append(stage.parallel() ? placement.partitionCount() : 1);
    if (!profiles.isEmpty()) {
      StageProfile profile = profiles.get(stage.id());
      text.append(" rows=").append(profile.getOutputRowCount());
      text.append(" cpu=").append(formatMillis(profile.getCpuMillis()));
      profile
          .getWaitMillis()
          .forEach((reason, millis) ->
              text.append(" wait_").append(reason).append('=').append(formatMillis(millis)));
    }
    return text.toString();
  }

  @Override
  public String describeOperator(Stage stage, int position) {
    if (profiles.isEmpty()) {
      return "";
    }
    StageProfile profile = profiles.get(stage.id());
    long flags = query.request().session().tenantBound() ? 0 : profile.operatorFlags()[position];
    return "rows="
        + profile.outputRowCounts()[position]
        + " cpu="
        + formatMillis(profile.operatorNanos()[position] / 1e6)
        + (flags == 0 ? "" : " reuse=" + ReuseOutcome.describeFlags(flags));
  }

  private List<String> formatJson(Map<String, Object> totals) {
    QueryPlan plan = placement.variant().plan().getPlan();
    Map<String, Object> root = new LinkedHashMap<>(Map.of("Node Type", "Result"));
    if (options.showsCosts()) {
      ResultEstimate.estimateResult(query).addProperties(root);
    }
    root.putAll(measureOperator(plan.getFinalStage(), 1));
    root.put(
        "Plans",
        List.of(JsonPlanBuilder.buildStage(plan, plan.getFinalStage(), this::measureOperator)));
    Map<String, Object> document = new LinkedHashMap<>(Map.of("Plan", root));
    document.putAll(totals);
    return List.of(MAPPER.writeValueAsString(List.of(document)));
  }

  private Map<String, Object> measureOperator(Stage stage, int position) {
    Map<String, Object> properties = new LinkedHashMap<>();
    if (!profiles.isEmpty()) {
      StageProfile profile = profiles.get(stage.id());
      properties.put("Actual Rows", profile.outputRowCounts()[position]);
      properties.put("Actual Loops", 1);
      properties.put("CPU Time", profile.operatorNanos()[position] / 1e6);
    }
    return properties;
  }

  private List<String> listLines() {
    List<String> lines =
        new ArrayList<>(PlanPrinter.printPlan(placement.variant().plan().getPlan(), this));
    if (options.showsCosts() && !options.isAnalyzed()) {
      lines.addFirst(ResultEstimate.estimateResult(query).formatLine());
    }
    // Estimates come from the statistics of files, which cover other tenants' rows too.
    if (!query.request().session().tenantBound()) {
      lines.add(describePlacement());
    }
    return lines;
  }

  private String describePlacement() {
    List<Placement.Share> shares = placement.shares();
    String nodeIds =
        shares.stream()
            .limit(MAX_LISTED_WORKER_COUNT)
            .map(share -> share.worker().getNodeId())
            .collect(
                Collectors.joining(
                    ", ", "(", shares.size() > MAX_LISTED_WORKER_COUNT ? ", ...)" : ")"));
    long rowCount = shares.stream().mapToLong(Placement.Share::estimatedRowCount).sum();
    return "Placement: workers=" + shares.size() + " " + nodeIds + " estimated_rows=" + rowCount;
  }

  private static String formatMillis(double millis) {
    return String.format(Locale.ROOT, "%.3f ms", millis);
  }
}
