package io.sluice.storage.segmentstore.log;

import static java.util.Objects.requireNonNull;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.segmentstore.log.LogDirectory.Entry;
import io.sluice.storage.segmentstore.log.LogDirectory.Kind;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one manifest. Thread-safe, and any number of processes may commit. All methods
 * but {@link #getCached} block.
 *
 * <p>A commit is a put-if-absent of the next numbered delta, so it needs no lease. Checkpoints hold
 * whole states, and bound a reader's work.
 *
 * <p>Invariant: every returned version belongs to one history. A paused writer can recreate a delta
 * that {@link #deleteHistory} has deleted. So that method first persists a <em>boundary</em>, and a
 * delta that was read or written counts only if the boundary is below it afterwards.
 *
 * <p>A store that is restored from a copy gets the same version numbers again, for other commits.
 * So nodes name a version to each other together with its commit id.
 */
public final class ManifestLog<T, D> {
  /** Apart from its bytes, reading a delta takes as long as reading this many of a checkpoint. */
  private static final long REQUEST_BYTES = 1 << 20;

  private static final long MIN_REPLAY_BYTES = 8 * REQUEST_BYTES;
  private static final int ANCESTOR_COUNT = 128;

  /** Ends the message of the error for a store whose log has been rolled back. */
  public static final String OTHER_HISTORY = "belongs to another history";

  private final SegmentStore store;
  private final LogDirectory directory;
  private final ManifestType<T, D> type;
  private final LongSupplier commitIds;
  private final Consumer<? super T> stateChecker;
  private final Versioned<T> emptyVersion;
  private final AtomicReference<Versioned<T>> cachedVersion;

  /** By version modulo its length, the ids of commits that the cached version includes. */
  private final AtomicLongArray ancestorIds = new AtomicLongArray(ANCESTOR_COUNT);

  /** A boundary that the store has had. No earlier commit can be verified. */
  private volatile long knownBoundary;

  /**
   * @param prefix the keys' common prefix, with a final slash
   * @param commitIds a thread-safe source of random numbers
   */
  public ManifestLog(
      SegmentStore store, String prefix, ManifestType<T, D> type, LongSupplier commitIds) {
    this(store, prefix, type, commitIds, _ -> {});
  }

  /** The same, for states that are cached only if {@code stateChecker} returns. It may block. */
  public ManifestLog(
      SegmentStore store,
      String prefix,
      ManifestType<T, D> type,
      LongSupplier commitIds,
      Consumer<? super T> stateChecker) {
    this.stateChecker = stateChecker;
    this.store = store;
    this.directory = new LogDirectory(store, prefix);
    this.type = type;
    this.commitIds = commitIds;
    this.emptyVersion = new Versioned<>(0, 0, type.createEmptyState(), -MIN_REPLAY_BYTES);
    this.cachedVersion = new AtomicReference<>(emptyVersion);
  }

  /** Returns the latest version that this instance has read or committed. Takes no lock. */
  public Versioned<T> getCached() {
    return requireNonNull(cachedVersion.get());
  }

  /** Returns a version that includes every commit which has returned before this call. */
  public Versioned<T> readLatest() {
    return readUpTo(Long.MAX_VALUE);
  }

  /** Returns {@code version} or a later one. Reads nothing if that is cached. */
  public Versioned<T> readAtLeast(long version) {
    Versioned<T> result = getCached();
    if (result.version() < version) {
      result = readUpTo(version);
    }
    if (result.version() < version) {
      throw store.createDamageError(
          directory.createKey(Kind.DELTA, result.version() + 1), "is missing");
    }
    return result;
  }

  /** Returns the cached version if it is known to include the given commit, or else null. */
  public @Nullable Versioned<T> findDescendant(long version, long commitId) {
    boolean isKnown = ancestorIds.get((int) (version % ANCESTOR_COUNT)) == commitId;
    Versioned<T> cached = getCached();
    return isKnown && cached.version() >= version ? cached : null;
  }

  /** Like {@link #readAtLeast}, but fails unless the result includes the given commit. */
  public Versioned<T> readDescendant(long version, long commitId) {
    if (!checkAncestor(version, commitId)) {
      throw createExpiryError(version);
    }
    return getCached();
  }

  /**
   * Reads the log up to the given commit, and fails if either that or the cached version belongs to
   * another history. Returns false if the commit is too old to tell.
   */
  public boolean checkAncestor(long version, long commitId) {
    if (version == 0 || findDescendant(version, commitId) != null) {
      return true;
    }
    boolean isVerified = version >= knownBoundary && isInStore(version, commitId);
    Versioned<T> result = readAtLeast(version);
    if (isVerified && findDescendant(version, commitId) == null) {
      while (!isInStore(result.version(), result.commitId())) {
        result = readAtLeast(result.version() + 1);
      }
      ancestorIds.set((int) (version % ANCESTOR_COUNT), commitId);
    }
    return isVerified;
  }

  /**
   * Returns exactly {@code version}. One that is older than the cached one is replayed from a
   * checkpoint.
   *
   * @throws QueryException with SQLSTATE 72000 if its history has been deleted
   */
  public Versioned<T> readVersion(long version) {
    Versioned<T> result =
        getCached().version() > version ? replayLog(emptyVersion, version) : readAtLeast(version);
    if (result.version() > version) {
      result = replayLog(emptyVersion, version);
    }
    if (result.version() != version) {
      throw createExpiryError(version);
    }
    return result;
  }

  /**
   * Commits the delta that {@code planDelta} derives from the latest state, and calls it again
   * after each lost race. It returns null if nothing remains to do.
   *
   * <p>An attempt that seemed lost may have won, so {@code planDelta} must recognize its own effect
   * in a state, and the caller must leave its objects to the garbage collector.
   */
  public Versioned<T> commitDelta(Function<? super T, @Nullable D> planDelta) {
    Versioned<T> base = readLatest();
    while (true) {
      D delta = planDelta.apply(base.state());
      if (delta == null) {
        return base;
      }
      if (tryCommit(base, delta) instanceof Versioned<T> committed) {
        return committed;
      }
      base = readAtLeast(base.version() + 1);
    }
  }

  /**
   * Commits {@code delta} as the successor of {@code base}. Returns null if another commit is, or
   * if this one has been overtaken for so long that it is unknown which.
   */
  public @Nullable Versioned<T> tryCommit(Versioned<T> base, D delta) {
    LogRecord record =
        new LogRecord(
            type.getFormatVersion(),
            base.version() + 1,
            commitIds.getAsLong(),
            base.commitId(),
            ByteBuffer.wrap(type.encodeDelta(delta)));
    Versioned<T> next = applyDelta(base, record, delta);
    if (!store.putIfAbsent(directory.createKey(Kind.DELTA, next.version()), record.encodeRecord())
        || directory.readBoundary() >= next.version()) {
      return null;
    }
    cacheVersion(next);
    return next.replayBytes() > 0 ? writeCheckpoint(next) : next;
  }

  /**
   * Makes {@code version} readable without any earlier object, and returns it with no deltas to
   * replay.
   */
  public Versioned<T> writeCheckpoint(Versioned<T> version) {
    byte[] state = type.encodeState(version.state());
    LogRecord record =
        new LogRecord(
            type.getFormatVersion(),
            version.version(),
            version.commitId(),
            0,
            ByteBuffer.wrap(state));
    store.putIfAbsent(
        directory.createKey(Kind.CHECKPOINT, version.version()), record.encodeRecord());
    Versioned<T> checkpointed = createCheckpointed(record, version.state());
    cachedVersion.compareAndSet(version, checkpointed);
    return checkpointed;
  }

  /**
   * Deletes what no version from {@code minVersion} on needs. Returns the number of deleted
   * objects.
   */
  public int deleteHistory(long minVersion) {
    List<Entry> checkpoints = directory.listEntries(Kind.CHECKPOINT);
    long boundary =
        checkpoints.stream()
            .filter(entry -> entry.version() <= minVersion)
            .mapToLong(Entry::version)
            .max()
            .orElse(0);
    if (boundary == 0) {
      return 0;
    }
    store.putIfAbsent(directory.createKey(Kind.BOUNDARY, boundary), new byte[0]);
    return deleteEntries(directory.listEntries(Kind.DELTA), boundary + 1)
        + deleteEntries(checkpoints, boundary)
        + deleteEntries(directory.listEntries(Kind.BOUNDARY), boundary);
  }

  /**
   * Returns false if the commit's history has been deleted, and throws if the store has another.
   */
  private boolean isInStore(long version, long commitId) {
    for (Kind kind : List.of(Kind.DELTA, Kind.CHECKPOINT)) {
      if (LogRecord.hasCommitId(store, directory.createKey(kind, version), commitId)) {
        return true;
      }
    }
    long boundary = directory.readBoundary();
    knownBoundary = boundary;
    if (boundary <= version) {
      throw store.createDamageError(directory.createKey(Kind.DELTA, version), OTHER_HISTORY);
    }
    return false;
  }

  private QueryException createExpiryError(long version) {
    return new QueryException(
        SqlState.SNAPSHOT_TOO_OLD,
        "version=%d of \"%s\" in segment store \"%s\" has been deleted"
            .formatted(version, directory.prefix(), store.getLocation()));
  }

  private int deleteEntries(List<Entry> entries, long endVersion) {
    List<Entry> expired = entries.stream().filter(entry -> entry.version() < endVersion).toList();
    expired.forEach(entry -> store.deleteObject(entry.object().key()));
    return expired.size();
  }

  private Versioned<T> readUpTo(long maxVersion) {
    Versioned<T> known = getCached();
    Versioned<T> result = replayLog(known, maxVersion);
    if (result != known) {
      stateChecker.accept(result.state());
    }
    return cacheVersion(result);
  }

  /** Returns the last version up to {@code maxVersion}, or the boundary's if that is above it. */
  private Versioned<T> replayLog(Versioned<T> known, long maxVersion) {
    Versioned<T> base = known.version() == 0 ? readCheckpoint(known, 0, maxVersion) : known;
    while (true) {
      Versioned<T> current = base;
      LogRecord record = null;
      while (current.version() < maxVersion
          && (record = readRecord(Kind.DELTA, current.version() + 1)) != null
          && record.parentId() == current.commitId()) {
        current =
            applyDelta(
                current,
                record,
                type.decodeDelta(record.payload().duplicate(), record.formatVersion()));
        record = null;
      }
      long boundary = base.version() >= maxVersion ? 0 : directory.readBoundary();
      if (boundary <= base.version()) {
        if (record != null) {
          throw store.createDamageError(
              directory.createKey(Kind.DELTA, record.version()), OTHER_HISTORY);
        }
        return current;
      }
      base = readCheckpoint(base, boundary, Math.max(boundary, maxVersion));
      if (base.version() < boundary && directory.readBoundary() == boundary) {
        throw store.createDamageError(directory.createKey(Kind.CHECKPOINT, boundary), "is missing");
      }
    }
  }

  /** Returns the last checkpoint between two inclusive versions, or else {@code fallback}. */
  private Versioned<T> readCheckpoint(Versioned<T> fallback, long minVersion, long maxVersion) {
    for (Entry entry : directory.listEntries(Kind.CHECKPOINT).reversed()) {
      if (entry.version() >= minVersion
          && entry.version() <= maxVersion
          && readRecord(Kind.CHECKPOINT, entry.version()) instanceof LogRecord record) {
        return createCheckpointed(
            record, type.decodeState(record.payload().duplicate(), record.formatVersion()));
      }
    }
    return fallback;
  }

  private @Nullable LogRecord readRecord(Kind kind, long version) {
    ObjectKey key = directory.createKey(kind, version);
    return LogRecord.readRecord(store, key, version, type.getFormatVersion());
  }

  private Versioned<T> applyDelta(Versioned<T> base, LogRecord record, D delta) {
    return new Versioned<>(
        record.version(),
        record.commitId(),
        type.applyDelta(base.state(), delta),
        base.replayBytes() + REQUEST_BYTES + record.payload().remaining());
  }

  private Versioned<T> createCheckpointed(LogRecord record, T state) {
    return new Versioned<>(
        record.version(),
        record.commitId(),
        state,
        -Math.max(MIN_REPLAY_BYTES, record.payload().remaining()));
  }

  private Versioned<T> cacheVersion(Versioned<T> version) {
    Versioned<T> result =
        cachedVersion.accumulateAndGet(
            version, (cached, offered) -> offered.version() > cached.version() ? offered : cached);
    ancestorIds.set((int) (result.version() % ANCESTOR_COUNT), result.commitId());
    return result;
  }
}
