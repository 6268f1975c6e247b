package io.sluice.server.cli;

import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.LiveConfig;
import io.sluice.server.config.OptionSources;
import io.sluice.server.security.CertificateRotation;
import io.sluice.server.security.SecurityDirectory;
import io.sluice.server.security.SecurityEditor;
import io.sluice.server.security.User;
import io.sluice.storage.Storage;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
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

    @Option(
        names = "--shared-config",
        paramLabel = "DIR",
        description = "Has users.json, instead of the security directory.")
    @Nullable String sharedConfigLocation;

    SecurityEditor createEditor() {
      if (sharedConfigLocation == null) {
        return new SecurityEditor(getFiles());
      }
      String location = Storage.normalizeLocation(sharedConfigLocation);
      if (location.contains("://")) {
        throw new ConfigurationException(
            "--shared-config=%s is not a directory; edit a local copy, and upload its users.json"
                .formatted(location));
      }
      return new SecurityEditor(getFiles(), Path.of(location, LiveConfig.USER_FILE_NAME));
    }

    SecurityDirectory getFiles() {
      return new SecurityDirectory(Objects.requireNonNull(directory));
    }
  }

  @Command(name = "init", description = "Generates certificates, and the service user 'sluice'.")
  void initializeDirectory(
      @Mixin DirectoryOptions options,
      @Option(
              names = "--hosts",
              split = OptionSources.LIST_SEPARATOR,
              splitSynopsisLabel = ",",
              paramLabel = "HOST",
              description = "Names and addresses by which clients reach the coordinators.")
          @Nullable List<String> extraHosts)
      throws GeneralSecurityException, InterruptedException {
    SecurityDirectory files = options.getFiles();
    Set<String> hosts = new LinkedHashSet<>(List.of("localhost", "127.0.0.1", "::1"));
    hosts.addAll(extraHosts == null ? List.of() : extraHosts);
    options.createEditor().initializeDirectory(hosts, generatePassword());
    printLine(
        "Created %s. The password of user %s is in %s; nodes do not need that file."
            .formatted(
                files.directory(), User.DEFAULT_NAME, files.getPasswordFile(User.DEFAULT_NAME)));
  }

  @Command(
      name = "rotate",
      description = "Replaces the certificates of running nodes, in three steps.")
  void rotateCertificates(
      @Mixin DirectoryOptions options,
      @Parameters(paramLabel = "STEP", description = "prepare, activate or finish.")
          CertificateRotation.Step step)
      throws GeneralSecurityException, InterruptedException {
    new CertificateRotation(options.getFiles()).applyStep(step);
    printLine(
        switch (step) {
          case PREPARE -> "Copy ca.crt to all nodes and clients, and then run 'rotate activate'.";
          case ACTIVATE -> "Copy node.crt and node.key to all nodes, and then run 'rotate finish'.";
          case FINISH -> "Copy ca.crt to all nodes and clients.";
        });
  }

  @Command(
      name = "set-user",
      description = "Adds a user, or replaces one's password, tenant and rights.")
  void setUser(
      @Mixin DirectoryOptions options,
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--tenant", paramLabel = "VALUE", description = "Binds the user to a tenant.")
          @Nullable String tenant,
      @Option(names = "--may-ingest", description = "Lets the user write rows.") boolean mayIngest,
      @Option(
              names = "--password-file",
              paramLabel = "FILE",
              description = "Holds the password. Default: a new one is generated and printed.")
          @Nullable Path passwordFile) {
    // SLUICE_PASSWORD_FILE and the configuration file name the operator's password, for `query`.
    Path file =
        spec.commandLine().getParseResult().subcommand().hasMatchedOption("--password-file")
            ? passwordFile
            : null;
    if (file == null && passwordFile != null) {
      spec.commandLine()
          .getErr()
          .println("sluice: ignoring password-file=" + passwordFile + ", which is not a flag");
    }
    String password = file == null ? generatePassword() : readPassword(file);
    if (tenant != null && tenant.isEmpty()) {
      throw new ConfigurationException("--tenant is empty");
    }
    options
        .createEditor()
        .setUser(
            new User(name, tenant, mayIngest),
            password,
            () -> {
              // A password that cannot be printed must not replace the previous one.
              if (file == null) {
                printLine(password);
              }
            });
  }

  @Command(name = "remove-user", description = "Removes a user, whose sessions then fail.")
  void removeUser(@Mixin DirectoryOptions options, @Parameters(paramLabel = "NAME") String name) {
    options.createEditor().removeUser(name);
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
