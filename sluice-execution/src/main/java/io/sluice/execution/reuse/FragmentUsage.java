package io.sluice.execution.reuse;

/**
 * The cached results of one fragment for one tenant on one worker, and their use since they were
 * stored.
 *
 * @param tenant that of the queries that computed the results
 * @param fragment the operator and the scanned columns
 * @param savedCpuMillis the time that computing each state took, times its hits
 * @param diskHitCount the hits that read a state from disk, since the worker started
 */
public record FragmentUsage(
    String tenant,
    String fragment,
    int entryCount,
    long sizeBytes,
    long hitCount,
    long reusedRowCount,
    double savedCpuMillis,
    long storedStateCount,
    long storedBytes,
    long diskHitCount) {}
