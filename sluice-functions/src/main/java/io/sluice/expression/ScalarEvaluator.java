package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.function.kernel.Vectors;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expression.Parameter;
import io.sluice.runtime.error.QueryException;
import org.jspecify.annotations.Nullable;

/** Computes a row-independent expression when the first row needs it. */
public final class ScalarEvaluator extends Evaluator {
  public static final Batch ONE_ROW = new Batch(1, new ColumnVector[0]);

  private final @Nullable CompiledExpression call;
  private @Nullable RunningCall runningCall;
  private @Nullable FlatVector scalar;
  private @Nullable FlatVector repeated;
  private @Nullable DictionaryVector encoded;

  /** The evaluators of {@link #call}, which exist until it has a value. */
  private record RunningCall(EvaluationContext.MemoryMark mark, Evaluator evaluator) {}

  /** Creates the evaluator of a constant or a parameter. */
  ScalarEvaluator(CompiledExpression expression, EvaluationContext context) {
    this(expression, context, null);
  }

  ScalarEvaluator(
      CompiledExpression expression, EvaluationContext context, @Nullable CompiledExpression call) {
    super(expression, context);
    this.call = call;
  }

  /** Repeats a string as a code, which is cheaper to produce, to copy and to group by. */
  @Override
  public ColumnVector evaluate(Batch batch) {
    FlatVector value = evaluateOperand(batch);
    if (!(value instanceof BytesVector) || batch.getRowCount() == 1) {
      return evaluateFlat(batch);
    }
    Dictionary dictionary = encoded == null ? new Dictionary(value, true) : encoded.getDictionary();
    if (encoded == null) {
      encoded = context.createCodeBuffer();
    }
    // Nothing ever writes the codes, so they are all zero.
    encoded.resetRows(dictionary, batch.getRowCount());
    return encoded;
  }

  @Override
  public FlatVector evaluateFlat(Batch batch) {
    FlatVector value = evaluateOperand(batch);
    if (batch.getRowCount() == 1) {
      return value;
    }
    if (repeated == null) {
      repeated = context.createBuffer(expression.getType());
    }
    if (repeated.getRowCount() != batch.getRowCount()) {
      Vectors.repeatValue(value, batch.getRowCount(), repeated);
    }
    return repeated;
  }

  @Override
  public FlatVector evaluateOperand(Batch batch) {
    if (scalar == null) {
      scalar = copyValue(call == null ? getLiteral() : evaluateCall(call));
    }
    return scalar;
  }

  private Value evaluateCall(CompiledExpression source) {
    if (runningCall == null) {
      runningCall = new RunningCall(context.markMemory(), source.createEvaluator(context));
    }
    RunningCall running = runningCall;
    FlatVector result;
    try {
      result = running.evaluator().evaluateOperand(ONE_ROW);
    } catch (QueryException exception) {
      // A caller may ignore the error and create other evaluators, which invalidates the mark.
      runningCall = null;
      throw exception;
    }
    runningCall = null;
    context.addCacheBytes(result.getUsedBytes());
    Value value = result.getValue(0);
    context.releaseMemory(running.mark());
    return value;
  }

  private FlatVector copyValue(Value value) {
    if (value instanceof Value.Bytes(byte[] bytes)) {
      context.addCacheBytes(bytes.length);
    }
    FlatVector copy = expression.getType().createVector();
    copy.appendValue(value);
    return copy;
  }

  private Value getLiteral() {
    return expression.getSource() instanceof Parameter parameter
        ? context.getParameter(parameter.index())
        : ((Constant) expression.getSource()).value();
  }
}
