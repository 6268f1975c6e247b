package io.sluice.execution.reuse;

import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.scan.ScanInputs;
import io.sluice.storage.cache.group.StateRecords;
import io.sluice.storage.cache.resource.StateStore;
import io.sluice.storage.scan.CacheReader;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.Interval;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One execution's access to the stored states of a fragment. One thread at a time uses it. */
final class StoredStates {
  private final StateCache cache;
  private final FragmentKey key;
  private final QueryContext query;
  private StateStore.@Nullable FragmentName name;

  StoredStates(StateCache cache, FragmentKey key, QueryContext query) {
    this.cache = cache;
    this.key = key;
    this.query = query;
  }

  /** Returns whether this process or an earlier one has stored a state of the fragment. */
  boolean hasStates() {
    return findStore() instanceof StateStore store
        && store.getUsedBytes() > 0
        && store.hasFragment(getName().digest());
  }

  /**
   * Returns the records among which that of {@code span} would be, or null if it is never stored.
   */
  @Nullable StateRecords findRecords(Span span) {
    return span.getRowCount() >= cache.getMinStoredRowCount() && findStore() != null
        ? span.run().findStateRecords(getName(), span.rows().sides())
        : null;
  }

  /**
   * Starts storing the {@code state} of a span whose run is taken, unless too many writes are
   * pending. The future completes whatever the outcome.
   */
  CompletableFuture<?> startWrite(Span span, PartialState state) {
    StateRecords records = state.isRejected() ? null : findRecords(span);
    long maxBytes = StateCodec.countMaxBytes(state);
    Runnable releaseAction = records == null ? null : cache.tryReserveWrite(maxBytes);
    if (records == null || releaseAction == null) {
      return CompletableFuture.allOf();
    }
    List<DictionaryDomain> domains = records.getDomains();
    List<Runnable> unpinActions = TaskQueue.pinDictionaries(domains);
    Interval rows = span.getInterval();
    return CompletableFuture.runAsync(
            () -> {
              if (unpinActions.size() == domains.size()) {
                records.writeState(
                    rows, maxBytes, output -> StateCodec.encodeState(state, domains, output));
              }
            },
            write -> query.getIoExecutor().execute(null, write))
        .whenComplete((_, _) -> {
          unpinActions.forEach(Runnable::run);
          releaseAction.run();
        });
  }

  private @Nullable StateStore findStore() {
    return key.isStorable()
            && query.getService(ScanInputs.class).getReader() instanceof CacheReader reader
        ? reader.cache().findStateStore()
        : null;
  }

  private StateStore.FragmentName getName() {
    if (name == null) {
      String tenant = query.getTaskGroup().getTenant();
      name =
          new StateStore.FragmentName(
              key.computeDigest(),
              () -> FragmentLabel.createLabel(key.definition(), tenant).encode());
    }
    return name;
  }
}
