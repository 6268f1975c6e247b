package io.sluice.execution.scan;

import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.QueryContext;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.expression.SlicedPredicate;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.scan.ScanConditions;
import io.sluice.storage.scan.ScanRequest;
import io.sluice.storage.scan.TableScan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled {@link PlanNode.Scan}. */
public final class ScanOperatorFactory implements OperatorFactory {
  private record SharedScanKey(int scanId) {}

  private final PlanNode.Scan scan;
  private final ScanConstraints constraints;
  private final @Nullable CompiledExpression residualFilter;
  private final int[] residualColumns;
  private final List<List<SubstringFilter.PatternTest>> patternTests;

  public ScanOperatorFactory(PlanNode.Scan scan) {
    Expression filter = scan.filter();
    this.scan = scan;
    this.constraints = ScanConstraints.compile(scan);
    this.residualFilter = filter == null ? null : ExpressionCompiler.compileFilter(filter);
    this.patternTests =
        filter == null
            ? List.of()
            : Expressions.splitConjuncts(filter).stream()
                .map(SubstringFilter::compileTests)
                .filter(tests -> !tests.isEmpty())
                .toList();
    this.residualColumns =
        filter == null
            ? new int[0]
            : Expressions.collectColumns(filter).stream()
                .mapToInt(Expression.ColumnReference::index)
                .toArray();
  }

  @Override
  public Operator createOperator(OperatorContext context) {
    return new ScanOperator(this, context, null);
  }

  /** Creates the only reader of {@code ownScan}. */
  public Operator createReader(OperatorContext context, TableScan ownScan) {
    return new ScanOperator(this, context, ownScan);
  }

  /** Returns a new set of the scan columns that the output or the residual filter has. */
  BitSet listDecodedColumns() {
    BitSet positions = new BitSet();
    positions.set(0, scan.outputColumnCount());
    for (int position : residualColumns) {
      positions.set(position);
    }
    return positions;
  }

  PlanNode.Scan getScan() {
    return scan;
  }

  /** Returns the scan that this node's instances share; the first of them sets its direction. */
  public TableScan getTableScan(QueryContext query, boolean isDescending) {
    return query.getSharedState(
        new SharedScanKey(scan.scanId()),
        TableScan.class,
        () -> createTableScan(query, isDescending));
  }

  public TableScan createTableScan(QueryContext query, boolean isDescending) {
    ScanInputs inputs = query.getService(ScanInputs.class);
    return new TableScan(
        inputs.getReader(),
        new ScanRequest(
            inputs.getSplits(scan.scanId()),
            new ScanConditions(scan.columns(), constraints.bindConstraints(query)),
            isDescending,
            query.getMemory(),
            query.getIoExecutor(),
            query.getTaskGroup(),
            inputs.getReadProgress(),
            inputs.getPriorNanos()));
  }

  List<SubstringFilter> createSubstringFilters(QueryContext query, MemoryAccount memory) {
    List<SubstringFilter> filters = new ArrayList<>();
    patternTests.forEach(tests -> filters.add(new SubstringFilter(tests, query, memory)));
    return filters;
  }

  @Nullable ResidualFilter createResidualFilter(
      QueryContext query, ColumnDecoder decoder, MemoryAccount memory) {
    return residualFilter == null
        ? null
        : new ResidualFilter(
            new SlicedPredicate(residualFilter, query, memory::reserve),
            residualColumns,
            scan.columns().size(),
            decoder);
  }
}
