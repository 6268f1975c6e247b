package io.sluice.storage.iceberg;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.store.ObjectStore;
import java.time.Duration;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Notices that the files of a table have been deleted although its catalog still returns it. The
 * refresh of an unchanged snapshot reads no file. Requests run in the background, so an outage of
 * the store neither delays nor fails a refresh. One thread at a time calls it.
 */
public final class ManifestListProbe {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(30);

  private record MissingList(String location, QueryException failure) {}

  private final ObjectStore store;
  private final Clock clock;
  private long lastProbeNanos;
  private @Nullable Thread probeThread;
  private volatile @Nullable MissingList missingList;

  public ManifestListProbe(ObjectStore store, Clock clock) {
    this.store = store;
    this.clock = clock;
    this.lastProbeNanos = clock.getNanos();
  }

  /**
   * Throws if the store's last answer was that the current manifest list does not exist. A local
   * one is not probed, because an absent mount gives the same answer.
   */
  public void checkSnapshot(TableMetadata metadata, String credentialScope) {
    if (!(metadata.currentSnapshot() instanceof Snapshot snapshot)
        || !(snapshot.manifestListLocation() instanceof String location)
        || !store.isRemote(location)) {
      return;
    }
    MissingList missing = missingList;
    if ((probeThread == null || !probeThread.isAlive())
        && (missing != null || clock.getNanos() - lastProbeNanos >= PROBE_INTERVAL.toNanos())) {
      lastProbeNanos = clock.getNanos();
      probeThread = Thread.startVirtualThread(() -> probeList(location, credentialScope));
    }
    if (missing != null && missing.location().equals(location)) {
      throw UnreadableCommitException.markFailure(missing.failure(), false);
    }
  }

  private void probeList(String location, String credentialScope) {
    try {
      var _ = store.readSize(location, credentialScope);
      missingList = null;
    } catch (QueryException failure) {
      if (failure.getSqlState() == SqlState.UNDEFINED_FILE) {
        missingList = new MissingList(location, failure);
      }
    }
  }
}
