package io.sluice.cluster;

import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.runtime.transport.TransportConfig;
import io.sluice.storage.StorageConfig;
import io.sluice.storage.catalog.RefreshSchedule;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * All that a {@link ClusterNode} needs to start.
 *
 * @param threadCount the compute threads of a worker, which also size the other thread pools
 * @param poolBytes the size of the memory pool
 * @param spillLimitBytes the most that all spill files may hold
 * @param coordinatorAddresses each of the form {@code HOST:PORT}; a name may stand for several
 *     hosts
 */
public record ClusterNodeConfig(
    NodeSettings settings,
    NodeRole role,
    StorageConfig storage,
    String tenantColumn,
    Map<String, String> timeColumns,
    RefreshSchedule refreshSchedule,
    int threadCount,
    long poolBytes,
    Path stateDirectory,
    long spillLimitBytes,
    TransportConfig transport,
    List<String> coordinatorAddresses) {
  private static final int REMOTE_IO_THREADS_PER_CORE = 4;
  private static final long POOL_BYTES_PER_REMOTE_IO_THREAD = 256 << 20;

  /** A thread that reads remote files mostly waits, so more run if the pool has room for them. */
  int getIoThreadCount() {
    long remoteCount =
        storage.isRemote()
            ? Math.min(
                (long) REMOTE_IO_THREADS_PER_CORE * threadCount,
                poolBytes / POOL_BYTES_PER_REMOTE_IO_THREAD)
            : 0;
    return role.isWorker() ? Math.max(Math.max(2, threadCount), (int) remoteCount) : 2;
  }
}
