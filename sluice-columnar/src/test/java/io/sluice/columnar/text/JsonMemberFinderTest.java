package io.sluice.columnar.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.QueryException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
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
  private static final String INSERTED_CHARACTERS = "\"\\{}[],:0 .-\t\1";

  @Test
  void findsWhatTheParserFinds() {
    Random random = new Random(1);
    JsonMemberFinder finder = new JsonMemberFinder("key".getBytes(UTF_8));
    for (int iteration = 0; iteration < 40_000; iteration++) {
      String document = createDocument(random);
      byte[] text = document.getBytes(UTF_8);
      byte[] data = new byte[3 + text.length + random.nextInt(24)];
      Arrays.fill(data, (byte) "1a\"}".charAt(random.nextInt(4)));
      System.arraycopy(text, 0, data, 3, text.length);

      Object actual =
          describeOutcome(() ->
              finder.findMember(data, 3, 3 + text.length)
                  ? JsonTree.parseJson(
                      data, finder.getValueStart(), finder.getValueEnd() - finder.getValueStart())
                  : "absent");
      Object expected =
          describeOutcome(() ->
              JsonTree.parseJson(text, 0, text.length) instanceof Map<?, ?> members
                      && members.containsKey("key")
                  ? members.get("key")
                  : "absent");
      assertThat(actual).as(document).isEqualTo(expected);
    }
  }

  private static String createDocument(Random random) {
    StringBuilder document = new StringBuilder(LAYOUTS.get(random.nextInt(LAYOUTS.size())));
    for (int index = document.indexOf("?"); index >= 0; index = document.indexOf("?")) {
      document.replace(index, index + 1, VALUES.get(random.nextInt(VALUES.size())));
    }
    if (random.nextInt(4) == 0) {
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
