package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import java.util.List;

/** The service that supplies the rows of an attempt's virtual scans. */
@FunctionalInterface
public interface VirtualTableRows {
  /** Returns the rows of {@code tableName}, in batches that a {@link BatchListSource} accepts. */
  List<Batch> getBatches(String tableName);
}
