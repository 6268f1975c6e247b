package io.sluice.server.cli;

import io.sluice.server.config.ConfigurationException;
import io.sluice.server.security.CertificateGenerator;
import io.sluice.server.security.ScramVerifier;
import io.sluice.server.security.SecurityDirectory;
import io.sluice.server.security.User;
import io.sluice.server.security.UserFile;
import io.sluice.server.security.UserFile.Account;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sluice security}: creates and edits a security directory. */
@Command(name = "security", description = "Manages certificates and users.")
final class SecurityCommand {
  private static final int PASSWORD_BYTE_COUNT = 24;

  @Spec CommandSpec spec = CommandSpec.create();

  /** The options that identify the directory. */
  static final class DirectoryOptions {
    @Mixin ConfigFileOption configFile = new ConfigFileOption();

    @Option(names = "--security-directory", required = true, paramLabel = "DIR")
    @Nullable Path directory;

    SecurityDirectory getFiles() {
      return new SecurityDirectory(Objects.requireNonNull(directory));
    }
  }

  @Command(name = "init", description = "Generates certificates, and the service user 'sluice'.")
  void initializeDirectory(
      @Mixin DirectoryOptions options,
      @Option(
              names = "--hosts",
              split = ",",
              paramLabel = "HOST",
              description = "Names and addresses by which clients reach the coordinators.")
          @Nullable List<String> extraHosts)
      throws IOException, GeneralSecurityException, InterruptedException {
    SecurityDirectory files = options.getFiles();
    if (Files.exists(files.getNodeKey()) || Files.exists(files.getUserFile())) {
      throw new ConfigurationException(
          "--security-directory=" + files.directory() + " is already initialized");
    }
    Set<String> hosts = new LinkedHashSet<>(List.of("localhost", "127.0.0.1", "::1"));
    hosts.addAll(extraHosts == null ? List.of() : extraHosts);
    Files.createDirectories(files.directory());
    CertificateGenerator.writeCertificates(files, hosts);

    String password = generatePassword();
    User user = new User(User.DEFAULT_NAME, null);
    UserFile.writeAccounts(
        files.getUserFile(),
        Map.of(user.name(), new Account(user, ScramVerifier.createVerifier(password))));
    Path passwordFile = files.directory().resolve(user.name() + ".password");
    SecurityDirectory.writeSecret(passwordFile, password + "\n");
    printLine(
        "Created %s. The password of user %s is in %s; nodes do not need that file."
            .formatted(files.directory(), user.name(), passwordFile));
  }

  @Command(name = "set-user", description = "Adds a user, or replaces one's password and tenant.")
  void setUser(
      @Mixin DirectoryOptions options,
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--tenant", paramLabel = "VALUE", description = "Binds the user to a tenant.")
          @Nullable String tenant,
      @Option(
              names = "--password-file",
              paramLabel = "FILE",
              description = "Holds the password. Default: a new one is generated and printed.")
          @Nullable Path passwordFile)
      throws IOException {
    String password = passwordFile == null ? generatePassword() : readPassword(passwordFile);
    if (tenant != null && tenant.isEmpty()) {
      throw new ConfigurationException("--tenant is empty");
    }
    Path file = options.getFiles().getUserFile();
    Map<String, Account> accounts = UserFile.readAccounts(file);
    Account previous = accounts.get(name);
    if (tenant == null && previous != null && previous.user().tenant() != null) {
      throw new ConfigurationException(
          "user \"%s\" is bound to a tenant: pass --tenant, or remove the user first"
              .formatted(name));
    }
    accounts.put(name, new Account(new User(name, tenant), ScramVerifier.createVerifier(password)));
    UserFile.writeAccounts(file, accounts);
    if (passwordFile == null) {
      printLine(password);
    }
  }

  @Command(name = "remove-user", description = "Removes a user, whose sessions then fail.")
  void removeUser(@Mixin DirectoryOptions options, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    Path file = options.getFiles().getUserFile();
    Map<String, Account> accounts = UserFile.readAccounts(file);
    if (accounts.remove(name) == null) {
      throw new ConfigurationException("user \"%s\" is not in %s".formatted(name, file));
    }
    UserFile.writeAccounts(file, accounts);
  }

  /** Returns the first line of a password file. */
  static String readPassword(Path file) {
    try {
      return Files.readString(file)
          .lines()
          .findFirst()
          .filter(line -> !line.isEmpty())
          .orElseThrow(() -> new ConfigurationException("--password-file=" + file + " is empty"));
    } catch (IOException e) {
      throw new ConfigurationException("cannot read --password-file=" + file, e);
    }
  }

  private static String generatePassword() {
    byte[] bytes = new byte[PASSWORD_BYTE_COUNT];
    new SecureRandom().nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes);
  }

  private void printLine(String line) {
    PrintWriter output = spec.commandLine().getOut();
    output.println(line);
    output.flush();
  }
}
