package io.sluice.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.server.node.TestNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryOutputTest {
  @Test
  void keepsPermissionsOfReplacedFile(@TempDir Path directory) throws Exception {
    TestNode.writeFile(directory, "events/a.parquet", "SELECT 1 AS amount");
    Path file = Files.write(directory.resolve("result.parquet"), new byte[1 << 16]);
    Set<PosixFilePermission> permissions = PosixFilePermissions.fromString("rw-r-----");
    Files.setPosixFilePermissions(file, permissions);
    try (TestNode node = new TestNode(directory, _ -> {})) {
      CommandResult result =
          CommandResult.runCommand(
              "query",
              "--http-port=" + node.getPorts().getHttpPort(),
              "--format=parquet",
              "--output=" + file,
              "TABLE events");
      assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    }
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(permissions);
    assertThat(Files.size(file)).isLessThan(1 << 12);
  }
}
