package io.sluice.execution.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.execution.result.ResultFormat.Protocol;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
    file.createTrailer(marker).forEachRemaining(output::writeBytes);
    MemorySegment content = MemorySegment.ofArray(output.toByteArray());

    assertThat(ResultFile.readInventory(protocol, content))
        .isEqualTo(new ResultFile.Inventory(marker, 20, chunk.checksum()));
    for (int length = 0; length < content.byteSize(); length++) {
      MemorySegment prefix = content.asSlice(0, length);
      assertThatThrownBy(() -> ResultFile.readInventory(protocol, prefix))
          .isInstanceOf(IOException.class);
    }
  }

  /** Padded elements and NULLs take far more when they are unpacked than when they are stored. */
  @ParameterizedTest
  @EnumSource(names = {"ARROW", "PARQUET"})
  void reservesUnpackedArrayElements(Protocol protocol) {
    int elementCount = 20_000;
    assertThat(
            reserveArray(
                protocol, DataType.TEXT.withPadding(1000), Value.fromText("a"), elementCount))
        .isGreaterThan(2 * 1000L * elementCount);
    assertThat(reserveArray(protocol, DataType.UUID, new Value.Null(), elementCount))
        .isGreaterThan(2 * 16L * elementCount);
  }

  @Test
  void reservesWritersOfWideParquetResult() {
    int columnCount = 1000;
    ChunkEncoder encoder =
        createEncoder(Protocol.PARQUET, Collections.nCopies(columnCount, DataType.BIGINT));
    AtomicLong reservedBytes = new AtomicLong();
    encoder.setGrowthListener((_, addedBytes) -> reservedBytes.addAndGet(addedBytes));
    encoder.appendRows(createWideBatch(columnCount, 10, new Random(1)), 0);

    // Each dictionary writer has a slab of 4,096 integers.
    long slabBytes = 4096L * Integer.BYTES * columnCount;
    assertThat(reservedBytes.get()).isGreaterThan(slabBytes);
    assertThat(encoder.getRetainedBytes()).isGreaterThan(slabBytes);
  }

  @Test
  void keepsLargeParquetFooterCompressedAndEmitsItInPieces() throws IOException {
    int columnCount = 200;
    int groupCount = 130;
    List<Column> columns =
        IntStream.range(0, columnCount)
            .mapToObj(index -> new Column("c" + index, DataType.BIGINT))
            .toList();
    ChunkEncoder encoder =
        createEncoder(Protocol.PARQUET, columns.stream().map(Column::type).toList());
    ResultFile file = ResultFile.create(Protocol.PARQUET, columns);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.writeBytes(file.getHeader());
    Random random = new Random(1);
    long checksum = 0;
    for (int group = 0; group < groupCount; group++) {
      ResultChunk chunk = encoder.encodeBatch(createWideBatch(columnCount, 20, random));
      output.write(chunk.data(), 0, file.addChunk(chunk.data(), chunk.length()));
      checksum += chunk.checksum();
    }

    assertThat(file.estimateRetainedBytes()).isLessThan(16L * columnCount * groupCount);
    Map<String, String> marker = Map.of("key", "value");
    file.createTrailer(marker)
        .forEachRemaining(piece -> {
          assertThat(piece.length).isLessThan(128 << 10);
          output.writeBytes(piece);
        });
    assertThat(
            ResultFile.readInventory(Protocol.PARQUET, MemorySegment.ofArray(output.toByteArray())))
        .isEqualTo(new ResultFile.Inventory(marker, 20L * groupCount, checksum));
  }

  private static ChunkEncoder createEncoder(Protocol protocol, List<DataType> types) {
    return ChunkEncoder.create(types, ResultFormat.fromProtocol(protocol), FormatSettings.DEFAULT);
  }

  /** Returns the bytes that the encoding of one array of {@code element} announces. */
  private static long reserveArray(
      Protocol protocol, DataType elementType, Value element, int elementCount) {
    BytesVector arrays = new BytesVector();
    arrays.appendValue(
        ArrayCodec.encodeArray(elementType, Collections.nCopies(elementCount, element)));
    ChunkEncoder encoder = createEncoder(protocol, List.of(DataType.createArray(elementType)));
    AtomicLong reservedBytes = new AtomicLong();
    encoder.setGrowthListener((_, addedBytes) -> reservedBytes.addAndGet(addedBytes));
    encoder.appendRows(new Batch(1, new FlatVector[] {arrays}), 0);
    return reservedBytes.get();
  }

  private static Batch createWideBatch(int columnCount, int rowCount, Random random) {
    FlatVector[] columns = new FlatVector[columnCount];
    for (int column = 0; column < columnCount; column++) {
      Int64Vector values = new Int64Vector();
      random.longs(rowCount, 0, 10).forEach(values::appendLong);
      columns[column] = values;
    }
    return new Batch(rowCount, columns);
  }

  /** {@code seed} determines the sizes of the batches, and what NULL rows hold. */
  private static List<ResultChunk> encodeRows(Protocol protocol, int rowCount, long seed) {
    Random random = new Random(seed);
    ChunkEncoder encoder = createEncoder(protocol, TYPES);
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
