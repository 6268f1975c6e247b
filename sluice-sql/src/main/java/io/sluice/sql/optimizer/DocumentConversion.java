package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.function.json.JsonExtraction;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Expand;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Recursion;
import io.sluice.sql.logical.LogicalPlan.Scan;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.Window;
import io.sluice.sql.logical.LogicalPlan.WithReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds the conversion of a table's JSON documents, which are stored as written, to {@code jsonb}.
 * In a bound plan, the scan returns {@code jsonb}, so names, grouping keys and tie-breakers never
 * depend on the stored text. Here the scan returns that text instead, and each expression that
 * reads the document casts it. The results are equal, because the cast is deterministic and returns
 * NULL exactly for NULL, and an outer join replaces the text with NULL where it would replace the
 * document. A node that needs the document as a column gets a projection below it.
 *
 * <p>A document that {@code jsonb} cannot hold fails only the statements that use its value, so a
 * mere tie-breaker is a separate column that is NULL for it.
 */
final class DocumentConversion {
  private final ColumnAllocator allocator;
  private final CardinalityEstimator estimator;

  /** The stored column of each document that no node has defined yet. Inputs are visited first. */
  private final Map<ColumnReference, ColumnReference> storedByDocument = new LinkedHashMap<>();

  /** The columns that a projection defines as NULL. */
  private final Set<ColumnReference> nullColumns = new HashSet<>();

  private DocumentConversion(ColumnAllocator allocator, CardinalityEstimator estimator) {
    this.allocator = allocator;
    this.estimator = estimator;
  }

  static LogicalPlan addConversions(
      LogicalPlan root,
      List<ColumnReference> outputs,
      ColumnAllocator allocator,
      CardinalityEstimator estimator) {
    DocumentConversion pass = new DocumentConversion(allocator, estimator);
    // The result has every row of such a sort, and every document that breaks its ties.
    LogicalPlan rewritten =
        root instanceof Sort sort
            ? pass.defineReadDocuments(Plans.replaceInput(sort, pass.rewritePlan(sort.input())))
            : pass.rewritePlan(root);
    return pass.defineDocuments(rewritten, outputs);
  }

  private LogicalPlan rewritePlan(LogicalPlan plan) {
    if (plan instanceof Scan scan) {
      return readStoredColumns(scan);
    }
    if (plan instanceof Limit limit && limit.input() instanceof Sort sort) {
      LogicalPlan input = keepCandidateRows(rewritePlan(sort.input()), sort, limit);
      return Plans.replaceInput(limit, rewriteNode(Plans.replaceInput(sort, input)));
    }
    return rewriteNode(PlanRewriter.mapInputs(plan, this::rewritePlan));
  }

  private Scan readStoredColumns(Scan scan) {
    List<ColumnReference> outputs = new ArrayList<>(scan.outputs());
    for (int index = 0; index < outputs.size(); index++) {
      if (!outputs.get(index).type().equals(scan.columns().get(index).type())) {
        outputs.set(index, allocateStoredColumn(outputs.get(index)));
      }
    }
    return new Scan(scan.tableName(), scan.columns(), outputs);
  }

  /** If documents only break the ties of a short page, converts those of the first ranks alone. */
  private LogicalPlan keepCandidateRows(LogicalPlan input, Sort sort, Limit limit) {
    if (!(limit.limit() instanceof Expression rowCount)
        || sort.keys().isEmpty()
        || sort.tieBreakers().stream().noneMatch(storedByDocument::containsKey)
        || sort.keys().stream().anyMatch(key -> storedByDocument.containsKey(key.column()))
        || Plans.isCorrelated(input)
        || Plans.dependsOnIteration(input)) {
      return input;
    }
    Filter firstRows =
        SubqueryPostponement.keepFirstRanks(
            input, sort.keys(), limit.offset(), rowCount, allocator);
    Expression lastRank = Objects.requireNonNull(SubqueryPostponement.findRankBound(firstRows));
    return estimator.evaluateSample(lastRank) <= SubqueryPostponement.MAX_PAGE_ROW_COUNT
        ? firstRows
        : input;
  }

