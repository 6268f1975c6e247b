package io.sluice.server.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads an {@code @file} of the {@code java} command, which has no API for that. */
final class ArgumentFile {
  /** A quoted part of an argument. The end of its line also closes it, unless that is escaped. */
  private static final Pattern QUOTED_PART =
      Pattern.compile("(?<quote>[\"'])(?<text>(?:\\\\\\R|\\\\.|(?!\\k<quote>).)*+)(?:\\k<quote>)?");

  private static final Pattern COMMENT_OR_ARGUMENT =
      Pattern.compile("#.*|(?:[^\\s\"'#]|" + QUOTED_PART.pattern() + ")++");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:\\R\\s*|(.))");

  private ArgumentFile() {}

  static List<String> readArguments(Path file) throws IOException {
    return COMMENT_OR_ARGUMENT
        .matcher(new String(Files.readAllBytes(file), StandardCharsets.UTF_8))
        .results()
        .map(MatchResult::group)
        .filter(token -> !token.startsWith("#"))
        .map(token -> QUOTED_PART.matcher(token).replaceAll(ArgumentFile::removeQuotes))
        .toList();
  }

  private static String removeQuotes(MatchResult part) {
    return Matcher.quoteReplacement(
        ESCAPE.matcher(part.group("text")).replaceAll(ArgumentFile::translateEscape));
  }

  private static String translateEscape(MatchResult escape) {
    return switch (escape.group(1)) {
      case null -> "";
      case "n", "r", "t", "f" -> escape.group().translateEscapes();
      default -> Matcher.quoteReplacement(escape.group(1));
    };
  }
}
