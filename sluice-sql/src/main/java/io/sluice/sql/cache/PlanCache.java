package io.sluice.sql.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.columnar.DataType;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.catalog.TenantRestriction;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans by shape, bounded by their estimated memory. Thread-safe; starts no threads. */
public final class PlanCache<P> {
  /** The most plans of one shape, which differ in pinned literals. The oldest is dropped. */
  private static final int MAX_VARIANT_COUNT = 32;

  /** Everything but pinned literals that a plan depends on. */
  public record Key(
      String shapeKey,
      List<DataType> placeholderTypes,
      long schemaVersion,
      TenantRestriction restriction) {}

  private final Cache<Key, List<CachedPlan<P>>> variants;

  public PlanCache(long capacityBytes) {
    this.variants =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((Key _, List<CachedPlan<P>> plans) ->
                (int)
                    Math.min(
                        plans.stream().mapToLong(CachedPlan::estimatedBytes).sum(),
                        Integer.MAX_VALUE))
            .build();
  }

  public @Nullable CachedPlan<P> findPlan(Key key, List<Literal> literals) {
    return findVariant(variants.getIfPresent(key), literals);
  }

  /**
   * Stores {@code plan} and returns it, unless another thread has stored one for {@code literals}.
   */
  public CachedPlan<P> storePlan(Key key, List<Literal> literals, CachedPlan<P> plan) {
    List<CachedPlan<P>> stored =
        variants
            .asMap()
            .merge(
                key,
                List.of(plan),
                (plans, added) ->
                    findVariant(plans, literals) != null
                        ? plans
                        : Stream.concat(added.stream(), plans.stream())
                            .limit(MAX_VARIANT_COUNT)
                            .toList());
    return Objects.requireNonNull(findVariant(stored, literals));
  }

  private @Nullable CachedPlan<P> findVariant(
      @Nullable List<CachedPlan<P>> plans, List<Literal> literals) {
    for (CachedPlan<P> plan : plans == null ? List.<CachedPlan<P>>of() : plans) {
      if (plan.matchesLiterals(literals)) {
        return plan;
      }
    }
    return null;
  }
}
