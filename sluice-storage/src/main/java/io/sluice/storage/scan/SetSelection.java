package io.sluice.storage.scan;

import io.sluice.columnar.Value;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.SourceSet;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of one source set that a worker's splits cover: tenants, buckets, or else all. */
final class SetSelection {
  private static final List<SegmentRequest> WHOLE =
      List.of(new SegmentRequest(new SegmentKey.Whole(), null));

  private final SourceSet sourceSet;
  private final List<SegmentRequest> tenantRequests = new ArrayList<>(1);
  private @Nullable BitSet buckets;

  private SetSelection(SourceSet sourceSet) {
    this.sourceSet = sourceSet;
  }

  /** Merges the {@code splits} of one scan by source set, in the order of first occurrence. */
  static List<SetSelection> mergeSplits(List<Split> splits) {
    List<SetSelection> selections = new ArrayList<>();
    Map<Long, SetSelection> selectionsById = new HashMap<>();
    for (Split split : splits) {
      for (SourceSet set : split.sourceSets()) {
        SetSelection selection = splits.size() == 1 ? null : selectionsById.get(set.id());
        if (selection == null) {
          selection = new SetSelection(set);
          selections.add(selection);
          if (splits.size() > 1) {
            selectionsById.put(set.id(), selection);
          }
        }
        selection.addSplit(split);
      }
    }
    return selections;
  }

  SourceSet getSourceSet() {
    return sourceSet;
  }

  boolean listsTenants() {
    return !tenantRequests.isEmpty();
  }

  /** Returns the selected buckets, or null if the selection is not by bucket. */
  @Nullable BitSet getBuckets() {
    return buckets;
  }

  /** Lists the segments of a selection that is not by bucket. */
  List<SegmentRequest> listRequests() {
    return listsTenants() ? tenantRequests : WHOLE;
  }

  private void addSplit(Split split) {
    Value tenant = split.tenant();
    if (tenant != null) {
      tenantRequests.add(new SegmentRequest(new SegmentKey.Tenant(tenant), tenant));
    } else if (split.bucket() != Split.ALL_BUCKETS) {
      if (buckets == null) {
        buckets = new BitSet(TenantBuckets.COUNT);
      }
      buckets.set(split.bucket());
    }
  }
}
