package io.sluice.execution.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.compress.v3.xxhash.XxHash64JavaHasher;
import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.columnar.text.TextParser;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ResultEncoderTest {
  private static final ResultFormat FIRST_COLUMN_BINARY =
      new ResultFormat(ResultFormat.Protocol.POSTGRES, BitSet.valueOf(new long[] {1}));

  private static ResultChunk encodeRow(ResultFormat format, List<DataType> types, Value... row) {
    BatchBuilder builder = new BatchBuilder(types);
    builder.appendValues(List.of(row));
    return new ResultEncoder(types, format, FormatSettings.DEFAULT)
        .encodeBatch(builder.viewBatch());
  }

  private static String formatHex(ResultChunk chunk) {
    return HexFormat.of().formatHex(chunk.data(), 0, chunk.length());
  }

  private static String formatText(ResultChunk chunk) {
    return new String(chunk.data(), 0, chunk.length(), UTF_8);
  }

  @Test
  void computesSameChecksumInEveryFormat() {
    List<DataType> types = List.of(DataType.INTEGER, DataType.TEXT, DataType.BOOLEAN);
    Value[] row = {Value.fromLong(42), Values.NULL, Values.TRUE};
    String fields = "000000023432" + "ffffffff" + "0000000174";
    byte[] fieldBytes = HexFormat.of().parseHex(fields);
    ResultChunk text = encodeRow(ResultFormat.POSTGRES_TEXT, types, row);
    ResultChunk binary = encodeRow(FIRST_COLUMN_BINARY, types, row);
    ResultChunk json = encodeRow(ResultFormat.JSON, types, row);

    assertThat(formatHex(text)).isEqualTo("44000000150003" + fields);
    assertThat(formatHex(binary)).isEqualTo("44000000170003000000040000002affffffff0000000174");
    assertThat(formatText(json)).isEqualTo("[42,null,true]");
    assertThat(List.of(text.checksum(), binary.checksum(), json.checksum()))
        .containsOnly(XxHash64JavaHasher.hash(fieldBytes, 0, fieldBytes.length, 0));
  }

  @Test
  void quotesWhatJsonCannotRepresentExactly() {
    ResultChunk chunk =
        encodeRow(
            ResultFormat.JSON,
            List.of(DataType.DOUBLE, DataType.DOUBLE, DataType.createDecimal(5, 2), DataType.TEXT),
            Value.fromDouble(1e100),
            Value.fromDouble(Double.NEGATIVE_INFINITY),
            Value.fromLong(150),
            Value.fromText("\"é\\\n"));
    assertThat(formatText(chunk)).isEqualTo("[1e+100,\"-Infinity\",\"1.50\",\"\\\"é\\\\\\u000a\"]");
  }

  @Test
  void decodesDictionaries() {
    FlatVector entries = DataType.TEXT.createVector();
    entries.appendValue(Value.fromText("first"));
    entries.appendNull();
    DictionaryVector vector = new DictionaryVector();
    int[] codes = vector.resetRows(new Dictionary(entries, true), 2);
    codes[0] = 1;
    codes[1] = 0;
    var encoder =
        new ResultEncoder(List.of(DataType.TEXT), ResultFormat.JSON, FormatSettings.DEFAULT);
    assertThat(formatText(encoder.encodeBatch(new Batch(2, new ColumnVector[] {vector}))))
        .isEqualTo("[null],[\"first\"]");
  }

  @Test
  void endsChunksAtSameRowsForAnyBatchSize() {
    assertThat(encodeNumbers(7)).hasSizeGreaterThan(3).isEqualTo(encodeNumbers(2000));
  }

  private static List<String> encodeNumbers(int batchRowCount) {
    List<DataType> types = List.of(DataType.BIGINT);
    var encoder = new ResultEncoder(types, ResultFormat.POSTGRES_TEXT, FormatSettings.DEFAULT);
    List<String> chunks = new ArrayList<>();
    for (int start = 0; start < 14_000; start += batchRowCount) {
      BatchBuilder builder = new BatchBuilder(types);
      for (int number = start; number < start + batchRowCount; number++) {
        builder.appendValues(List.of(Value.fromLong(number)));
      }
      int row = 0;
      while (row < batchRowCount) {
        row = encoder.appendRows(builder.viewBatch(), row);
        if (encoder.isChunkFull()) {
          chunks.add(formatHex(encoder.takeChunk()));
        }
      }
    }
    chunks.add(formatHex(encoder.takeChunk()));
    return chunks;
  }

  @Test
  void refusesInvalidUtf8InJson() {
    Value latin1 = new Value.Bytes(new byte[] {'c', 'a', 'f', (byte) 0xE9});
    assertThatThrownBy(() -> encodeRow(ResultFormat.JSON, List.of(DataType.TEXT), latin1))
        .hasMessageContaining("not valid UTF-8");
  }

  @Test
  void encodesNestedArraysWithSeveralDimensions() {
    DataType type = DataType.createArray(DataType.createArray(DataType.SMALLINT));
    Function<String, String> encode =
        text ->
            formatHex(
                encodeRow(
                    FIRST_COLUMN_BINARY,
                    List.of(type),
                    TextParser.parseValue(type, text, ZoneOffset.UTC)));
    assertThat(encode.apply("{{1,2},{3,NULL}}"))
        .endsWith(
            "00000002"
                + "00000001"
                + "00000015"
                + "0000000200000001".repeat(2)
                + "000000020001000000020002000000020003ffffffff");
    assertThat(encode.apply("{}")).endsWith("0000000c" + "00000000" + "00000000" + "00000015");
    DataType subarrayType = type.getElementType();
    Value one = TextParser.parseValue(subarrayType, "{1}", ZoneOffset.UTC);
    Value two = TextParser.parseValue(subarrayType, "{2,3}", ZoneOffset.UTC);
    Value empty = TextParser.parseValue(subarrayType, "{}", ZoneOffset.UTC);
    for (List<Value> subarrays :
        List.of(List.of(one, two), List.of(one, Values.NULL), List.of(empty))) {
      Value ragged = ArrayCodec.encodeArray(subarrayType, subarrays);
      assertThatThrownBy(() -> encodeRow(FIRST_COLUMN_BINARY, List.of(type), ragged))
          .hasMessageContaining("sub-arrays");
    }
  }
}
