package io.sluice.cluster.api;

import java.util.List;
import java.util.Map;

/** The health and metrics of the local node, whatever its role. */
public interface NodeMonitor {
  /**
   * @param isReady on a coordinator, whether it has a catalog and a worker; on a worker, whether a
   *     coordinator acknowledges its heartbeats and it has warmed up. A node with both roles is
   *     ready as a coordinator once its worker has warmed up.
   * @param isCatalogLoaded whether this coordinator has listed the tables at least once
   * @param activeWorkerCount the workers to which this coordinator sends queries
   * @param fillPercent see {@link NodeSnapshot}
   * @param halvedPercent how far each half of an upgrade has stored all units
   * @param refusedConfigParts the parts of the shared configuration whose current files are not in
   *     force
   */
  record Health(
      boolean isReady,
      boolean isCatalogLoaded,
      int activeWorkerCount,
      int fillPercent,
      int halvedPercent,
      List<String> refusedConfigParts) {}

  /** One Prometheus sample. It is a counter if its name ends in {@code _total}, else a gauge. */
  record Metric(String name, String help, double value, Map<String, String> labels) {
    public Metric(String name, String help, double value) {
      this(name, help, value, Map.of());
    }
  }

  Health getHealth();

  List<Metric> collectMetrics();

  /** Returns this node's part of the wait-for graph. */
  List<InstanceWait> listWaits();
}
