package io.sluice.execution.aggregate.call;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.execution.aggregate.call.AggregateSpec.AccumulatorFactory;
import io.sluice.execution.aggregate.holistic.ElementStore;
import io.sluice.execution.aggregate.holistic.Finisher;
import io.sluice.execution.aggregate.holistic.HolisticAccumulator;
import io.sluice.execution.aggregate.holistic.RowElements;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.sort.SortOrder;
import io.sluice.execution.state.StateArena;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.Evaluator;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.function.aggregate.AggregateFunction;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.SortKey;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * {@code string_agg}, {@code array_agg} and the JSON aggregates. A row holds the arguments and then
 * the ORDER BY keys. The arguments order the rows that those keys leave tied, so that the result is
 * the same in every arrival order.
 */
final class CollectionFunctions {
  /** A result is built in a buffer that doubles, and is copied three times on its way out. */
  private static final int BYTES_PER_RESULT_BYTE = 5;

  /** The objects of a parsed document, as a multiple of its text. */
  private static final int BYTES_PER_PARSED_BYTE = 24;

  private CollectionFunctions() {}

  static AccumulatorFactory createFactory(AggregateFunction function, AggregateCall call) {
    List<DataType> types = new ArrayList<>(Expressions.getTypes(call.arguments()));
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : call.orderKeys()) {
      keys.add(key.withColumn(new ColumnReference(types.size(), key.column().type())));
      types.add(key.column().type());
    }
    for (int index = 0; index < call.arguments().size(); index++) {
      keys.add(SortKey.createAscending(new ColumnReference(index, types.get(index))));
    }
    SortOrder order = new SortOrder(types, keys);
    BiFunction<QueryContext, StateArena, Finisher> finisher =
        switch (function) {
          case STRING_AGG ->
              (_, arena) ->
                  new StringJoiner(Expressions.isRowIndependent(call.arguments().getLast()), arena);
          case ARRAY_AGG ->
              (_, _) -> new ArrayBuilder(types.getFirst(), types.getFirst().createVector());
          default -> compileJsonBuilder(call);
        };
    DataType valueType = types.getFirst();
    List<DataType> argumentTypes = Expressions.getTypes(call.arguments());
    boolean hasEqualValues =
        call.distinct() && !argumentTypes.stream().allMatch(DataType::hasBitwiseEquality);
    int minBytesPerRow =
        function == AggregateFunction.ARRAY_AGG && !hasEqualValues
            ? (int)
                ArrayBuilder.estimateBytes(
                    valueType.getLayout() == Layout.BYTES ? Integer.BYTES : Long.BYTES, 1)
            : 0;
    return (query, arena) -> {
      Finisher builder = new LargeResultGuard(finisher.apply(query, arena), minBytesPerRow, query);
      return new HolisticAccumulator(
          new RowElements(order, arena),
          hasEqualValues ? new DistinctFilter(builder, argumentTypes, arena) : builder,
          call.type(),
          arena);
    };
  }

  private static BiFunction<QueryContext, StateArena, Finisher> compileJsonBuilder(
      AggregateCall call) {
    DataType valueType = call.arguments().getLast().type();
    CompiledExpression conversion =
        ExpressionCompiler.compile(
            new Expression.Call(
                "to_json", List.of(new ColumnReference(0, valueType)), DataType.JSON));
    DataType keyType = call.arguments().getFirst().type();
    CompiledExpression keyConversion =
        call.arguments().size() == 2
            ? ExpressionCompiler.compile(
                keyType.equals(DataType.TEXT)
                    ? new ColumnReference(0, keyType)
                    : Expressions.createCall(
                        FunctionNames.CAST, DataType.TEXT, new ColumnReference(0, keyType)))
            : null;
    return (query, arena) ->
        new JsonBuilder(
            keyConversion == null
                ? null
                : new KeyReader(
                    arena.createVector(keyType),
                    keyConversion.createEvaluator(query, arena::reserveBytes)),
            call.type().equals(DataType.JSONB),
            call.name().equals(AggregateCatalog.JSON_ROW_AGG),
            valueType,
            conversion.createEvaluator(query, arena::reserveBytes),
            arena);
  }

  private static void appendRowBytes(BytesVector source, int row, TextBuffer target) {
    target.appendBytes(source.getData(), source.getOffset(row), source.getLength(row));
  }

  /**
   * Drops arguments that equal those before them but have other bits, such as 1.0 after 1 in jsonb.
   */
  private static final class DistinctFilter implements Finisher {
    private final Finisher builder;
    private final List<DataType> types;
    private final List<FlatVector> vectors;
    private final Value[] previous;
    private long keptCount;

    DistinctFilter(Finisher builder, List<DataType> types, StateArena arena) {
      this.builder = builder;
      this.types = types;
      this.vectors = types.stream().map(arena::createVector).toList();
      this.previous = new Value[types.size()];
    }

    @Override
    public long @Nullable [] startGroup(long rowCount) {
      keptCount = 0;
      return builder.startGroup(rowCount);
    }

    @Override
    public void addElements(
        ElementStore store, long[] elements, int start, int end, long firstRank) {
      for (int index = start; index < end; index++) {
        boolean isDistinct = keptCount == 0;
        for (int column = 0; column < previous.length; column++) {
          FlatVector vector = vectors.get(column);
          vector.clear();
          store.appendValue(elements[index], column, vector);
          Value current = vector.getValue(0);
          isDistinct =
              isDistinct
                  || ValueOrder.compareValues(types.get(column), previous[column], current) != 0;
          previous[column] = current;
        }
        if (isDistinct) {
          builder.addElements(store, elements, index, index + 1, keptCount++);
        }
      }
    }

    @Override
    public void appendResult(FlatVector target) {
      builder.appendResult(target);
    }

    @Override
    public long estimateResultBytes() {
      return builder.estimateResultBytes();
    }
  }

  private static final class StringJoiner implements Finisher {
    private final BytesVector parts;
    private final TextBuffer text = new TextBuffer();
    private final BytesVector delimiter;
    private final boolean hasOneDelimiter;

    StringJoiner(boolean hasOneDelimiter, StateArena arena) {
      this.parts = arena.createBytesVector();
      this.delimiter = arena.createBytesVector();
      this.hasOneDelimiter = hasOneDelimiter;
    }

    @Override
    public long @Nullable [] startGroup(long rowCount) {
      text.clear();
      return null;
    }

    @Override
    public void addElements(
        ElementStore store, long[] elements, int start, int end, long firstRank) {
      for (int index = start; index < end; index++) {
        parts.clear();
        if (index > start || firstRank > 0) {
          if (!hasOneDelimiter || delimiter.getRowCount() == 0) {
            delimiter.clear();
            store.appendValue(elements[index], 1, delimiter);
          }
          text.appendBytes(
              delimiter.getData(), 0, delimiter.isNull(0) ? 0 : delimiter.getDataLength());
        }
        store.appendValue(elements[index], 0, parts);
        text.appendBytes(parts.getData(), 0, parts.getDataLength());
      }
    }

    @Override
    public void appendResult(FlatVector target) {
      ((BytesVector) target).appendBytes(text.getBytes(), 0, text.getLength());
    }

    @Override
    public long estimateResultBytes() {
      return (long) BYTES_PER_RESULT_BYTE * text.getLength();
    }
  }

  private record ArrayBuilder(DataType elementType, FlatVector values) implements Finisher {

    @Override
    public long @Nullable [] startGroup(long rowCount) {
      values.clear();
      return null;
    }

    @Override
    public void addElements(
        ElementStore store, long[] elements, int start, int end, long firstRank) {
      for (int index = start; index < end; index++) {
        store.appendValue(elements[index], 0, values);
      }
    }

    @Override
    public void appendResult(FlatVector target) {
      for (int row = 0; elementType.element() != null && row < values.getRowCount(); row++) {
        checkSubarray(row);
      }
      ArrayCodec.appendArray(values, 0, values.getRowCount(), (BytesVector) target);
    }

    private void checkSubarray(int row) {
      if (values.isNull(row)) {
        throw new QueryException(
            SqlState.NULL_VALUE_NOT_ALLOWED, "cannot accumulate null arrays; use json_agg");
      }
      List<Integer> expected = ArrayCodec.listDimensions(elementType, values, 0);
      List<Integer> actual = ArrayCodec.listDimensions(elementType, values, row);
      if (actual.isEmpty() || !actual.equals(expected)) {
        throw new QueryException(
            SqlState.ARRAY_SUBSCRIPT_ERROR,
            actual.isEmpty()
                ? "cannot accumulate empty arrays; use json_agg"
                : "cannot accumulate arrays of different dimensions, %s and %s; use json_agg"
                    .formatted(expected, actual));
      }
    }

    @Override
    public long estimateResultBytes() {
      return estimateBytes(values.getUsedBytes(), values.getRowCount());
    }

    /** The vector doubles, and its array is copied once before the operator reserves its output. */
    static long estimateBytes(long vectorBytes, long elementCount) {
      return 2 * vectorBytes + 2 * (vectorBytes + Integer.BYTES * elementCount);
    }
  }

  /** Reads the keys of an object as text. */
  private record KeyReader(FlatVector keys, Evaluator conversion) {
    BytesVector readKeys(ElementStore store, long[] elements, int start, int end) {
      keys.clear();
      for (int index = start; index < end; index++) {
        store.appendValue(elements[index], 0, keys);
      }
      return (BytesVector)
          conversion.evaluateFlat(new Batch(end - start, new ColumnVector[] {keys}));
    }
  }

  /** Writes PostgreSQL's spacing for json, and converts that text for jsonb. */
  private static final class JsonBuilder implements Finisher {
    private final boolean object;
    private final boolean canonical;
    private final FlatVector values;
    private final Evaluator conversion;
    private final @Nullable KeyReader keyReader;
    private final TextBuffer text = new TextBuffer();

    /** Whether each element after the first is on its own line. */
    private final boolean startsLines;

    JsonBuilder(
        @Nullable KeyReader keyReader,
        boolean canonical,
        boolean wholeRows,
        DataType valueType,
        Evaluator conversion,
        StateArena arena) {
      this.keyReader = keyReader;
      this.object = keyReader != null;
      this.startsLines = wholeRows || (!object && valueType.kind() == TypeKind.ARRAY);
      this.canonical = canonical;
      this.values = arena.createVector(valueType);
      this.conversion = conversion;
    }

    @Override
    public long @Nullable [] startGroup(long rowCount) {
      text.clear();
      text.appendText(object ? "{ " : "[");
      return null;
    }

    @Override
    public long estimateResultBytes() {
      return (long) (canonical ? BYTES_PER_PARSED_BYTE : BYTES_PER_RESULT_BYTE) * text.getLength();
    }

    @Override
    public void appendResult(FlatVector target) {
      text.appendText(object ? " }" : "]");
      if (canonical) {
        Object document = JsonTree.parseJson(text.getBytes(), 0, text.getLength());
        text.clear();
        JsonTree.appendJsonb(document, text);
      }
      ((BytesVector) target).appendBytes(text.getBytes(), 0, text.getLength());
    }

    @Override
    public void addElements(
        ElementStore store, long[] elements, int start, int end, long firstRank) {
      int count = end - start;
      values.clear();
      for (int row = 0; row < count; row++) {
        store.appendValue(elements[start + row], object ? 1 : 0, values);
      }
      BytesVector members =
          (BytesVector) conversion.evaluateFlat(new Batch(count, new ColumnVector[] {values}));
      BytesVector keys = keyReader == null ? null : keyReader.readKeys(store, elements, start, end);
      for (int row = 0; row < count; row++) {
        text.appendText(firstRank + row == 0 ? "" : ", ");
        if (startsLines && firstRank + row > 0 && !members.isNull(row)) {
          text.appendText("\n ");
        }
        if (keys != null) {
          appendKey(keys, row);
        }
        if (members.isNull(row)) {
          text.appendText("null");
        } else {
          appendRowBytes(members, row, text);
        }
      }
    }

    private void appendKey(BytesVector keys, int row) {
      if (keys.isNull(row)) {
        throw new QueryException(
            SqlState.NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
      }
      JsonTree.appendString(keys.getData(), keys.getOffset(row), keys.getLength(row), text);
      text.appendText(" : ");
    }
  }
}
