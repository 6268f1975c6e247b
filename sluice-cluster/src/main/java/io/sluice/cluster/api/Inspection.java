package io.sluice.cluster.api;

import org.jspecify.annotations.Nullable;

/**
 * A request for the coordinators' state.
 *
 * @param requester limits the queries, tenants and connections in the reports
 * @param queries null to report no queries
 */
public record Inspection(
    AccessScope requester,
    @Nullable QueryFilter queries,
    boolean includesTenants,
    boolean includesBackends) {}
