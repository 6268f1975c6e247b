package io.sluice.cluster.api;

import java.time.Instant;

/** A row of {@code system.lost_nodes}: a node that left without draining and has not returned. */
public record LostNode(String nodeId, String role, Instant lostTime, String reason) {}
