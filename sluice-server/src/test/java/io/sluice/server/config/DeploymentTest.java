package io.sluice.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DeploymentTest {
  @Test
  void fitsWorkerFilesIntoKubernetesVolume() throws IOException {
    String manifest = Files.readString(Path.of("../deploy/kubernetes.yaml"));
    assertThat(
            findLastBytes(manifest, "SLUICE_DISK_CACHE_SIZE")
                + findLastBytes(manifest, "SLUICE_MAX_SPILL_SIZE"))
        .isLessThan(findLastBytes(manifest, "storage"));
  }

  /** The workers come last in the file. Both Sluice's GB and Kubernetes's Gi are 2^30 bytes. */
  private static long findLastBytes(String manifest, String key) {
    var matches = Pattern.compile(key + ": (\\d+)G[Bi]").matcher(manifest).results().toList();
    assertThat(matches).as(key).isNotEmpty();
    return Long.parseLong(matches.getLast().group(1)) * ByteSize.GIBIBYTE;
  }
}
