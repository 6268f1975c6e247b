package io.sluice.server.security;

import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The format of {@code users.json}: an object that maps each name to a verifier, a tenant and
 * rights.
 */
public final class UserFile {
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /** One user and the verifier of their password. */
  public record Account(User user, ScramVerifier verifier) {}

  private UserFile() {}

  /** Reads the accounts by name. An error never quotes the file's content. */
  public static Map<String, Account> readAccounts(Path file) {
    try {
      return parseAccounts(file.toString(), Files.readString(file));
    } catch (IOException e) {
      throw new ConfigurationException("cannot read " + file, e);
    }
  }

  /** The same, for the {@code content} of {@code file}. */
  static Map<String, Account> parseAccounts(String file, String content) {
    JsonNode root;
    try {
      root = JSON.readTree(content.startsWith(BYTE_ORDER_MARK) ? content.substring(1) : content);
    } catch (JacksonException e) {
      throw new ConfigurationException(
          "cannot read %s as JSON (%s)".formatted(file, e.getClass().getSimpleName()));
    }
    if (!root.isObject()) {
      throw new ConfigurationException(file + " does not hold a JSON object");
    }
    Map<String, Account> accounts = new TreeMap<>();
    for (Map.Entry<String, JsonNode> entry : root.properties()) {
      try {
        accounts.put(entry.getKey(), parseAccount(entry.getKey(), entry.getValue()));
      } catch (IllegalArgumentException e) {
        throw new ConfigurationException(
            "%s: user \"%s\": %s".formatted(file, entry.getKey(), e.getMessage()));
      }
    }
    return accounts;
  }

  static void writeAccounts(Path file, Map<String, Account> accounts) throws IOException {
    writeAccounts(file, accounts, () -> {});
  }

  static void writeAccounts(
      Path file, Map<String, Account> accounts, DurableFiles.Change beforeRename)
      throws IOException {
    ObjectNode root = JSON.createObjectNode();
    accounts.forEach((name, account) -> {
      ObjectNode entry = root.putObject(name);
      entry.put("verifier", account.verifier().formatVerifier());
      if (account.user().tenant() != null) {
        entry.put("tenant", account.user().tenant());
      }
      if (account.user().mayIngest()) {
        entry.put("ingest", true);
      }
    });
    DurableFiles.writeFile(
        file, root.toPrettyString() + "\n", DurableFiles.SECRET_PERMISSIONS, beforeRename);
  }

  /** Rejects what it does not understand: a misspelled tenant must not create a service user. */
  private static Account parseAccount(String name, JsonNode entry) {
    for (String key : entry.propertyNames()) {
      if (!key.equals("verifier") && !key.equals("tenant") && !key.equals("ingest")) {
        throw new IllegalArgumentException("unknown key \"" + key + "\"");
      }
    }
    String tenant = entry.has("tenant") ? entry.get("tenant").asString("") : null;
    if (tenant != null && (tenant.isEmpty() || entry.get("tenant").isNull())) {
      throw new IllegalArgumentException("tenant must be a non-empty string or a number");
    }
    if (entry.has("ingest") && !entry.get("ingest").isBoolean()) {
      throw new IllegalArgumentException("ingest must be true or false");
    }
    return new Account(
        new User(name, tenant, entry.path("ingest").asBoolean(false)),
        ScramVerifier.parseVerifier(entry.path("verifier").asString("")));
  }
}
