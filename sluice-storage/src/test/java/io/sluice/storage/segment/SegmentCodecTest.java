package io.sluice.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.storage.store.UnlimitedBudget;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentCodecTest {
  /** A worker would misread the disk tier of an earlier build, since its checksums still match. */
  @Test
  void changesFormatVersionWithTheEncodingOfVectors() {
    ByteBuffer output = SegmentCodec.allocateBuffer(1 << 20, new UnlimitedBudget());
    for (DataType type : List.of(DataType.BIGINT, DataType.TEXT)) {
      FlatVector values = type.createVector();
      for (int row = 0; row < 1000; row++) {
        values.appendValue(
            type.isInteger() ? Value.fromLong(row) : Value.fromText("page-" + row % 9));
      }
      values.appendNull();
      SegmentCodec.encodeVector(values, output);
    }

    assertThat(List.of(SegmentCodec.FORMAT_VERSION, output.flip().hashCode()))
        .containsExactly(14, -801067611);
  }
}
