package io.sluice.server.security;

import static io.sluice.server.config.DurableFiles.PUBLIC_PERMISSIONS;
import static io.sluice.server.config.DurableFiles.SECRET_PERMISSIONS;

import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;

/**
 * Replaces the authority and the node certificate in steps. Nodes that are one step apart can
 * connect to each other. An interrupted step can be repeated.
 */
public record CertificateRotation(SecurityDirectory files) {
  /** The steps, in their order. */
  public enum Step {
    /** Generates the next certificates, and trusts their authority too. */
    PREPARE,
    /** Presents the next node certificate. */
    ACTIVATE,
    /** Trusts only the next authority. */
    FINISH
  }

  public void applyStep(Step step) throws GeneralSecurityException, InterruptedException {
    try {
      switch (step) {
        case PREPARE -> prepareCertificates();
        case ACTIVATE ->
            DurableFiles.applyExclusively(files.getUserFile(), this::activateCertificates);
        case FINISH -> DurableFiles.applyExclusively(files.getUserFile(), this::finishRotation);
      }
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot change --security-directory=" + files.directory(), e);
    }
  }

  private void prepareCertificates()
      throws IOException, GeneralSecurityException, InterruptedException {
    CertificateGenerator.Certificates next =
        CertificateGenerator.generateCertificates(files.directory(), listHosts());
    Path authority = files.getAuthorityCertificate();
    DurableFiles.applyExclusively(
        files.getUserFile(),
        () -> {
          // Existing .next files may be active, retired or exposed, so none is ever kept. The
          // authority, which is written last, makes the new ones count.
          Files.deleteIfExists(getNextFile(authority));
          DurableFiles.writeFile(
              getNextFile(files.getNodeKey()), next.nodeKey(), SECRET_PERMISSIONS);
          DurableFiles.writeFile(
              getNextFile(files.getNodeCertificate()), next.nodeCertificate(), PUBLIC_PERMISSIONS);
          DurableFiles.writeFile(
              getNextFile(authority), next.authorityCertificate(), PUBLIC_PERMISSIONS);
          DurableFiles.writeFile(
              authority,
              Files.readString(authority).strip() + "\n" + next.authorityCertificate(),
              PUBLIC_PERMISSIONS);
        });
  }

  private void activateCertificates() throws IOException {
    Path authority = files.getAuthorityCertificate();
    // If the next authority is the only one, its rotation has finished.
    requireStep("prepare", authority, isNextAuthorityLatest() && !hasNextContent(authority));
    replaceFile(files.getNodeKey());
    replaceFile(files.getNodeCertificate());
  }

  private void finishRotation() throws IOException {
    requireStep("prepare", files.getAuthorityCertificate(), isNextAuthorityLatest());
    for (Path file : List.of(files.getNodeCertificate(), files.getNodeKey())) {
      requireStep("activate", file, hasNextContent(file));
    }
    replaceFile(files.getAuthorityCertificate());
    for (Path file :
        List.of(files.getAuthorityCertificate(), files.getNodeCertificate(), files.getNodeKey())) {
      Files.delete(getNextFile(file));
    }
  }

  /** Returns whether the .next files are those of the latest {@code prepare}. */
  private boolean isNextAuthorityLatest() throws IOException {
    Path authority = files.getAuthorityCertificate();
    if (!Files.exists(getNextFile(authority))
        || !Files.readString(authority)
            .strip()
            .endsWith(Files.readString(getNextFile(authority)).strip())) {
      return false;
    }
    try {
      SecurityDirectory.readCertificate(getNextFile(files.getNodeCertificate()))
          .verify(SecurityDirectory.readCertificate(getNextFile(authority)).getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private List<String> listHosts() throws IOException, GeneralSecurityException {
    return Objects.requireNonNullElse(
            SecurityDirectory.readCertificate(files.getNodeCertificate())
                .getSubjectAlternativeNames(),
            List.<List<?>>of())
        .stream()
        .map(typeAndName -> typeAndName.get(1).toString())
        .toList();
  }

  private static void requireStep(String stepName, Path changedFile, boolean isApplied) {
    if (!isApplied) {
      throw new ConfigurationException(
          "%s lacks the next certificate; run 'sluice security rotate %s' first"
              .formatted(changedFile, stepName));
    }
  }

  private static boolean hasNextContent(Path file) throws IOException {
    return Files.exists(getNextFile(file))
        && Files.readString(file).strip().equals(Files.readString(getNextFile(file)).strip());
  }

  private static void replaceFile(Path file) throws IOException {
    DurableFiles.writeFile(file, Files.readString(getNextFile(file)), SECRET_PERMISSIONS);
  }

  private static Path getNextFile(Path file) {
    return file.resolveSibling(file.getFileName() + ".next");
  }
}
