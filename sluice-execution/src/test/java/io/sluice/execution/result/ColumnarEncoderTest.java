package io.sluice.execution.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.result.ResultFormat.Protocol;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ColumnarEncoderTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", DataType.BIGINT),
          new Column("label", DataType.TEXT),
          new Column("key", DataType.UUID));
  private static final List<DataType> TYPES = COLUMNS.stream().map(Column::type).toList();
  private static final int ROW_COUNT = 100_000;

  /** A retry resumes a result only if it reproduces the delivered chunks. */
  @ParameterizedTest
  @EnumSource(names = {"ARROW", "PARQUET"})
  void chunksDependOnNeitherBatchesNorContentOfNulls(Protocol protocol) {
    List<ResultChunk> expected = encodeRows(protocol, ROW_COUNT, 1);
    assertThat(expected).hasSizeGreaterThan(1);
    assertThat(expected.stream().mapToInt(ResultChunk::rowCount).sum()).isEqualTo(ROW_COUNT);
    assertThat(encodeRows(protocol, ROW_COUNT, 2).stream().map(ResultChunk::checksum))
        .containsExactlyElementsOf(expected.stream().map(ResultChunk::checksum).toList());
  }

  @ParameterizedTest
  @EnumSource(names = {"ARROW", "ARROW_FILE", "PARQUET"})
  void refusesEveryTruncatedFile(Protocol protocol) throws IOException {
    ResultChunk chunk = encodeRows(protocol, 20, 1).getFirst();
    ResultFile file = ResultFile.create(protocol, COLUMNS);
    Map<String, String> marker = Map.of(ResultFile.ROW_COUNT_KEY, "20");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.writeBytes(file.getHeader());
    output.write(chunk.data(), 0, file.addChunk(chunk.data(), chunk.length()));
    output.writeBytes(file.createTrailer(marker));
    MemorySegment content = MemorySegment.ofArray(output.toByteArray());

    assertThat(ResultFile.readInventory(protocol, content))
        .isEqualTo(new ResultFile.Inventory(marker, 20, chunk.checksum()));
    for (int length = 0; length < content.byteSize(); length++) {
      MemorySegment prefix = content.asSlice(0, length);
      assertThatThrownBy(() -> ResultFile.readInventory(protocol, prefix))
          .isInstanceOf(IOException.class);
    }
  }

  /** {@code seed} determines the sizes of the batches, and what NULL rows hold. */
  private static List<ResultChunk> encodeRows(Protocol protocol, int rowCount, long seed) {
    Random random = new Random(seed);
    ChunkEncoder encoder =
        ChunkEncoder.create(TYPES, ResultFormat.fromProtocol(protocol), FormatSettings.DEFAULT);
    List<ResultChunk> chunks = new ArrayList<>();
    for (int start = 0; start < rowCount; ) {
      int count = Math.min(rowCount - start, 1 + random.nextInt(Batch.MAX_ROW_COUNT));
      Batch batch = createBatch(start, count, random);
      for (int row = 0; row < count; ) {
        if (encoder.isChunkFull()) {
          chunks.add(encoder.takeChunk());
        }
        row = encoder.appendRows(batch, row);
      }
      start += count;
    }
    chunks.add(encoder.takeChunk());
    return chunks;
  }

  private static Batch createBatch(int start, int count, Random random) {
    Int64Vector ids = new Int64Vector();
    BytesVector labels = new BytesVector();
    Int128Vector keys = new Int128Vector();
    FlatVector[] columns = {ids, labels, keys};
    for (int row = 0; row < count; row++) {
      boolean isNull = (start + row) % 7 == 0;
      long value = isNull ? random.nextLong() : start + row;
      ids.appendLong(value);
      labels.appendText("a label of some length: " + value);
      keys.appendWords(value, ~value);
      for (int column = 0; isNull && column < columns.length; column++) {
        columns[column].setNull(row);
      }
    }
    return new Batch(count, columns);
  }
}
