package io.sluice.bench.command;

import io.sluice.bench.client.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names the credentials for a cluster with TLS and passwords. */
final class SecurityOptions {
  @Option(
      names = "--security-directory",
      description = "Directory of a secured cluster's ca.crt, and of USER.password for each user.")
  @Nullable Path securityDirectory;

  Credentials loadCredentials() throws IOException {
    return securityDirectory == null
        ? Credentials.NONE
        : Credentials.loadCredentials(securityDirectory);
  }
}
