package io.sluice.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.storage.store.UnlimitedBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Random;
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
        .containsExactly(18, -801067611);
  }

  @Test
  void changesFormatVersionWithTheEncodingOfPackedColumns() {
    long[] values = new Random(1).longs(5000, 0, 1024).toArray();
    NumberPacker packer =
        new NumberPacker(new Int64Vector(values), 0, values.length, new int[values.length]);
    ByteBuffer output = SegmentCodec.allocateBuffer(1 << 20, new UnlimitedBudget());
    SegmentCodec.encodeColumn(Objects.requireNonNull(packer.packIntegers()), output);

    assertThat(List.of(SegmentCodec.FORMAT_VERSION, output.flip().hashCode()))
        .containsExactly(18, 722993993);
  }
}
