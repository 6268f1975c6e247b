package io.sluice.server.launcher;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandLockTest {
  /** Holds the stop's byte, as a probe or as a stop, until its input ends. */
  static final class LockHolder {
    private LockHolder() {}

    public static void main(String[] arguments) throws IOException {
      try (FileChannel channel = FileChannel.open(Path.of(arguments[0]), READ, WRITE);
          var _ = channel.lock(1L << Integer.SIZE, 1, Boolean.parseBoolean(arguments[1]))) {
        IO.println("locked");
        var _ = System.in.read();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distinguishesStopFromProbeOfOtherProcess(boolean isProbe, @TempDir Path directory)
      throws IOException, InterruptedException {
    try (CommandLock lock = CommandLock.lockNode(directory, "worker-1")) {
      Process holder =
          new ProcessBuilder(
                  JvmOptions.getJavaExecutable(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  LockHolder.class.getName(),
                  directory.resolve("cluster.lock").toString(),
                  Boolean.toString(isProbe))
              .start();
      try {
        assertThat(holder.inputReader().readLine()).isEqualTo("locked");
        assertThat(lock.isStopWaiting()).isEqualTo(!isProbe);
      } finally {
        holder.getOutputStream().close();
        holder.waitFor();
      }
      assertThat(lock.isStopWaiting()).isFalse();
    }
  }
}
