package io.sluice.function.aggregate;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The signatures of the ranking and value functions, which exist only over a window. */
public final class WindowCatalog {
  public static final Set<String> NAMES =
      Set.of(
          "row_number",
          "rank",
          "dense_rank",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  private WindowCatalog() {}

  /** The types to which the binder coerces the arguments of a call, and the type of its result. */
  public record Signature(List<DataType> argumentTypes, DataType resultType) {}

  public static boolean hasFunction(String name) {
    return NAMES.contains(name);
  }

  /**
   * Resolves a call of a function for which {@link #hasFunction} is true.
   *
   * @param findCommonType unifies the value and the default of {@code lag} and {@code lead}
   * @throws QueryException with SQLSTATE 42883 if the function does not take such arguments
   */
  public static Signature resolveCall(
      String name,
      List<DataType> argumentTypes,
      Function<List<DataType>, DataType> findCommonType) {
    Signature signature = findSignature(name, argumentTypes, findCommonType);
    if (signature == null) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s(%s) does not exist"
              .formatted(
                  name,
                  argumentTypes.stream().map(String::valueOf).collect(Collectors.joining(", "))));
    }
    return signature;
  }

  private static @Nullable Signature findSignature(
      String name, List<DataType> types, Function<List<DataType>, DataType> findCommonType) {
    int count = types.size();
    return switch (name) {
      case "row_number", "rank", "dense_rank" ->
          count == 0 ? new Signature(types, DataType.BIGINT) : null;
      case "percent_rank", "cume_dist" -> count == 0 ? new Signature(types, DataType.DOUBLE) : null;
      case "ntile" ->
          count == 1 && isCount(types.getFirst())
              ? new Signature(List.of(DataType.BIGINT), DataType.INTEGER)
              : null;
      case "first_value", "last_value" ->
          count == 1 ? createValueSignature(types.getFirst(), count) : null;
      case "nth_value" ->
          count == 2 && isCount(types.get(1)) ? createValueSignature(types.getFirst(), 2) : null;
      case "lag", "lead" -> {
        if (count < 1 || count > 3 || (count > 1 && !isCount(types.get(1)))) {
          yield null;
        }
        DataType valueType =
            count == 3
                ? findCommonType.apply(List.of(types.getFirst(), types.getLast()))
                : types.getFirst();
        yield createValueSignature(valueType, count);
      }
      default -> null;
    };
  }

  /** Returns the first {@code argumentCount} parameters of (value, offset, default). */
  private static Signature createValueSignature(DataType valueType, int argumentCount) {
    DataType type = valueType.kind() == TypeKind.UNKNOWN ? DataType.TEXT : valueType;
    return new Signature(List.of(type, DataType.BIGINT, type).subList(0, argumentCount), type);
  }

  private static boolean isCount(DataType type) {
    return type.isInteger() || type.kind() == TypeKind.UNKNOWN;
  }
}
