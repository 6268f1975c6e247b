package io.sluice.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.server.cli.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Reads the files that an installation of release 0.1.0 has. */
class UpgradeTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/release-0.1.0");

  @Test
  void acceptsEveryConfigurationKey() {
    CommandResult result =
        CommandResult.runCommand(
            "node", "--print-jvm-options", "--config=" + DIRECTORY.resolve("sluice.conf"));
    assertThat(result.errorOutput()).isEmpty();
    assertThat(result.exitStatus()).isZero();
  }

  @Test
  void readsUsers() {
    UserFile.Account account = UserFile.readAccounts(DIRECTORY.resolve("users.json")).get("acme");
    assertThat(account.user().tenant()).isEqualTo("1779");
    assertThat(account.verifier().matchesPassword("release-password")).isTrue();
  }
}
