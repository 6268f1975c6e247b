package io.sluice.server.security;

import static io.sluice.server.config.DurableFiles.PUBLIC_PERMISSIONS;
import static io.sluice.server.config.DurableFiles.SECRET_PERMISSIONS;

import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.DurableFiles;
import io.sluice.server.security.UserFile.Account;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The changes of a security directory. Each is on disk when its method returns.
 *
 * @param userFile is in that directory, or in the one of {@code --shared-config}
 */
public record SecurityEditor(SecurityDirectory files, Path userFile) {
  public SecurityEditor(SecurityDirectory files) {
    this(files, files.getUserFile());
  }

  /** Creates the certificates, and the service user with {@code password}. Overwrites no file. */
  public void initializeDirectory(Collection<String> hosts, String password)
      throws GeneralSecurityException, InterruptedException {
    checkUninitialized();
    CertificateGenerator.Certificates certificates;
    try {
      DurableFiles.createDirectories(files.directory());
      DurableFiles.createDirectories(Objects.requireNonNull(userFile.toAbsolutePath().getParent()));
      certificates = CertificateGenerator.generateCertificates(files.directory(), hosts);
    } catch (IOException e) {
      throw createWriteError(e);
    }
    User user = new User(User.DEFAULT_NAME, null);
    applyChange(() -> {
      checkUninitialized();
      DurableFiles.writeFile(getInitializationMarker(), "", PUBLIC_PERMISSIONS);
      DurableFiles.writeFile(
          files.getAuthorityCertificate(), certificates.authorityCertificate(), PUBLIC_PERMISSIONS);
      DurableFiles.writeFile(
          files.getNodeCertificate(), certificates.nodeCertificate(), PUBLIC_PERMISSIONS);
      DurableFiles.writeFile(files.getNodeKey(), certificates.nodeKey(), SECRET_PERMISSIONS);
      writeServicePassword(password, () -> {});
      UserFile.writeAccounts(
          userFile, Map.of(user.name(), new Account(user, ScramVerifier.createVerifier(password))));
      Files.delete(getInitializationMarker());
    });
  }

  /**
   * Adds {@code user}, or replaces its password and tenant.
   *
   * @param beforeRename runs once the new files are on disk; if it throws, nothing changes
   */
  public void setUser(User user, String password, Runnable beforeRename) {
    applyChange(() -> {
      Map<String, Account> accounts = UserFile.readAccounts(userFile);
      Account previous = accounts.get(user.name());
      if (user.tenant() == null && previous != null && previous.user().tenant() != null) {
        throw new ConfigurationException(
            "user \"%s\" is bound to a tenant: pass --tenant, or remove the user first"
                .formatted(user.name()));
      }
      // A new verifier would end the sessions of a user who is unchanged.
      if (previous == null
          || !previous.user().equals(user)
          || !previous.verifier().matchesPassword(password)) {
        accounts.put(user.name(), new Account(user, ScramVerifier.createVerifier(password)));
      }
      DurableFiles.Change writeUsers =
          () -> UserFile.writeAccounts(userFile, accounts, beforeRename::run);
      Path passwordFile = files.getPasswordFile(User.DEFAULT_NAME);
      if (user.name().equals(User.DEFAULT_NAME) && Files.exists(passwordFile)) {
        writeServicePassword(password, writeUsers);
      } else {
        writeUsers.applyChange();
      }
    });
  }

  public void removeUser(String name) {
    applyChange(() -> {
      Map<String, Account> accounts = UserFile.readAccounts(userFile);
      if (accounts.remove(name) == null) {
        throw new ConfigurationException("user \"%s\" is not in %s".formatted(name, userFile));
      }
      UserFile.writeAccounts(userFile, accounts);
    });
  }

  private void writeServicePassword(String password, DurableFiles.Change beforeRename)
      throws IOException {
    DurableFiles.writeFile(
        files.getPasswordFile(User.DEFAULT_NAME),
        password + "\n",
        SECRET_PERMISSIONS,
        beforeRename);
  }

  /** Returns the file that exists while an initialization has not ended. */
  private Path getInitializationMarker() {
    return files.directory().resolve(".initializing");
  }

  /** The files of an interrupted initialization may be replaced: no node starts without users. */
  private void checkUninitialized() {
    if (Files.exists(getInitializationMarker()) && !Files.exists(userFile)) {
      return;
    }
    for (Path file :
        List.of(
            userFile,
            files.getNodeKey(),
            files.getNodeCertificate(),
            files.getAuthorityCertificate(),
            files.getPasswordFile(User.DEFAULT_NAME))) {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new ConfigurationException(
            "--security-directory=%s is already initialized: it has %s"
                .formatted(files.directory(), file.getFileName()));
      }
    }
  }

  private void applyChange(DurableFiles.Change change) {
    try {
      DurableFiles.applyExclusively(userFile, change);
    } catch (IOException e) {
      throw createWriteError(e);
    }
  }

  private ConfigurationException createWriteError(IOException cause) {
    return new ConfigurationException(
        "cannot change --security-directory=" + files.directory(), cause);
  }
}
