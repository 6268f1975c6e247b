package io.sluice.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.TestManifests;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.TestMembers;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.source.Manifest;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissingFileTrackerTest {
  private final List<Member> workers = TestMembers.createWorkers(2, 1);
  private final MissingFileTracker tracker = new MissingFileTracker();

  @Test
  void excludesEachReportingWorkerIfFilesAreUnchangedOrAdded() {
    tracker.recordMissingFile(workers.getFirst(), createSplits(3, 1));
    tracker.recordSnapshot(createSplits(3, 1));
    assertThat(tracker.getExcludedWorkers()).containsExactly(workers.getFirst());
    tracker.recordMissingFile(workers.getLast(), createSplits(3, 1));
    tracker.recordSnapshot(createSplits(3, 2, 1));
    assertThat(tracker.getExcludedWorkers()).containsExactlyInAnyOrderElementsOf(workers);
  }

  @Test
  void excludesNoWorkerIfFileWasReplaced() {
    tracker.recordMissingFile(workers.getFirst(), createSplits(1, 2));
    tracker.recordSnapshot(createSplits(1, 3));
    assertThat(tracker.getExcludedWorkers()).isEmpty();
    tracker.recordSnapshot(createSplits(1, 3));
    assertThat(tracker.getExcludedWorkers()).isEmpty();
  }

  @Test
  void endsExclusionsIfLaterRefreshFindsDeletion() {
    tracker.recordMissingFile(workers.getFirst(), createSplits(1, 2));
    tracker.recordSnapshot(createSplits(1, 2));
    tracker.recordMissingFile(workers.getLast(), createSplits(1, 2));
    tracker.recordSnapshot(createSplits(1));
    assertThat(tracker.getExcludedWorkers()).isEmpty();
  }

  private static List<List<Split>> createSplits(long... versionIds) {
    List<Manifest> manifests =
        Arrays.stream(versionIds).mapToObj(id -> TestManifests.createManifest(id, 0)).toList();
    return List.of(List.of(new Split(manifests, null, Split.ALL_BUCKETS, 1, 0)));
  }
}
