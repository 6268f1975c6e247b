package io.sluice.execution.reuse;

import io.sluice.columnar.DataType;
import io.sluice.execution.aggregate.AggregationPlan;
import io.sluice.storage.segment.CompactVector;
import io.sluice.storage.segment.CompactVectorCodec;
import io.sluice.storage.segment.DictionaryDomain;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The serialized form of a {@link PartialState}. */
final class StateCodec {
  /** A bound on what the encoding of a vector adds to its retained size. */
  private static final int BYTES_PER_VECTOR = 256;

  private StateCodec() {}

  static long countMaxBytes(PartialState state) {
    return state.getRetainedBytes()
        + BYTES_PER_VECTOR
            * state.getParts().stream().mapToLong(part -> part.columns().size() + 1L).sum();
  }

  static void encodeState(PartialState state, List<DictionaryDomain> domains, ByteBuffer output) {
    CompactVectorCodec codec = new CompactVectorCodec(domains);
    output
        .putLong(state.getSourceRowCount())
        .putLong(state.getSourceNanos())
        .putLong(state.getRetainedBytes());
    output.put((byte) (state.isCounted() ? 1 : 0)).putInt(state.getParts().size());
    for (PartialState.Part part : state.getParts()) {
      output.putInt(part.distinctIndex()).putInt(part.rowCount());
      part.columns().forEach(column -> codec.encodeVector(column, output));
    }
  }

  static PartialState decodeState(
      ByteBuffer input, List<DictionaryDomain> domains, AggregationPlan aggregation) {
    CompactVectorCodec codec = new CompactVectorCodec(domains);
    long sourceRowCount = input.getLong();
    long sourceNanos = input.getLong();
    long retainedBytes = input.getLong();
    boolean isCounted = input.get() != 0;
    List<PartialState.Part> parts = new ArrayList<>();
    for (int partCount = input.getInt(); parts.size() < partCount; ) {
      int distinctIndex = input.getInt();
      int rowCount = input.getInt();
      List<CompactVector> columns = new ArrayList<>();
      for (DataType type : aggregation.getStateTypes(distinctIndex)) {
        columns.add(codec.decodeVector(input, type, rowCount));
      }
      parts.add(new PartialState.Part(distinctIndex, rowCount, columns));
    }
    return new PartialState(parts, sourceRowCount, sourceNanos, retainedBytes, isCounted);
  }
}
