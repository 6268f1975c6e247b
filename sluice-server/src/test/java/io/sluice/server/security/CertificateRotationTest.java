package io.sluice.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.security.CertificateRotation.Step;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The restored files are those of an unfinished, the previous or a retired rotation. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void neverInstallsLeftoverNextFiles(int finishCount, @TempDir Path directory) throws Exception {
    SecurityDirectory files = new SecurityDirectory(directory);
    new SecurityEditor(files).initializeDirectory(List.of("localhost"), "password");
    CertificateRotation rotation = new CertificateRotation(files);
    rotation.applyStep(Step.PREPARE);
    rotation.applyStep(Step.ACTIVATE);
    Map<Path, String> leftovers = new HashMap<>();
    for (String name : List.of("ca.crt.next", "node.crt.next", "node.key.next")) {
      leftovers.put(directory.resolve(name), Files.readString(directory.resolve(name)));
    }
    for (int count = 0; count < finishCount; count++) {
      for (Step step : count == 0 ? List.of(Step.FINISH) : List.of(Step.values())) {
        rotation.applyStep(step);
      }
    }
    for (Map.Entry<Path, String> leftover : leftovers.entrySet()) {
      Files.writeString(leftover.getKey(), leftover.getValue());
    }
    if (finishCount > 0) {
      assertThatThrownBy(() -> rotation.applyStep(Step.ACTIVATE))
          .hasMessageContaining("rotate prepare");
    }

    NodeCertificates before = NodeCertificates.loadCertificates(files);
    for (Step step : Step.values()) {
      rotation.applyStep(step);
    }
    NodeCertificates after = NodeCertificates.loadCertificates(files);
    connectNodes(files, after, after);
    assertThat(leftovers).doesNotContainValue(Files.readString(files.getNodeKey()));
    assertThatThrownBy(() -> connectNodes(files, after, before))
        .isInstanceOf(ConfigurationException.class);
  }

  @Test
  void releasesBuffersOfTrialHandshakes(@TempDir Path directory) throws Exception {
    List<SecurityDirectory> clusters =
        List.of(
            new SecurityDirectory(directory.resolve("a")),
            new SecurityDirectory(directory.resolve("b")));
    for (SecurityDirectory files : clusters) {
      new SecurityEditor(files).initializeDirectory(List.of("localhost"), "password");
    }
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    SecurityDirectory own = clusters.getFirst();
    for (SslContext server :
        List.of(own.createInternalServerContext(), own.createClientPortContext())) {
      SecurityDirectory.runHandshake(server, own.createInternalClientContext(), allocator);
      assertThatThrownBy(() ->
              SecurityDirectory.runHandshake(
                  server, clusters.getLast().createInternalClientContext(), allocator))
          .isInstanceOfAny(SSLException.class, DecoderException.class);
    }
    assertThat(allocator.metric().usedDirectMemory()).isZero();
    assertThat(allocator.metric().usedHeapMemory()).isZero();
  }

  private static void connectNodes(
      SecurityDirectory files, NodeCertificates server, NodeCertificates client) {
    files.checkInternalHandshake(server.internalServerContext(), client.internalClientContext());
  }
}
