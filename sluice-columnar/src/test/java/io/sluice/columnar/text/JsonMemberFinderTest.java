package io.sluice.columnar.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.BytesVector;
import io.sluice.runtime.error.QueryException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the finder, whose templates come from earlier documents, with the streaming parser. */
class JsonMemberFinderTest {
  private static final List<String> LAYOUTS =
      List.of(
          "{\"key\":?,\"b\":?}",
          "{\"a rather long name\": ?, \"key\": {\"x\": ?, \"key\": {}}, \"z\": ?} ",
          "{\"key\":?,\"k\\u0065y\":?}",
          "{\"other\":{\"key\":?}}",
          " {}",
          "[?,?]");
  private static final List<String> VALUES =
      List.of(
          "0",
          "-12",
          "1234567890123",
          "1.5e-3",
          "true",
          "null",
          "\"\"",
          "\"text\"",
          "\"a longer tëxt! #with \\\"escapes\\u00e9\"",
          "[1, {\"key\": 2}]",
          "{\"key\":[]}",
          " 7");
  private static final String ABSENT = "absent";
  private static final String INSERTED_CHARACTERS = "\"\\{}[],:0 .-\t\1";

  @Test
  void findsWhatTheParserFinds() {
    Random random = new Random(1);
    JsonMemberFinder finder = new JsonMemberFinder("key".getBytes(UTF_8));
    for (int iteration = 0; iteration < 6_000; iteration++) {
      // One document of each batch may be invalid, which fails the whole call.
      int count = 1 + random.nextInt(iteration % 10 == 0 ? 300 : 30);
      int mutatedRow = random.nextInt(count);
      List<String> layouts =
          LAYOUTS.subList(iteration / 50 % 3, 1 + iteration / 50 % 3 + random.nextInt(4));
      BytesVector documents = new BytesVector();
      for (int row = 0; row < count; row++) {
        documents.appendText(createDocument(layouts, row == mutatedRow, random));
      }
      byte[] data =
          Arrays.copyOf(documents.getData(), documents.getDataLength() + random.nextInt(40));
      int[] starts = Arrays.copyOf(documents.getOffsets(), count);
      int[] ends = Arrays.copyOfRange(documents.getOffsets(), 1, count + 1);
      starts[random.nextInt(count)] = -1;

      Object expected =
          describeOutcome(() ->
              IntStream.range(0, count)
                  .mapToObj(row ->
                      parseRange(data, starts[row], ends[row]) instanceof Map<?, ?> members
                              && members.containsKey("key")
                          ? members.get("key")
                          : ABSENT)
                  .toList());
      Object actual =
          describeOutcome(() -> {
            finder.selectMembers(data, starts, ends, count);
            return IntStream.range(0, count)
                .mapToObj(row -> parseRange(data, starts[row], ends[row]))
                .toList();
          });
      assertThat(actual).as(documents.getText(mutatedRow)).isEqualTo(expected);
    }
  }

  private static Object parseRange(byte[] data, int start, int end) {
    return start < 0 ? ABSENT : JsonTree.parseJson(data, start, end - start);
  }

  private static String createDocument(List<String> layouts, boolean mutates, Random random) {
    StringBuilder document = new StringBuilder(layouts.get(random.nextInt(layouts.size())));
    for (int index = document.indexOf("?"); index >= 0; index = document.indexOf("?")) {
      document.replace(index, index + 1, VALUES.get(random.nextInt(VALUES.size())));
    }
    if (mutates) {
      int index = random.nextInt(document.length());
      int inserted = random.nextInt(INSERTED_CHARACTERS.length());
      document.replace(
          index,
          index + random.nextInt(2),
          INSERTED_CHARACTERS.substring(inserted, inserted + random.nextInt(2)));
    }
    return document.toString();
  }

  private static Object describeOutcome(Supplier<Object> computation) {
    try {
      return computation.get();
    } catch (QueryException _) {
      return "invalid";
    }
  }
}
