package io.sluice.function;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.function.aggregate.PercentileSketch;
import io.sluice.function.array.ArrayFunctions;
import io.sluice.function.array.SeriesFunctions;
import io.sluice.function.cast.Casts;
import io.sluice.function.comparison.ComparisonFunctions;
import io.sluice.function.comparison.KeyNormalization;
import io.sluice.function.comparison.QuantifiedComparisons;
import io.sluice.function.json.JsonConstruction;
import io.sluice.function.json.JsonEditing;
import io.sluice.function.json.JsonExtraction;
import io.sluice.function.json.JsonFunctions;
import io.sluice.function.json.JsonPathFunctions;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Overload;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.TypeCoercion;
import io.sluice.function.kernel.TypeModifiers;
import io.sluice.function.number.ArithmeticFunctions;
import io.sluice.function.number.DecimalMath;
import io.sluice.function.number.MathFunctions;
import io.sluice.function.number.NumberTemplateFormatter;
import io.sluice.function.number.NumberTemplateParser;
import io.sluice.function.number.RoundingFunctions;
import io.sluice.function.number.ScaleFunctions;
import io.sluice.function.number.SizeFormatting;
import io.sluice.function.string.BitEncoding;
import io.sluice.function.string.Collations;
import io.sluice.function.string.EncodingFunctions;
import io.sluice.function.string.HashFunctions;
import io.sluice.function.string.LikeKernel;
import io.sluice.function.string.QuotingFunctions;
import io.sluice.function.string.RegexFunctions;
import io.sluice.function.string.StringFunctions;
import io.sluice.function.time.InfinityKernel;
import io.sluice.function.time.IntervalFunctions;
import io.sluice.function.time.TimeExtraction;
import io.sluice.function.time.TimeFunctions;
import io.sluice.function.time.TimeTemplateFormatter;
import io.sluice.function.time.TimeTemplateParser;
import io.sluice.function.time.TimeTruncation;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** All scalar and set-returning functions and operators, with PostgreSQL's overload resolution. */
public final class FunctionCatalog {
  public static final Registry REGISTRY = new Registry();

  static {
    ComparisonFunctions.registerFunctions(REGISTRY);
    RowCounts.registerFunctions(REGISTRY);
    PercentileSketch.registerFunctions(REGISTRY);
    RangeBounds.registerFunctions(REGISTRY);
    KeyNormalization.registerFunctions(REGISTRY);
    BitEncoding.registerFunctions(REGISTRY);
    ArithmeticFunctions.registerFunctions(REGISTRY);
    MathFunctions.registerFunctions(REGISTRY);
    DecimalMath.registerFunctions(REGISTRY);
    TypeModifiers.registerFunctions(REGISTRY);
    HashFunctions.registerFunctions(REGISTRY);
    ScaleFunctions.registerFunctions(REGISTRY);
    RoundingFunctions.registerFunctions(REGISTRY);
    SeriesFunctions.registerFunctions(REGISTRY);
    TimeFunctions.registerFunctions(REGISTRY);
    TimeTruncation.registerFunctions(REGISTRY);
    TimeExtraction.registerFunctions(REGISTRY);
    IntervalFunctions.registerFunctions(REGISTRY);
    StringFunctions.registerFunctions(REGISTRY);
    LikeKernel.registerFunctions(REGISTRY);
    RegexFunctions.registerFunctions(REGISTRY);
    EncodingFunctions.registerFunctions(REGISTRY);
    QuotingFunctions.registerFunctions(REGISTRY);
    TimeTemplateFormatter.registerFunctions(REGISTRY);
    TimeTemplateParser.registerFunctions(REGISTRY);
    NumberTemplateFormatter.registerFunctions(REGISTRY);
    NumberTemplateParser.registerFunctions(REGISTRY);
    ArrayFunctions.registerFunctions(REGISTRY);
    QuantifiedComparisons.registerFunctions(REGISTRY);
    JsonExtraction.registerFunctions(REGISTRY);
    JsonFunctions.registerFunctions(REGISTRY);
    JsonEditing.registerFunctions(REGISTRY);
    JsonPathFunctions.registerFunctions(REGISTRY);
    InputValidation.registerFunctions(REGISTRY);
    Collations.registerFunctions(REGISTRY);
    SizeFormatting.registerFunctions(REGISTRY);
    JsonConstruction.registerFunctions(REGISTRY);
  }

  /** An implementation with the argument types that it requires. */
  public record Binding(List<DataType> argumentTypes, Implementation implementation) {}

