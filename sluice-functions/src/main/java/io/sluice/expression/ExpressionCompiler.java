package io.sluice.expression;

import static io.sluice.plan.Expressions.convertType;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.function.CallFusion;
import io.sluice.function.FunctionCatalog;
import io.sluice.function.comparison.Comparison;
import io.sluice.function.kernel.Implementation;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds the calls of an expression to their implementations, and chooses its evaluators. */
public final class ExpressionCompiler {
  private static final Set<String> CHEAP_OPERATORS = Set.of("+", "-", "*", FunctionNames.CAST);

  /** Blending costs each branch for all rows, and branching about six passes in all. */
  private static final int MAX_BLENDED_BRANCHES = 8;

  /** Where in the tree a subexpression is. */
  private enum Scope {
    ROWS,
    /** Below a node that may be evaluated for each combination of codes. */
    COMBINATIONS,
    /** Below a node that is evaluated for each dictionary code. */
    CODES,
    /** Below a node that is evaluated once. */
    SCALAR
  }

  private ExpressionCompiler() {}

  public static CompiledExpression compile(Expression expression) {
    return compileNode(CallFusion.fuseCalls(expression), Scope.ROWS);
  }

  /**
   * Compiles the predicate of a filter, whose conjuncts see only the rows for which the earlier
   * ones are TRUE. A predicate of one column is computed as a value for each code, and that would
   * continue after NULL.
   */
  public static CompiledExpression compileFilter(Expression predicate) {
    Expression guarded = guardDisjuncts(predicate);
    CompiledExpression compiled = compile(guarded);
    return !Expressions.isCall(guarded, FunctionNames.AND)
            || compiled.getColumnIndexes().length > 1
            || compiled.isSpeculable()
            || (guarded instanceof Call call && hasPrefilter(call))
        ? compiled
        : compile(stopAtNull(guarded));
  }

