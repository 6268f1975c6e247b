package io.sluice.sql.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.columnar.DataType;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.catalog.TenantRestriction;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Values derived from statements, by shape and pinned literals, bounded by their estimated memory.
 * Thread-safe; starts no threads.
 */
public final class ShapeCache<V> {
  /** The most values of one shape, which differ in pinned literals. The oldest is dropped. */
  private static final int MAX_VARIANT_COUNT = 256;

  /** Everything but pinned literals that a value depends on. */
  public record Key(
      String shapeKey,
      List<DataType> placeholderTypes,
      long schemaVersion,
      TenantRestriction restriction,
      List<String> searchPath,
      boolean appliesRewrites,
      @Nullable Set<Integer> requiredSubqueries) {}

  /**
   * A value for the statements of one shape that repeat {@code pinnedLiterals}.
   *
   * @param estimatedBytes the memory that the value and its key retain
   */
  public record Variant<V>(V value, List<Literal> pinnedLiterals, long estimatedBytes) {
    private boolean matchesLiterals(List<Literal> literals) {
      for (Literal pinned : pinnedLiterals) {
        if (!pinned.text().equals(literals.get(pinned.index()).text())) {
          return false;
        }
      }
      return true;
    }
  }

  private final Cache<Key, List<Variant<V>>> variantsByKey;

  public ShapeCache(long capacityBytes) {
    this.variantsByKey =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((Key _, List<Variant<V>> variants) ->
                (int)
                    Math.min(
                        variants.stream().mapToLong(Variant::estimatedBytes).sum(),
                        Integer.MAX_VALUE))
            .build();
  }

  public @Nullable V findValue(Key key, List<Literal> literals) {
    List<Variant<V>> variants = variantsByKey.getIfPresent(key);
    return variants == null ? null : findMatch(variants, literals);
  }

  /**
   * Returns the value, running {@code loader} without a lock if it is absent. The first result
   * wins.
   */
  public V loadValue(Key key, List<Literal> literals, Supplier<Variant<V>> loader) {
    V value = findValue(key, literals);
    if (value != null) {
      return value;
    }
    List<Variant<V>> stored =
        variantsByKey
            .asMap()
            .merge(
                key,
                List.of(loader.get()),
                (variants, added) ->
                    findMatch(variants, literals) != null
                        ? variants
                        : Stream.concat(added.stream(), variants.stream())
                            .limit(MAX_VARIANT_COUNT)
                            .toList());
    return Objects.requireNonNull(findMatch(stored, literals));
  }

  private @Nullable V findMatch(List<Variant<V>> variants, List<Literal> literals) {
    for (Variant<V> variant : variants) {
      if (variant.matchesLiterals(literals)) {
        return variant.value();
      }
    }
    return null;
  }
}