  private FunctionCatalog() {}

  public static boolean hasFunction(String name) {
    return name.equals(FunctionNames.COALESCE) || !REGISTRY.getOverloads(name).isEmpty();
  }

  public static boolean isSetReturning(String name) {
    List<Overload> overloads = REGISTRY.getOverloads(name);
    return !overloads.isEmpty()
        && overloads.getFirst().implementation() instanceof Implementation.SetReturning;
  }

  /**
   * Chooses the overload of a function, or of an operator that is named by its symbol.
   *
   * @param pinArgument called if the result type depends on the value of an argument. It returns
   *     that value if the argument is a literal, which a cached plan then depends on
   * @throws QueryException with SQLSTATE 42883 if no overload accepts the arguments
   */
  public static ResolvedFunction resolveCall(
      String name, List<DataType> argumentTypes, IntFunction<@Nullable Value> pinArgument) {
    if (name.equals(FunctionNames.COALESCE)) {
      DataType type = TypeCoercion.findCommonType("COALESCE", argumentTypes);
      return new ResolvedFunction(
          name, Collections.nCopies(argumentTypes.size(), type), type, false);
    }
    Overload.Match match = findBestMatch(name, argumentTypes);
    return new ResolvedFunction(
        name,
        getRequiredTypes(name, argumentTypes, match),
        match.getResultType(pinArgument),
        isSetReturning(name));
  }

  /** Returns the implementation of a call in a plan. */
  public static Binding bindCall(Call call) {
    List<DataType> types = Expressions.getTypes(call.arguments());
    if (call.name().equals(FunctionNames.CAST)) {
      return new Binding(types, Casts.getCast(types.getFirst(), call.type()));
    }
    Overload.Match match = findBestMatch(call.name(), types);
    Overload overload = match.overload();
    return new Binding(
        getRequiredTypes(call.name(), types, match),
        overload.computesWithDates()
            ? InfinityKernel.wrapImplementation(call.name(), overload.implementation())
            : overload.implementation());
  }

  private static List<DataType> getRequiredTypes(
      String name, List<DataType> arguments, Overload.Match match) {
    return ComparisonFunctions.isComparison(name)
        ? TypeCoercion.getComparedTypes(arguments, match.argumentTypes())
        : match.argumentTypes();
  }

  private static Overload.Match findBestMatch(String name, List<DataType> arguments) {
    Overload.Match best = findSameTypeOperator(name, arguments);
    if (best != null) {
      return best;
    }
    long bestScore = -1;
    for (Overload overload : REGISTRY.getOverloads(name)) {
      Overload.Match match = overload.matchArguments(arguments);
      if (match != null && match.computeScore(arguments) > bestScore) {
        best = match;
        bestScore = match.computeScore(arguments);
      }
    }
    if (best == null) {
      throw createUndefinedError(name, arguments);
    }
    return best;
  }

  /** A binary operator first assumes that an unknown operand has the type of the other one. */
  private static Overload.@Nullable Match findSameTypeOperator(
      String name, List<DataType> arguments) {
    int unknownIndex = arguments.indexOf(DataType.UNKNOWN);
    if (!isOperator(name) || arguments.size() != 2 || unknownIndex < 0) {
      return null;
    }
    DataType known = arguments.get(1 - unknownIndex);
    for (Overload overload : REGISTRY.getOverloads(name)) {
      Overload.Match match = overload.matchArguments(arguments);
      if (match != null
          && match.argumentTypes().stream()
              .allMatch(type -> TypeCoercion.isSameKind(type, known))) {
        return match;
      }
    }
    return null;
  }

  private static boolean isOperator(String name) {
    return !Character.isJavaIdentifierPart(name.charAt(name.length() - 1));
  }

  private static QueryException createUndefinedError(String name, List<DataType> arguments) {
    if (!hasFunction(name) && MissingFeatures.isFunction(name)) {
      return QueryException.createUnsupported(
          (isOperator(name) ? "operator " : "function ") + name);
    }
    List<String> typeNames =
        arguments.stream()
            .map(type -> type.kind() == TypeKind.DECIMAL ? "numeric" : type.toString())
            .toList();
    String message =
        isOperator(name)
            ? "operator does not exist: %s%s %s"
                .formatted(
                    typeNames.size() == 2 ? typeNames.getFirst() + " " : "",
                    name,
                    typeNames.getLast())
            : "function %s(%s) does not exist".formatted(name, String.join(", ", typeNames));
    return new QueryException(SqlState.UNDEFINED_FUNCTION, message);
  }
}
