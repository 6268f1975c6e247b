package io.sluice.server.session;

import io.sluice.server.net.ClientLimits;
import io.sluice.server.security.ClusterSecurity;
import org.jspecify.annotations.Nullable;

/**
 * What all client connections of a coordinator share.
 *
 * @param ingest null without {@code --ingest}
 * @param security null if the node listens on loopback without TLS and passwords
 */
public record ServerContext(
    QueryGateway gateway,
    ClientLimits limits,
    PinnedSnapshots pins,
    @Nullable IngestGateway ingest,
    @Nullable ClusterSecurity security) {}
