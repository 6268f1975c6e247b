package io.sluice.server.http;

import io.sluice.cluster.api.NodeMonitor;
import io.sluice.cluster.api.QueryStatistics;
import io.sluice.cluster.config.NodeRole;
import io.sluice.server.net.ClientLimits;
import io.sluice.server.security.ClusterSecurity;
import io.sluice.server.session.IngestGateway;
import io.sluice.server.session.QueryGateway;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What all HTTP connections of a node share.
 *
 * @param metricsExecutor renders the metrics
 * @param security null if the node listens on loopback without TLS and passwords
 * @param gateway null on a worker
 * @param ingest null on a worker, and without {@code --ingest}
 */
public record HttpContext(
    String nodeId,
    NodeRole role,
    NodeMonitor monitor,
    QueryStatistics statistics,
    Executor metricsExecutor,
    ClientLimits limits,
    @Nullable ClusterSecurity security,
    @Nullable QueryGateway gateway,
    @Nullable IngestGateway ingest) {}
