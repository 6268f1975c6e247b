package io.sluice.server.postgres;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A client's StartupMessage.
 *
 * @param settings the session settings, those in {@code options} included
 * @param extensions the requested {@code _pq_.} protocol options, none of which Sluice knows
 */
record StartupPacket(
    int minorVersion,
    String user,
    String database,
    Map<String, String> settings,
    List<String> extensions) {
  private static final int MAJOR_VERSION = 3;
  private static final int NEWEST_MINOR_VERSION = 2;
  private static final String DATABASE_NAME = "sluice";

  static StartupPacket parsePacket(int version, MessageBody body) {
    if (version >>> 16 != MAJOR_VERSION) {
      throw QueryException.createUnsupported(
          "frontend protocol %d.%d".formatted(version >>> 16, version & 0xFFFF));
    }
    String user = "";
    String database = "";
    Map<String, String> settings = new LinkedHashMap<>();
    Map<String, String> directSettings = new LinkedHashMap<>();
    List<String> extensions = new ArrayList<>();
    for (String name = body.readString(); !name.isEmpty(); name = body.readString()) {
      String value = body.readString();
      switch (name) {
        case "user" -> user = value;
        case "database" -> database = value;
        case "options" -> parseOptions(value, settings);
        case String extension when extension.startsWith("_pq_.") -> extensions.add(name);
        default -> directSettings.put(name, value);
      }
    }
    body.expectEnd();
    if (user.isEmpty()) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name in startup packet");
    }
    settings.putAll(directSettings);
    return new StartupPacket(version & 0xFFFF, user, database, settings, extensions);
  }

  /** Returns the protocol version that the connection uses. */
  int getVersion() {
    return MAJOR_VERSION << 16 | Math.min(minorVersion, NEWEST_MINOR_VERSION);
  }

  boolean needsNegotiation() {
    return minorVersion > NEWEST_MINOR_VERSION || !extensions.isEmpty();
  }

  int getSecretKeyLength() {
    return minorVersion >= 2 ? 32 : 4;
  }

  /** Accepts the only database, and the user's name, which clients send if none is configured. */
  void checkDatabase() {
    if (!database.isEmpty() && !database.equals(DATABASE_NAME) && !database.equals(user)) {
      throw new QueryException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist; connect to \"%s\"".formatted(database, DATABASE_NAME));
    }
  }

  /** Parses {@code -c name=value}, {@code -cname=value} and {@code --name=value} arguments. */
  private static void parseOptions(String options, Map<String, String> settings) {
    List<String> words = splitWords(options);
    int index = 0;
    while (index < words.size()) {
      String word = words.get(index++);
      String assignment = "";
      if (word.equals("-c") && index < words.size()) {
        assignment = words.get(index++);
      } else if (word.startsWith("-c") || word.startsWith("--")) {
        assignment = word.substring(2);
      }
      int separator = assignment.indexOf('=');
      if (separator <= 0) {
        throw new QueryException(
            SqlState.SYNTAX_ERROR,
            "startup option \"" + word + "\" is not of the form -c name=value");
      }
      settings.put(
          assignment.substring(0, separator).replace('-', '_'),
          assignment.substring(separator + 1));
    }
  }

  /** Splits at white space. A backslash makes the next character part of the word. */
  private static List<String> splitWords(String text) {
    List<String> words = new ArrayList<>();
    StringBuilder word = new StringBuilder();
    boolean isEscaped = false;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (isEscaped || (character != '\\' && !Character.isWhitespace(character))) {
        word.append(character);
      } else if (character != '\\' && !word.isEmpty()) {
        words.add(word.toString());
        word.setLength(0);
      }
      isEscaped = !isEscaped && character == '\\';
    }
    if (!word.isEmpty()) {
      words.add(word.toString());
    }
    return words;
  }
}
