package io.sluice.execution.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.RandomRows;
import io.sluice.execution.operator.FastPath;
import io.sluice.plan.Distribution;
import io.sluice.plan.PlanNode;
import io.sluice.plan.Stage;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.stream.Frame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends rows from one node's dictionary to another's, which two streams fill. */
class FrameCodecTest {
  private static final List<DataType> TYPES = List.of(DataType.TEXT, DataType.BIGINT);
  private static final int FRAME_COUNT = 40;
  private static final int SECTION_ROW_COUNT = 300;
  private static final int VALUE_COUNT = 3_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final QueryMemory memory = new MemoryPool(1 << 30).createQueryMemory();
  private final ExchangeDictionaries receiver = createDictionaries();

  private record SentSection(
      FrameDecoder.ParsedFrame frame, Section section, List<List<Value>> rows) {}

  /** The smaller limits end the codes of a stream at once, or after some frames. */
  @ParameterizedTest
  @ValueSource(longs = {0, 40_000, 1 << 20})
  void sectionsAreReadInAnyOrderOrDropped(long streamLimitBytes) {
    long fullCount = FastPath.FULL_STREAM_DICTIONARIES.getUseCount();
    List<SentSection> sections = new ArrayList<>();
    long byteCount =
        sendStream(streamLimitBytes, sections) + sendStream(streamLimitBytes, sections);

    Collections.shuffle(sections, random);
    for (SentSection sent : sections.subList(0, sections.size() / 2)) {
      Batch batch = sent.frame().readSection(sent.section(), new ColumnVector[TYPES.size()]);
      assertThat(RandomRows.listRows(batch)).isEqualTo(sent.rows());
    }

    if (streamLimitBytes < 1 << 20) {
      assertThat(FastPath.FULL_STREAM_DICTIONARIES.getUseCount()).isGreaterThan(fullCount);
    } else {
      assertThat(receiver.getLatestVersion(0).getEntryCount()).isLessThanOrEqualTo(VALUE_COUNT);
      assertThat(byteCount)
          .as("strings of 20 bytes")
          .isLessThan(8L * SECTION_ROW_COUNT * sections.size());
    }
  }

  /** Returns the bytes of the stream's frames. */
  private long sendStream(long limitBytes, List<SentSection> sections) {
    StringEncoder strings = new StringEncoder(createDictionaries(), TYPES.size(), memory);
    FrameEncoder encoder = new FrameEncoder(TYPES.size(), limitBytes, memory.createAccount());
    FrameDecoder decoder = new FrameDecoder(TYPES, receiver);
    long byteCount = 0;
    for (int index = 0; index < FRAME_COUNT; index++) {
      List<List<Value>> rows = Stream.generate(this::drawRow).limit(2 * SECTION_ROW_COUNT).toList();
      BatchBuilder builder = new BatchBuilder(TYPES);
      rows.forEach(builder::appendValues);
      Frame frame =
          encoder.encodeFrame(
              strings.encodeBatch(builder.viewBatch()),
              List.of(
                  new Section(0, 0, SECTION_ROW_COUNT),
                  new Section(5, SECTION_ROW_COUNT, SECTION_ROW_COUNT)));
      byteCount += frame.length();
      FrameDecoder.ParsedFrame parsed = decoder.parseFrame(frame);
      assertThat(parsed.getSections()).extracting(Section::queueIndex).containsExactly(0, 5);
      for (Section section : parsed.getSections()) {
        sections.add(
            new SentSection(
                parsed,
                section,
                rows.subList(section.startRow(), section.startRow() + SECTION_ROW_COUNT)));
      }
    }
    return byteCount;
  }

  private List<Value> drawRow() {
    int number = random.nextInt(1 + random.nextInt(VALUE_COUNT));
    return List.of(
        number == 7 ? Values.NULL : Value.fromText("%020d".formatted(number)),
        Value.fromLong(number));
  }

  private ExchangeDictionaries createDictionaries() {
    PlanNode source = new PlanNode.ExchangeSource(0, TYPES);
    Distribution output = new Distribution.Hash(List.of(0), Distribution.Hash.Scope.GLOBAL);
    Stage stage = new Stage(1, source, true, output);
    return new ExchangeDictionaries(ExchangeDefinition.create(stage, stage), memory);
  }
}
