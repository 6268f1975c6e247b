package io.sluice.columnar.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class JsonbWriterTest {
  private static final List<String> KEYS =
      List.of("\"\"", "\"a\"", "\"b\"", "\"a \"", "\"zz\"", "\"é\"");
  private static final List<String> SCALARS =
      List.of(
          "null",
          "true",
          "false",
          "0",
          "-0",
          "-0.0",
          "-0.5",
          "1.50",
          "-12",
          "1e2",
          "1.5E-3",
          "\"é, [\"");

  @Test
  void writesTheSameTextAsATree() {
    Random random = new Random(1);
    for (int index = 0; index < 5000; index++) {
      String document = " " + createValue(random, 3) + "\n";
      byte[] data = document.getBytes(StandardCharsets.UTF_8);
      TextBuffer buffer = new TextBuffer();
      JsonbWriter.appendDocument(data, 0, data.length, buffer);
      assertThat(buffer.toString()).isEqualTo(JsonTree.formatJsonb(JsonTree.parseJson(document)));
    }
  }

  private static String createValue(Random random, int depth) {
    if (depth == 0 || random.nextInt(3) == 0) {
      return SCALARS.get(random.nextInt(SCALARS.size()));
    }
    boolean isObject = random.nextBoolean();
    StringJoiner items =
        isObject ? new StringJoiner(" ,", "{ ", "}") : new StringJoiner(",", "[", "\t]");
    for (int count = random.nextInt(5); count > 0; count--) {
      items.add(
          (isObject ? KEYS.get(random.nextInt(KEYS.size())) + " :" : "")
              + createValue(random, depth - 1));
    }
    return items.toString();
  }
}
