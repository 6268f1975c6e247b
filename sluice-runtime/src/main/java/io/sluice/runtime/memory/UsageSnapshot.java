package io.sluice.runtime.memory;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The priorities and the memory of a pool's attempts at one time, on which decisions are based. */
final class UsageSnapshot {
  /** An attempt counts as at most this fraction of the admission limit, so several always run. */
  private static final int MIN_CONCURRENCY = 4;

  /**
   * One admitted attempt.
   *
   * @param bytes what it has reserved or pinned
   */
  record Holder(
      QueryMemory memory,
      MemoryOwner owner,
      MemoryPriority priority,
      boolean isDelivering,
      long bytes) {}

  private final List<Holder> holders = new ArrayList<>();
  private final long admissionLimitBytes;

  /** For each priority and tenant, the bytes that count toward {@code admissionLimitBytes}. */
  private final Map<MemoryPriority, Map<String, Long>> tenantBytes =
      new EnumMap<>(MemoryPriority.class);

  /** For each tenant, all that its attempts have reserved or pinned. */
  private final Map<String, Long> heldBytes = new HashMap<>();

  private final long[] priorityBytes = new long[MemoryPriority.values().length];
  private @Nullable MemoryOwner oldest;
  private @Nullable MemoryOwner oldestLight;

  UsageSnapshot(List<QueryMemory> attempts, long admissionLimitBytes) {
    this.admissionLimitBytes = admissionLimitBytes;
    attempts.forEach(this::addAttempt);
  }

  void addAttempt(QueryMemory memory) {
    MemoryOwner owner = memory.getOwner();
    Holder holder =
        new Holder(
            memory,
            owner,
            owner.getPriority(),
            owner.isDelivering(),
            memory.getGrantedBytes() + memory.getPinnedBytes());
    holders.add(holder);
    heldBytes.merge(owner.getTenant(), holder.bytes(), Long::sum);
    long chargedBytes = computeCharge(memory.getGrantedBytes());
    priorityBytes[holder.priority().ordinal()] += chargedBytes;
    tenantBytes
        .computeIfAbsent(holder.priority(), _ -> new HashMap<>())
        .merge(holder.owner().getTenant(), chargedBytes, Long::sum);
    if (holder.priority().isRunning() && isNoYounger(holder.owner(), oldest)) {
      oldest = holder.owner();
    }
    if (holder.priority() == MemoryPriority.LIGHT && isOldestLight(holder.owner())) {
      oldestLight = holder.owner();
    }
  }

  List<Holder> getHolders() {
    return holders;
  }

  /** Returns whether {@code owner} is the oldest admitted attempt that is not client-blocked. */
  boolean isOldest(MemoryOwner owner) {
    return owner.equals(oldest);
  }

  /** Returns whether no admitted light attempt is older than {@code owner}. */
  boolean isOldestLight(MemoryOwner owner) {
    return isNoYounger(owner, oldestLight);
  }

  /**
   * Returns what {@code tenant} holds at {@code priority} and in client-blocked attempts. Otherwise
   * each of its new cursors would go first, as soon as the last one has stalled.
   */
  long countCompetingBytes(MemoryPriority priority, String tenant) {
    return getTenantBytes(MemoryPriority.CLIENT_BLOCKED, tenant)
        + (priority == MemoryPriority.CLIENT_BLOCKED ? 0 : getTenantBytes(priority, tenant));
  }

  long getHeldBytes(String tenant) {
    return heldBytes.getOrDefault(tenant, 0L);
  }

  long getTenantBytes(MemoryPriority priority, String tenant) {
    return tenantBytes.getOrDefault(priority, Map.of()).getOrDefault(tenant, 0L);
  }

  /**
   * Returns whether a further attempt keeps those of its {@code priority} within the admission
   * limit, or those of its {@code tenant} within a fair share of that.
   */
  boolean allowsAdmission(MemoryPriority priority, String tenant, long minimumBytes) {
    long chargedBytes = computeCharge(minimumBytes);
    int tenantCount = tenantBytes.getOrDefault(priority, Map.of()).size();
    return priorityBytes[priority.ordinal()] + chargedBytes <= admissionLimitBytes
        || getTenantBytes(priority, tenant) + chargedBytes
            <= admissionLimitBytes / (tenantCount + 1);
  }

  /** Returns how many of an attempt's {@code bytes} count toward its tenant and its priority. */
  long computeCharge(long bytes) {
    return Math.min(bytes, admissionLimitBytes / MIN_CONCURRENCY);
  }

  private static boolean isNoYounger(MemoryOwner owner, @Nullable MemoryOwner other) {
    return other == null || owner.getArrivalOrder() <= other.getArrivalOrder();
  }
}
