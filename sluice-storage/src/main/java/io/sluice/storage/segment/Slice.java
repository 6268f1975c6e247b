package io.sluice.storage.segment;

import java.util.List;

/**
 * Rows of one tenant bucket, as workers send them to each other. No column refers to a shared
 * dictionary, so a slice has the same meaning on every worker.
 */
public record Slice(SourceRows rows, List<EncodedColumn> columns) {
  int getRowCount() {
    return rows.getRowCount();
  }
}
