package io.sluice.ingest.maintenance;

import io.sluice.ingest.file.FileStore;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.TransientMemory;
import java.time.InstantSource;
import java.util.function.Consumer;

/**
 * What the maintenance of all tables on one coordinator shares.
 *
 * @param maintainerId differs from that of every other process
 * @param maxRewriteBytes the memory for the rows of one output file
 * @param commitListener receives the name of a table whose files have changed
 */
public record MaintenanceContext(
    String maintainerId,
    String tenantColumn,
    FileStore store,
    MemoryBudget memory,
    long maxRewriteBytes,
    TransientMemory footerMemory,
    InstantSource clock,
    Consumer<String> commitListener) {}