  /** Rewrites {@code node}, whose inputs are already rewritten. */
  private LogicalPlan rewriteNode(LogicalPlan node) {
    if (node instanceof Project project) {
      return rewriteProject(project);
    }
    if (storedByDocument.isEmpty()) {
      return node;
    }
    LogicalPlan rewritten =
        switch (node) {
          case Aggregate aggregate ->
              defineReadDocuments(
                  new Aggregate(
                      aggregate.input(),
                      aggregate.keys(),
                      aggregate.calls().stream().map(this::countStoredColumn).toList()));
          case Sort sort -> rewriteSort(sort);
          case Window window -> rewriteWindow(window);
          case Union union -> defineReadDocuments(uniteStoredColumns(union));
          case Expand _, Recursion _ -> defineReadDocuments(node);
          case DependentJoin join when !join.isLateral() ->
              join.withInputs(
                  join.left(),
                  defineDocuments(join.right(), Expressions.collectColumns(join.condition())));
          case WithReference reference ->
              new WithReference(
                  reference.input(),
                  reference.queryId(),
                  reference.isVolatile(),
                  reference.columns().stream()
                      .map(column -> storedByDocument.getOrDefault(column, column))
                      .toList());
          default -> node;
        };
    return PlanRewriter.mapExpressions(rewritten, this::rewriteExpression);
  }

  /** A copy of a document of the input shares its stored column. That of an outer row cannot. */
  private LogicalPlan rewriteProject(Project project) {
    List<Assignment<Expression>> assignments = new ArrayList<>();
    for (Assignment<Expression> assignment : project.assignments()) {
      if (findStoredValue(assignment.value()) instanceof ColumnReference stored
          && project.input().getOutputs().contains(stored)) {
        storedByDocument.put(assignment.column(), stored);
      } else {
        assignments.add(rewriteAssignment(assignment));
      }
    }
    return Plans.addProject(project.input(), assignments);
  }

  /** A document of an outer row or in a struct is passed on as stored text too. */
  private Assignment<Expression> rewriteAssignment(Assignment<Expression> assignment) {
    if (findStoredValue(assignment.value()) instanceof Expression stored) {
      return new Assignment<>(allocateStoredColumn(assignment.column()), rewriteExpression(stored));
    }
    if (assignment.value() instanceof Expression.Constant constant && constant.value().isNull()) {
      nullColumns.add(assignment.column());
    }
    return new Assignment<>(assignment.column(), rewriteExpression(assignment.value()));
  }

  /**
   * Returns the stored text of {@code value} if that is a document which is yet to be converted.
   */
  private @Nullable Expression findStoredValue(Expression value) {
    return value instanceof Call cast
            && cast.name().equals(FunctionNames.CAST)
            && cast.type().equals(DataType.JSONB)
            && Expressions.isCall(cast.getArgument(0), JsonExtraction.STORED_DOCUMENT)
        ? cast.getArgument(0)
        : value instanceof ColumnReference column ? storedByDocument.get(column) : null;
  }

  private ColumnReference allocateStoredColumn(ColumnReference document) {
    ColumnReference stored =
        allocator.allocateColumn(document.type().withScalarType(DataType.JSON));
    storedByDocument.put(document, stored);
    return stored;
  }

  /** Passes on the stored text of each column that has only such text and NULLs. */
  private Union uniteStoredColumns(Union union) {
    List<LogicalPlan> inputs = new ArrayList<>(union.inputs());
    List<List<ColumnReference>> inputColumns =
        union.inputColumns().stream().<List<ColumnReference>>map(ArrayList::new).toList();
    List<ColumnReference> outputs = new ArrayList<>(union.outputs());
    for (int index = 0; index < outputs.size(); index++) {
      int columnIndex = index;
      List<ColumnReference> sources =
          inputColumns.stream()
              .map(columns -> columns.get(columnIndex))
              .filter(column -> !nullColumns.contains(column))
              .toList();
      if (sources.isEmpty() || !storedByDocument.keySet().containsAll(sources)) {
        continue;
      }
      outputs.set(index, allocateStoredColumn(outputs.get(index)));
      for (int input = 0; input < inputs.size(); input++) {
        ColumnReference stored = storedByDocument.get(inputColumns.get(input).get(index));
        if (stored == null) {
          stored = allocator.allocateColumn(outputs.get(index).type());
          inputs.set(
              input,
              Plans.addColumn(inputs.get(input), stored, Expressions.createNull(stored.type())));
        }
        inputColumns.get(input).set(index, stored);
      }
    }
    return new Union(inputs, inputColumns, outputs);
  }

  private Sort rewriteSort(Sort sort) {
    LogicalPlan input =
        defineReadDocuments(new Sort(sort.input(), sort.keys(), List.of())).getInputs().getFirst();
    TieBreakers ties =
        convertTieBreakers(input, Plans.appendAscending(List.of(), sort.tieBreakers()));
    return new Sort(ties.input(), sort.keys(), ties.keys().stream().map(SortKey::column).toList());
  }

  private Window rewriteWindow(Window window) {
    List<Assignment<WindowCall>> calls =
        window.calls().stream().map(this::carryStoredColumn).toList();
    LogicalPlan input =
        defineReadDocuments(
                new Window(
                    window.input(), window.partitionKeys(), window.orderKeys(), List.of(), calls))
            .getInputs()
            .getFirst();
    TieBreakers ties = convertTieBreakers(input, window.tieBreakers());
    return new Window(ties.input(), window.partitionKeys(), window.orderKeys(), ties.keys(), calls);
  }

