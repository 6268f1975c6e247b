package io.sluice.execution.reuse;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.execution.aggregate.StateBatch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.storage.segment.ColumnBuffer;
import io.sluice.storage.segment.CompactVector;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.DictionaryVersions;
import io.sluice.storage.segment.RowSelection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes a queue of states, with the dictionaries that the query's scans use. */
final class StateReader {
  private final Map<Long, DictionaryDomain> domains;
  private final DictionaryVersions versions;
  private final Deque<Iterator<PartialState.Part>> states = new ArrayDeque<>();
  private final List<ColumnBuffer> buffers = new ArrayList<>();
  private final RowSelection allRows = new RowSelection();
  private long sourceNanos;

  StateReader(Map<Long, DictionaryDomain> domains, DictionaryVersions versions) {
    this.domains = domains;
    this.versions = versions;
  }

  void addState(PartialState state) {
    states.add(state.getParts().iterator());
    sourceNanos += state.getSourceNanos();
  }

  /** Returns the time that aggregating the rows of all added states took. */
  long getSourceNanos() {
    return sourceNanos;
  }

  /** Returns the shared dictionary whose codes all parts of one kind have in a column, or null. */
  @Nullable DictionaryDomain findDomain(PartialState state, int distinctIndex, int columnIndex) {
    long domainId = Dictionary.NO_DOMAIN;
    for (PartialState.Part part : state.getParts()) {
      if (part.distinctIndex() != distinctIndex) {
        continue;
      }
      if (!(part.columns().get(columnIndex) instanceof CompactVector.Codes codes)
          || (domainId != Dictionary.NO_DOMAIN && codes.domainId() != domainId)) {
        return null;
      }
      domainId = codes.domainId();
    }
    return domains.get(domainId);
  }

  /** Returns a source of the rows of the states, which have no DISTINCT values. */
  Operator createSource() {
    return new Operator() {
      private @Nullable StateBatch output;

      @Override
      public OperatorStatus advance() {
        output = readBatch();
        return output == null ? OperatorStatus.FINISHED : OperatorStatus.HAS_OUTPUT;
      }

      @Override
      public Batch getOutput() {
        return requireNonNull(output).rows();
      }
    };
  }

  /** Returns the next batch, which is valid until the next call, or null at the end. */
  @Nullable StateBatch readBatch() {
    while (!states.isEmpty() && !states.element().hasNext()) {
      states.remove();
    }
    if (states.isEmpty()) {
      return null;
    }
    PartialState.Part part = states.element().next();
    allRows.resetToRange(0, part.rowCount());
    return readPart(part, allRows);
  }

  /** Returns some rows of {@code part}, which are valid until the next read. */
  StateBatch readPart(PartialState.Part part, RowSelection selection) {
    Batch rows = new Batch(part.columns().size());
    rows.setRowCount(selection.getRowCount());
    for (int index = 0; index < rows.getColumnCount(); index++) {
      rows.setColumn(index, readColumn(part, index, selection));
    }
    return new StateBatch(part.distinctIndex(), rows);
  }

  /** Returns some rows of a column, which are valid until a column with that index is read. */
  ColumnVector readColumn(PartialState.Part part, int index, RowSelection selection) {
    while (index >= buffers.size()) {
      buffers.add(CompactVector.createBuffer(versions));
    }
    return part.columns().get(index).readRows(selection, domains, buffers.get(index));
  }
}
