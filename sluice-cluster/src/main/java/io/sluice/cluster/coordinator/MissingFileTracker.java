package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.source.FilePart;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workers that report 58P01 although no file of one query has changed, as one without its
 * data volume does. Confined to the query's mailbox.
 */
final class MissingFileTracker {
  private final Set<Member> excludedWorkers = new HashSet<>();

  /** The worker whose error has not been compared with a later snapshot yet. */
  private @Nullable Member reportingWorker;

  /** The query's file parts at that error. Unlike splits, ids retain no metadata of old files. */
  private long[] previousVersionIds = {};

  Set<Member> getExcludedWorkers() {
    return excludedWorkers;
  }

  /** Records that {@code worker} has reported 58P01 in an attempt that read {@code splits}. */
  void recordMissingFile(Member worker, List<List<Split>> splits) {
    reportingWorker = worker;
    previousVersionIds = streamVersionIds(splits).toArray();
  }

  /**
   * Excludes the reporting worker if the refreshed {@code splits} still have all file versions of
   * the failed attempt. Otherwise all exclusions end, because earlier refreshes may have missed the
   * change.
   */
  void recordSnapshot(List<List<Split>> splits) {
    Member worker = reportingWorker;
    if (worker == null) {
      return;
    }
    long[] versionIds = streamVersionIds(splits).sorted().toArray();
    if (Arrays.stream(previousVersionIds)
        .allMatch(id -> Arrays.binarySearch(versionIds, id) >= 0)) {
      excludedWorkers.add(worker);
    } else {
      excludedWorkers.clear();
    }
    reportingWorker = null;
    previousVersionIds = new long[0];
  }

  private static LongStream streamVersionIds(List<List<Split>> splits) {
    // The splits of all buckets and shards share a manifest's list of parts.
    Set<List<FilePart>> partLists = Collections.newSetFromMap(new IdentityHashMap<>());
    splits.stream()
        .flatMap(List::stream)
        .flatMap(split -> split.manifests().stream())
        .forEach(manifest -> partLists.add(manifest.parts()));
    return partLists.stream().flatMap(List::stream).mapToLong(FilePart::versionId);
  }
}
