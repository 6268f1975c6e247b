package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.cluster.protocol.StageProfile;
import io.sluice.execution.reuse.ReuseOutcome;
import io.sluice.plan.Stage;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.explain.PlanPrinter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Writes the results of EXPLAIN and EXPLAIN ANALYZE. */
final class ExplainReport implements PlanPrinter.Annotations {
  private static final int MAX_LISTED_WORKER_COUNT = 8;

  private final Placement placement;
  private final List<StageProfile> profiles;
  private final boolean showsReuse;

  private ExplainReport(Placement placement, List<StageProfile> profiles, boolean showsReuse) {
    this.showsReuse = showsReuse;
    this.placement = placement;
    this.profiles = profiles;
  }

  /** Describes how {@code query} would run now. */
  static List<String> describePlan(CoordinatorContext context, PreparedQuery query) {
    ClusterView view = context.membership().getView();
    if (view.workers().getWorkerCount() == 0) {
      throw new QueryException(SqlState.CANNOT_CONNECT_NOW, "no worker is available");
    }
    SessionState session = query.request().session();
    return new ExplainReport(
            context.placer().placeQuery(query.pruned(), session.partitionCount(), view, 0),
            List.of(),
            false)
        .listLines(session);
  }

  /** Describes the attempt that produced a result with {@code totals}. */
  static List<String> describeExecution(
      Placement placement, QueryRecord record, ResultTotals totals) {

    QuerySnapshot snapshot = record.takeSnapshot();
    // A scan counts the rows of other tenants in shared segments too.
    boolean showsScans = !record.getSession().tenantBound();
    List<String> lines =
        new ExplainReport(placement, record.getProfiles(), showsScans)
            .listLines(record.getSession());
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
    long flags = showsReuse ? profile.operatorFlags()[position] : 0;
    return "rows="
        + profile.outputRowCounts()[position]
        + " cpu="
        + formatMillis(profile.operatorNanos()[position] / 1e6)
        + (flags == 0 ? "" : " reuse=" + ReuseOutcome.describeFlags(flags));
  }

  private List<String> listLines(SessionState session) {
    List<String> lines =
        new ArrayList<>(PlanPrinter.printPlan(placement.form().plan().getPlan(), this));
    // Estimates come from the statistics of files, which cover other tenants' rows too.
    if (!session.tenantBound()) {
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
