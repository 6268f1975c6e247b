package io.sluice.server.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads and writes files of options of the {@code java} command, which has no API for that. */
final class ArgumentFile {
  /** A quoted part of an argument. The end of its line also closes it, unless that is escaped. */
  private static final Pattern QUOTED_PART =
      Pattern.compile("(?<quote>[\"'])(?<text>(?:\\\\\\R|\\\\.|(?!\\k<quote>).)*+)(?:\\k<quote>)?");

  private static final Pattern COMMENT_OR_ARGUMENT =
      Pattern.compile("#.*|(?:[^\\s\"'#]|" + QUOTED_PART.pattern() + ")++");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:\\R\\s*|(.))");

  /** A {@code -XX:VMOptionsFile} has quotes, but neither comments nor escapes. */
  private static final Pattern VM_OPTION = Pattern.compile("(?:[^\\s\"']|\"[^\"]*\"|'[^']*')++");

  private ArgumentFile() {}

  static List<String> readVmOptions(Path file) throws IOException {
    return VM_OPTION
        .matcher(readText(file))
        .results()
        .map(option -> option.group().replaceAll("\"([^\"]*)\"|'([^']*)'", "$1$2"))
        .toList();
  }

  /** Writes {@code arguments} as an {@code @file}. */
  static void writeArguments(Path file, List<String> arguments) throws IOException {
    Files.write(file, arguments.stream().map(ArgumentFile::quoteArgument).toList());
  }

  private static String quoteArgument(String argument) {
    return '"'
        + argument.replaceAll("[\"\\\\]", "\\\\$0").replace("\n", "\\n").replace("\r", "\\r")
        + '"';
  }

  private static String readText(Path file) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
  }

  /** Returns the arguments of an {@code @file}. */
  static List<String> readArguments(Path file) throws IOException {
    return COMMENT_OR_ARGUMENT
        .matcher(readText(file))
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