  /** The operands of OR are computed as values too, although a filter needs only TRUE. */
  private static Expression guardDisjuncts(Expression predicate) {
    boolean isDisjunction = Expressions.isCall(predicate, FunctionNames.OR);
    if (!(predicate instanceof Call call)
        || !(isDisjunction || call.name().equals(FunctionNames.AND))) {
      return predicate;
    }
    List<Expression> operands = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      Expression operand = guardDisjuncts(argument);
      boolean hasGuardedConjunct =
          isDisjunction
              && Expressions.splitConjuncts(operand).stream()
                  .skip(1)
                  .anyMatch(conjunct -> !compile(conjunct).isSpeculable());
      operands.add(hasGuardedConjunct ? stopAtNull(operand) : operand);
    }
    return new Call(call.name(), operands, call.type());
  }

  /** Returns {@code conjunction} with FALSE instead of NULL in all conjuncts but the last. */
  private static Expression stopAtNull(Expression conjunction) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(conjunction));
    for (int index = 0; index < conjuncts.size() - 1; index++) {
      conjuncts.set(
          index,
          Expressions.createPredicate(
              FunctionNames.COALESCE, conjuncts.get(index), Expressions.FALSE));
    }
    return Expressions.combineConjuncts(conjuncts);
  }

  public static List<CompiledExpression> compileAll(List<? extends Expression> expressions) {
    return expressions.stream().map(ExpressionCompiler::compile).toList();
  }

  /** Returns the arguments of {@code call}, converted to the types that its overload requires. */
  static List<Expression> convertArguments(Call call, FunctionCatalog.Binding binding) {
    return IntStream.range(0, call.arguments().size())
        .mapToObj(index -> convertType(call.getArgument(index), binding.argumentTypes().get(index)))
        .toList();
  }

  private static List<CompiledExpression> compileNodes(
      List<? extends Expression> expressions, Scope scope) {
    List<CompiledExpression> compiled = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      compiled.add(compileNode(expression, scope));
    }
    return compiled;
  }

  private static CompiledExpression compileNode(Expression expression, Scope scope) {
    int[] columns =
        Expressions.collectColumns(expression).stream()
            .mapToInt(ColumnReference::index)
            .distinct()
            .toArray();
    if (!(expression instanceof Call call)) {
      boolean scalar = columns.length == 0;
      return new CompiledExpression(
          expression, columns, scalar, true, scalar ? ScalarEvaluator::new : ColumnEvaluator::new);
    }
    // A prefilter must not see the dictionary entries of other rows, whose errors would disable it.
    if (scope == Scope.SCALAR || Expressions.isVolatile(call) || hasPrefilter(call)) {
      return compileCall(call, columns, scope);
    }
    if (columns.length > 1) {
      boolean combinesCodes = scope == Scope.ROWS && call.type().equals(DataType.TEXT);
      CompiledExpression inner =
          compileCall(call, columns, combinesCodes ? Scope.COMBINATIONS : scope);
      return combinesCodes
          ? new CompiledExpression(
              call,
              columns,
              false,
              inner.isSpeculable(),
              (_, context) -> new CombinedCodeEvaluator(inner, context))
          : inner;
    }
    if (columns.length == 0) {
      CompiledExpression inner = compileCall(call, columns, Scope.SCALAR);
      return new CompiledExpression(
          call, columns, true, true, (self, context) -> new ScalarEvaluator(self, context, inner));
    }
    if (NumericEvaluator.isLinearArithmetic(call) && NumericEvaluator.isCheap(call)) {
      return compileCall(call, columns, scope);
    }
    CompiledExpression inner = compileCall(call, columns, Scope.CODES);
    if (scope == Scope.CODES || inner.getSource() instanceof ColumnReference) {
      return inner;
    }
    CompiledExpression perCode = compileForColumn(call, inner, columns);
    return MappingEvaluator.acceptsCall(call)
        ? new CompiledExpression(
            call,
            columns,
            false,
            inner.isSpeculable(),
            (self, context) -> new MappingEvaluator(self, context, perCode))
        : perCode;
  }

  /** Adds the evaluators that use the encoding of the only column within one query. */
  private static CompiledExpression compileForColumn(
      Call call, CompiledExpression inner, int[] columns) {
    if (NullTestEvaluator.acceptsCall(call)) {
      return new CompiledExpression(
          call,
          columns,
          false,
          true,
          (self, context) -> new NullTestEvaluator(self, context, inner));
    }
    if (isTextWithDefault(call)) {
      CompiledExpression perCode = cacheByCode(call, inner);
      CompiledExpression defaultValue = compileNode(call.getArgument(1), Scope.SCALAR);
      return new CompiledExpression(
          call,
          columns,
          false,
          inner.isSpeculable(),
          (self, context) -> new DefaultValueEvaluator(self, context, perCode, defaultValue));
    }
    return cacheByCode(
        call,
        DayTextEvaluator.splitCall(call) instanceof DayTextEvaluator.Parts parts
            ? new CompiledExpression(
                call,
                columns,
                false,
                false,
                (_, context) -> new DayTextEvaluator(context, inner, parts))
            : inner);
  }

  /**
   * Compiles {@code call}, which reads only column 0, without changing how it reads that column.
   */
  static CompiledExpression compilePerCode(Call call) {
    return cacheByCode(call, compileCall(call, new int[] {0}, Scope.CODES));
  }

  private static CompiledExpression cacheByCode(Call call, CompiledExpression inner) {
    boolean encodesIntegers = IntegerRangeEvaluator.acceptsCall(call);
    return new CompiledExpression(
        call,
        inner.getColumnIndexes(),
        false,
        inner.isSpeculable(),
        (self, context) -> {
          Evaluator perCode =
              self.getType().getLayout() == Layout.INT64
                  ? new CodeTableEvaluator(self, context, inner)
                  : new DerivedDictionaryEvaluator(self, context, inner);
          return encodesIntegers ? new IntegerRangeEvaluator(self, context, perCode) : perCode;
        });
  }

  private static CompiledExpression compileCall(Call call, int[] columns, Scope scope) {
    return switch (call.name()) {
      case FunctionNames.AND, FunctionNames.OR -> {
        List<CompiledExpression> operands = compileNodes(call.arguments(), scope);
        boolean conjunction = call.name().equals(FunctionNames.AND);
        yield new CompiledExpression(
            call,
            columns,
            false,
            areSpeculable(operands) && !hasConditionalScalarCall(call),
            (self, context) -> new LogicalEvaluator(self, context, operands, conjunction));
      }
      case FunctionNames.CASE, FunctionNames.COALESCE -> compileConditional(call, columns, scope);
      case FunctionNames.PREFILTER -> {
        CompiledExpression test = compileNode(call.getArgument(0), scope);
        CompiledExpression fallback = compile(Expressions.TRUE);
        yield new CompiledExpression(
            call,
            columns,
            false,
            false,
            (self, context) ->
                new OptimisticEvaluator(
                    self,
                    context,
                    test.createEvaluator(context),
                    () -> fallback.createEvaluator(context)));
      }
      case FunctionNames.TRY -> {
        CompiledExpression argument = compileNode(call.getArgument(0), scope);
        yield new CompiledExpression(
            call,
            columns,
            false,
            false,
            (self, context) -> new TryEvaluator(self, context, argument));
      }
      case FunctionNames.SKIPPED_SUBQUERY -> {
        int index = (int) ((Expression.Constant) call.getArgument(0)).value().toLong();
        yield new CompiledExpression(
            call,
            columns,
            false,
            false,
            (self, context) -> new SkippedSubqueryEvaluator(self, context, index));
      }
      default -> compileFunction(call, columns, scope);
    };
  }

  private static CompiledExpression compileConditional(Call call, int[] columns, Scope scope) {
    List<CompiledExpression> conditions = new ArrayList<>();
    List<CompiledExpression> results = new ArrayList<>();
    int argumentCount = call.arguments().size();
    for (int index = 0; index < argumentCount; index++) {
      Expression argument = call.getArgument(index);
      if (call.name().equals(FunctionNames.CASE) && index % 2 == 0 && index + 1 < argumentCount) {
        conditions.add(compileNode(argument, scope));
      } else {
        results.add(compileNode(convertType(argument, call.type()), scope));
      }
    }
    List<CompiledExpression> parts = Stream.concat(conditions.stream(), results.stream()).toList();
    boolean blends =
        call.type().getLayout() == Layout.INT64
            && results.size() <= MAX_BLENDED_BRANCHES
            && parts.stream()
                .allMatch(part -> part.isSpeculable() || isArithmetic(part.getSource()));
    CompiledExpression general =
        new CompiledExpression(
            call,
            columns,
            false,
            blends && areSpeculable(parts) && !hasConditionalScalarCall(call),
            (self, context) -> {
              Supplier<Evaluator> branching =
                  () -> new BranchingEvaluator(self, context, conditions, results);
              return blends
                  ? new OptimisticEvaluator(
                      self,
                      context,
                      new BlendingEvaluator(self, context, conditions, results),
                      branching)
                  : branching.get();
            });
    return parts.stream()
                .allMatch(part -> part.isSpeculable() || NumericEvaluator.isCheap(part.getSource()))
            && !results.stream().allMatch(CompiledExpression::isScalar)
        ? NumericEvaluator.accelerateCall(general, conditions, results)
        : general;
  }

  private static CompiledExpression compileFunction(Call call, int[] columns, Scope scope) {
    FunctionCatalog.Binding binding = FunctionCatalog.bindCall(call);
    List<CompiledExpression> arguments = compileNodes(convertArguments(call, binding), scope);
    return switch (binding.implementation()) {
      case Implementation.Identity _ -> arguments.getFirst();
      case Implementation.Scalar function -> {
        CallSite site =
            new CallSite(arguments, binding.argumentTypes(), call.type(), function.strict());
        CompiledExpression general =
            new CompiledExpression(
                call,
                columns,
                false,
                function.speculable() && areSpeculable(arguments),
                (self, context) ->
                    new CallEvaluator(self, context, site, function.kernelFactory().get()));
        yield NumericEvaluator.accelerateCall(general, List.of(), arguments);
      }
      case Implementation.SetReturning _ ->
          throw QueryException.createUnsupported(
              "set-returning function " + call.name() + " in this position");
    };
  }

  /** Returns whether {@code call} is a cheap operator on values of a fixed size. */
  static boolean isCheapOperator(Call call) {
    return (CHEAP_OPERATORS.contains(call.name())
            || call.name().equals(FunctionNames.IS_NULL)
            || Comparison.findBySymbol(call.name()) != null)
        && call.type().getLayout() != Layout.BYTES
        && call.arguments().stream().allMatch(each -> each.type().getLayout() != Layout.BYTES);
  }

  /** Returns whether {@code expression} is cheap arithmetic on columns, although it may fail. */
  private static boolean isArithmetic(Expression expression) {
    return expression.type().getLayout() == Layout.INT64
        && (!(expression instanceof Call call)
            || (CHEAP_OPERATORS.contains(call.name())
                && call.arguments().stream().allMatch(ExpressionCompiler::isArithmetic)));
  }

  private static boolean isTextWithDefault(Call call) {
    return call.name().equals(FunctionNames.COALESCE)
        && Expressions.getTypes(call.arguments()).equals(List.of(DataType.TEXT, DataType.TEXT))
        && call.getArgument(0) instanceof ColumnReference
        && (call.getArgument(1) instanceof Expression.Constant
            || call.getArgument(1) instanceof Expression.Parameter);
  }

  /**
   * Returns whether only some rows of {@code conditional} reach a row-independent call. Such a call
   * fails for all rows or for none, but the conditional does not.
   */
  private static boolean hasConditionalScalarCall(Call conditional) {
    return conditional.arguments().stream().skip(1).anyMatch(ExpressionCompiler::hasScalarCall);
  }

  private static boolean hasScalarCall(Expression expression) {
    return expression instanceof Call call
        && (Expressions.isRowIndependent(call)
            || call.arguments().stream().anyMatch(ExpressionCompiler::hasScalarCall));
  }

  private static boolean hasPrefilter(Call call) {
    return Expressions.splitConjuncts(call).stream()
        .anyMatch(conjunct -> Expressions.isCall(conjunct, FunctionNames.PREFILTER));
  }

  private static boolean areSpeculable(List<CompiledExpression> expressions) {
    return expressions.stream().allMatch(CompiledExpression::isSpeculable);
  }
}
