package io.sluice.cluster.config;

import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.EventLoop;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The services on which a node runs. Its logic starts no thread and never blocks, so a simulator
 * can supply all of them.
 *
 * @param eventLoop runs timers and membership
 * @param planningExecutor plans statements that miss the plan cache
 * @param longPlanningExecutor plans those that take long, at a low priority
 * @param monitoringExecutor builds and decodes the reports for system tables and the console
 * @param maintenanceExecutor runs, one at a time and in order, the work of messages and timers that
 *     grows with the tables or takes the cache's locks. No heartbeat or query waits for it
 * @param coordinatorAddresses returns the coordinators to join, without blocking
 * @param seed determines the node's incarnation and all ids; it differs at each start
 */
public record NodeRuntime(
    Clock clock,
    EventLoop eventLoop,
    Transport transport,
    MemoryPool pool,
    Executor planningExecutor,
    Executor longPlanningExecutor,
    Executor monitoringExecutor,
    Executor maintenanceExecutor,
    Supplier<List<NodeAddress>> coordinatorAddresses,
    Supplier<ProcessUsage> processUsage,
    long seed) {}
