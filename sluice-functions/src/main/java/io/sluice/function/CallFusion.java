package io.sluice.function;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.function.json.JsonExtraction;
import io.sluice.function.json.JsonFunctions;
import io.sluice.function.number.RoundingFunctions;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Replaces nested calls with equivalent ones that avoid a costly intermediate value. */
public final class CallFusion {
  /** By extraction operator, the one that returns JSON rather than text. */
  private static final Map<String, String> JSON_OPERATORS =
      Map.of("->", "->", "->>", "->", "#>", "#>", "#>>", "#>");

  /** The jsonb operators that validate their left operand and do not need its canonical form. */
  private static final Set<String> TESTING_OPERATORS = Set.of("@>", "?");

  private static final DataType PATH_TYPE = DataType.createArray(DataType.TEXT);
  private static final Expression EMPTY_PATH =
      new Constant(ArrayCodec.encodeArray(DataType.TEXT, List.of()), PATH_TYPE);

  private CallFusion() {}

  public static Expression fuseCalls(Expression expression) {
    return Expressions.rewriteBottomUp(
        expression, node -> node instanceof Call call ? fuseCall(call) : node);
  }

  private static Expression fuseCall(Call call) {
    if (call.arguments().isEmpty() || !(call.getArgument(0) instanceof Call inner)) {
      return call;
    }
    if (call.name().equals("floor") && inner.name().equals("/") && inner.type().isDecimal()) {
      return new Call(RoundingFunctions.FLOOR_QUOTIENT, inner.arguments(), call.type());
    }
    if (call.name().equals("round")
        && call.type().equals(DataType.NUMERIC)
        && inner.name().equals(FunctionNames.CAST)
        && inner.type().equals(DataType.NUMERIC)
        && inner.getArgument(0).type().equals(DataType.DOUBLE)) {
      Expression digitCount =
          call.arguments().size() > 1
              ? call.getArgument(1)
              : new Constant(Value.fromLong(0), DataType.INTEGER);
      return Expressions.createCall("round", call.type(), inner.getArgument(0), digitCount);
    }
    if (call.name().equals("subscript") && inner.type().kind() == TypeKind.JSONB) {
      Expression path = Expressions.createCall("array", PATH_TYPE, call.getArgument(1));
      return fuseCall(new Call("#>", List.of(inner, path), call.type()));
    }
    if (TESTING_OPERATORS.contains(call.name())
        && inner.name().equals(FunctionNames.CAST)
        && inner.type().kind() == TypeKind.JSONB) {
      Expression text =
          Expressions.createCall(FunctionNames.CAST, DataType.TEXT, inner.getArgument(0));
      return Expressions.createCall(
          JsonFunctions.TEXT_PREFIX + call.name(), call.type(), text, call.getArgument(1));
    }
    String jsonOperator = JSON_OPERATORS.get(call.name());
    return jsonOperator != null && inner.name().equals(FunctionNames.CAST)
        ? extractBeforeCast(call, inner, jsonOperator)
        : call;
  }

  /** Extraction validates the document by itself, and only its result needs the form of jsonb. */
  private static Expression extractBeforeCast(Call call, Call cast, String jsonOperator) {
    Expression document = cast.getArgument(0);
    if (cast.type().kind() != TypeKind.JSONB) {
      return Expressions.createCall(
          call.name(),
          call.type(),
          document.type().equals(DataType.TEXT) ? document : cast,
          call.getArgument(1));
    }
    // Only jsonb has an element in a scalar.
    if (call.getArgument(1).type().isInteger()
        || (!document.type().equals(DataType.TEXT) && !document.type().equals(DataType.JSON))) {
      return call;
    }
    Expression part =
        jsonOperator.equals("->")
            ? Expressions.createCall(jsonOperator, DataType.JSON, document, call.getArgument(1))
            : Expressions.createCall(
                JsonExtraction.JSONB_PATH_IN_TEXT,
                DataType.JSON,
                Expressions.createCall(FunctionNames.CAST, DataType.TEXT, document),
                call.getArgument(1));
    Expression canonical = Expressions.createCall(FunctionNames.CAST, DataType.JSONB, part);
    return call.name().equals(jsonOperator)
        ? canonical
        : Expressions.createCall("#>>", DataType.TEXT, canonical, EMPTY_PATH);
  }
}