  /** An ASOF JOIN returns the stored text of its match. */
  private Assignment<WindowCall> carryStoredColumn(Assignment<WindowCall> assignment) {
    WindowCall call = assignment.value();
    return call.name().equals(WindowCall.LAST_MARKED)
            && findStoredValue(call.arguments().getFirst()) instanceof ColumnReference stored
        ? AsOfMerge.carryColumn(
            stored,
            (ColumnReference) call.arguments().getLast(),
            allocateStoredColumn(assignment.column()))
        : assignment;
  }

  private record TieBreakers(LogicalPlan input, List<SortKey> keys) {}

  /** The stored texts follow all other keys, and order the documents that cannot be converted. */
  private TieBreakers convertTieBreakers(LogicalPlan input, List<SortKey> keys) {
    LogicalPlan extended = input;
    List<SortKey> converted = new ArrayList<>();
    List<ColumnReference> storedColumns = new ArrayList<>();
    for (SortKey key : keys) {
      if (storedByDocument.get(key.column()) instanceof ColumnReference stored) {
        ColumnReference tieBreaker = allocator.allocateColumn(key.column().type());
        extended = addTieBreaker(extended, stored, tieBreaker);
        converted.add(key.withColumn(tieBreaker));
        storedColumns.add(stored);
      } else {
        converted.add(key);
      }
    }
    return new TieBreakers(extended, Plans.appendAscending(converted, storedColumns));
  }

  /** Extends the inputs of a union, so that the window of an ASOF JOIN stays directly above it. */
  private LogicalPlan addTieBreaker(
      LogicalPlan plan, ColumnReference stored, ColumnReference tieBreaker) {
    if (!(plan instanceof Union union)) {
      return Plans.addColumn(
          plan,
          tieBreaker,
          Predicates.suppressErrors(Expressions.convertType(stored, tieBreaker.type())));
    }
    List<LogicalPlan> inputs = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (List<ColumnReference> columns : union.inputColumns()) {
      ColumnReference added = allocator.allocateColumn(tieBreaker.type());
      inputs.add(
          addTieBreaker(
              union.inputs().get(inputs.size()),
              columns.get(union.outputs().indexOf(stored)),
              added));
      inputColumns.add(Plans.concatenateLists(columns, List.of(added)));
    }
    return new Union(
        inputs, inputColumns, Plans.concatenateLists(union.outputs(), List.of(tieBreaker)));
  }

  private Assignment<AggregateCall> countStoredColumn(Assignment<AggregateCall> assignment) {
    AggregateCall call = assignment.value();
    return call.name().equals("count") && !call.distinct()
        ? new Assignment<>(
            assignment.column(),
            call.mapExpressions(operand -> Plans.substituteColumns(operand, storedByDocument)))
        : assignment;
  }

  private LogicalPlan defineReadDocuments(LogicalPlan node) {
    Set<ColumnReference> readColumns = new HashSet<>(node.getOutputs());
    readColumns.removeAll(storedByDocument.keySet());
    ColumnUsage.addReadColumns(node, readColumns);
    return PlanRewriter.mapInputs(node, input -> defineDocuments(input, readColumns));
  }

  /** Projects the documents among {@code columns} whose stored column {@code input} returns. */
  private LogicalPlan defineDocuments(LogicalPlan input, Collection<ColumnReference> columns) {
    List<Assignment<Expression>> conversions = new ArrayList<>();
    Set<ColumnReference> available = Plans.getOutputSet(input);
    storedByDocument.forEach((document, stored) -> {
      if (available.contains(stored) && columns.contains(document)) {
        conversions.add(new Assignment<>(document, rewriteExpression(document)));
      }
    });
    conversions.forEach(conversion -> storedByDocument.remove(conversion.column()));
    return Plans.addProject(input, conversions);
  }

  private Expression rewriteExpression(Expression expression) {
    return switch (expression) {
      case ColumnReference column
          when storedByDocument.get(column) instanceof ColumnReference stored ->
          Expressions.convertType(stored, column.type());
      case Call test
          when isNullTest(test)
              && findStoredValue(test.getArgument(0)) instanceof Expression stored ->
          Expressions.createPredicate(test.name(), rewriteExpression(stored));
      case Call call ->
          new Call(
              call.name(),
              call.arguments().stream().map(this::rewriteExpression).toList(),
              call.type());
      default -> expression;
    };
  }

  private static boolean isNullTest(Call call) {
    return call.name().equals(FunctionNames.IS_NULL)
        || call.name().equals(FunctionNames.IS_NOT_NULL);
  }
}
