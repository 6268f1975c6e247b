package io.sluice.function.regex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RegexTest {
  private static final List<String> ATOMS =
      List.of("a", "a", "b", "c", "é", ".", "[ab]", "[^a]", "\\d");

  @Test
  void findsTheSameMatchesAsRe2() {
    Random random = new Random(1);
    for (int patternIndex = 0; patternIndex < 3_000; patternIndex++) {
      String pattern =
          (random.nextInt(8) == 0 ? "^" : "")
              + createPattern(random, 2)
              + (random.nextInt(8) == 0 ? "$" : "");
      Regex regex = new Regex(pattern, "", _ -> {}, _ -> {});
      var reference =
          com.google.re2j.Pattern.compile(pattern, com.google.re2j.Pattern.LONGEST_MATCH);
      for (int textIndex = 0; textIndex < 10; textIndex++) {
        String text = createText(random);
        List<String> expected = new ArrayList<>();
        for (var matcher = reference.matcher(text); matcher.find(); ) {
          expected.add(matcher.group());
        }
        assertThat(listMatches(regex, text)).as("%s in %s", pattern, text).isEqualTo(expected);
      }
    }
  }

  @Test
  void skipsTheGroupResolverOnlyWhereItAgrees() {
    Random random = new Random(3);
    List<String> prefixes = List.of("", "", "(?:ab)?", "a?(?:ab)?", "a*b(?:aa)?", "a*?");
    for (int patternIndex = 0; patternIndex < 10_000; patternIndex++) {
      String pattern =
          "%s(%s)%s"
              .formatted(
                  prefixes.get(random.nextInt(prefixes.size())),
                  createPattern(random, 0),
                  createPattern(random, 1));
      Regex regex = new Regex(pattern, "", _ -> {}, _ -> {});
      GroupResolver resolver =
          new GroupResolver(
              new RegexParser(pattern, "").parsePattern(), regex.getGroupCount(), _ -> {});
      for (int textIndex = 0; textIndex < 10; textIndex++) {
        String text = createText(random);
        byte[] data = text.getBytes(StandardCharsets.UTF_8);
        if (regex.findFirst(data, 0, data.length)) {
          resolver.resolveMatch(data, 0, data.length, regex.getStart(0), regex.getEnd(0));
          for (int group = 1; group <= regex.getGroupCount(); group++) {
            assertThat(List.of(regex.getStart(group), regex.getEnd(group)))
                .as("group %d of %s in %s", group, pattern, text)
                .containsExactly(resolver.getBound(2 * group), resolver.getBound(2 * group + 1));
          }
        }
      }
    }
  }

  @Test
  void worksInProportionToTheText() {
    AtomicLong stepCount = new AtomicLong();
    Regex regex = new Regex("(a*)*(a|aa)+b|a$", "", stepCount::addAndGet, _ -> {});
    assertThat(listMatches(regex, "a".repeat(100_000))).containsExactly("a");
    assertThat(stepCount.get()).isLessThan(100 * 100_000);
  }

  @Test
  void staysCorrectWhenTheStateCacheOverflows() {
    Regex regex = new Regex("a[ab]{12}$", "", _ -> {}, _ -> {});
    Random random = new Random(2);
    for (int index = 0; index < 200; index++) {
      String text =
          random
              .ints(300, 0, 2)
              .mapToObj(bit -> bit == 0 ? "a" : "b")
              .collect(Collectors.joining());
      assertThat(regex.matches(text.getBytes(StandardCharsets.UTF_8), 0, 300))
          .isEqualTo(text.charAt(300 - 13) == 'a');
    }
  }

  @Test
  void keepsTheStatesOfALongListOfNames() {
    List<String> names =
        new Random(3)
            .longs(3000, 1L << 40, 1L << 44)
            .mapToObj(number -> Long.toHexString(number).replace('e', 'é'))
            .toList();
    AtomicLong stepCount = new AtomicLong();
    Regex regex =
        new Regex(
            "^(" + String.join("|", names.subList(0, 2000)) + ")$",
            "",
            stepCount::addAndGet,
            _ -> {});
    List<Long> roundStepCounts = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      stepCount.set(0);
      for (int index = 0; index < names.size(); index++) {
        byte[] text = names.get(index).getBytes(StandardCharsets.UTF_8);
        assertThat(regex.matches(text, 0, text.length)).isEqualTo(index < 2000);
      }
      roundStepCounts.add(stepCount.get());
    }
    assertThat(roundStepCounts.getLast()).isLessThan(roundStepCounts.getFirst() / 10);
  }

  @Test
  void refusesAPatternThatExpandsTooFar() {
    assertThatThrownBy(() -> new Regex("((a{200}){200}){200}", "", _ -> {}, _ -> {}))
        .isInstanceOf(QueryException.class)
        .hasMessageContaining("max_size");
  }

  private static List<String> listMatches(Regex regex, String text) {
    byte[] data = ("<" + text + ">").getBytes(StandardCharsets.UTF_8);
    List<String> matches = new ArrayList<>();
    for (boolean found = regex.findFirst(data, 1, data.length - 1);
        found;
        found = regex.findNext()) {
      matches.add(
          new String(
              data,
              regex.getStart(0),
              regex.getEnd(0) - regex.getStart(0),
              StandardCharsets.UTF_8));
    }
    assertThat(regex.matches(data, 1, data.length - 1)).isEqualTo(!matches.isEmpty());
    return matches;
  }

  private static String createText(Random random) {
    return random
        .ints(random.nextInt(9), 0, 6)
        .mapToObj(index -> "aabcé1".substring(index, index + 1))
        .collect(Collectors.joining());
  }

  private static String createPattern(Random random, int depth) {
    StringBuilder pattern = new StringBuilder();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      pattern.append(
          depth > 0 && random.nextInt(3) == 0
              ? "(" + createPattern(random, depth - 1) + ")"
              : ATOMS.get(random.nextInt(ATOMS.size())));
      pattern.append(
          List.of("", "", "", "*", "+", "?", "{2}", "{0,2}", "{1,}").get(random.nextInt(9)));
    }
    return random.nextInt(4) == 0
        ? pattern + "|" + createPattern(random, depth)
        : pattern.toString();
  }
}
