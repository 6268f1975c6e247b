package io.sluice.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.server.config.ConfigurationException;
import io.sluice.server.security.CertificateRotation.Step;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateRotationTest {
  @Test
  void connectsOnlyNodesThatAreOneStepApart(@TempDir Path directory) throws Exception {
    SecurityDirectory files = new SecurityDirectory(directory);
    new SecurityEditor(files).initializeDirectory(List.of("example.internal", "::1"), "password");
    CertificateRotation rotation = new CertificateRotation(files);
    NodeCertificates first = NodeCertificates.loadCertificates(files);
    assertThatThrownBy(() -> rotation.applyStep(Step.ACTIVATE))
        .hasMessageContaining("rotate prepare");

    NodeCertificates previous = first;
    for (Step step : Step.values()) {
      if (step == Step.ACTIVATE) {
        assertThatThrownBy(() -> rotation.applyStep(Step.FINISH))
            .hasMessageContaining("rotate activate");
      }
      rotation.applyStep(step);
      NodeCertificates next = NodeCertificates.loadCertificates(files);
      connectNodes(files, previous, next);
      connectNodes(files, next, previous);
      previous = next;
    }

    NodeCertificates last = previous;
    assertThatThrownBy(() -> connectNodes(files, last, first))
        .isInstanceOf(ConfigurationException.class);
    assertThat(
            SecurityDirectory.readCertificate(files.getNodeCertificate())
                .getSubjectAlternativeNames())
        .hasSize(2)
        .contains(List.of(2, "example.internal"));
    assertThat(directory).isDirectoryNotContaining("glob:**.next");

    Files.write(files.getNodeKey(), first.nodeKey());
    assertThatThrownBy(() -> connectNodes(files, NodeCertificates.loadCertificates(files), last))
        .isInstanceOf(ConfigurationException.class);
  }

  private static void connectNodes(
      SecurityDirectory files, NodeCertificates server, NodeCertificates client) {
    files.checkInternalHandshake(server.internalServerContext(), client.internalClientContext());
  }
}
