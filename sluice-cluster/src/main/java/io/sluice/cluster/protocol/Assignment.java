package io.sluice.cluster.protocol;

import io.sluice.storage.catalog.Split;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of an attempt.
 *
 * @param workerIndex the position in {@link AttemptDefinition#workers}
 * @param splits by scan id
 * @param result null except on the first worker
 */
public record Assignment(
    AttemptDefinition attempt,
    int workerIndex,
    ResourceDemand demand,
    List<List<Split>> splits,
    @Nullable ResultDefinition result) {}
