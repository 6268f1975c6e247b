package io.sluice.server.config;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Sign-in with JSON Web Tokens, and the web pages that may use them. */
public final class TokenOptions {
  private static final Pattern ORIGIN =
      Pattern.compile("https?://([a-z0-9._-]+|\\[[0-9a-f:]+])(:\\d+)?");
  private static final Pattern KEY_URL =
      Pattern.compile("https://\\S+|http://(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d+)?/\\S*");

  @Option(
      names = "--token-keys",
      paramLabel = "FILE|URL",
      description = "A JSON Web Key Set. Enables sign-in with tokens that its keys have signed.")
  public @Nullable String keyLocation;

  @Option(names = "--token-issuer", paramLabel = "TEXT", description = "The required claim iss.")
  public String issuer = "";

  @Option(names = "--token-audience", paramLabel = "TEXT", description = "The required claim aud.")
  public String audience = "";

  @Option(
      names = "--token-tenant-claim",
      paramLabel = "NAME",
      description = "The claim that binds a token to its tenant. Default: tenant.")
  public String tenantClaim = "tenant";

  @Option(
      names = "--allowed-origins",
      paramLabel = "ORIGIN",
      split = OptionSources.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Origins whose pages may query with a token. Default: none.")
  public List<String> allowedOrigins = List.of();

  void validateOptions(boolean hasSecurity) {
    if (keyLocation == null) {
      if (!allowedOrigins.isEmpty()) {
        throw new ConfigurationException("--allowed-origins needs --token-keys");
      }
      return;
    }
    if (!hasSecurity || issuer.isEmpty() || audience.isEmpty()) {
      throw new ConfigurationException(
          "--token-keys needs --security-directory, --token-issuer and --token-audience");
    }
    if (keyLocation.contains("://") && !KEY_URL.matcher(keyLocation).matches()) {
      throw new ConfigurationException(
          "--token-keys=%s must be a file, an https URL or a loopback URL".formatted(keyLocation));
    }
    for (String origin : allowedOrigins) {
      if (!ORIGIN.matcher(origin).matches()) {
        throw new ConfigurationException(
            "--allowed-origins has origin=%s; expected scheme://host[:port] in lowercase"
                .formatted(origin));
      }
    }
  }
}
