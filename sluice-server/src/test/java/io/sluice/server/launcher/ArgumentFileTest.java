package io.sluice.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArgumentFileTest {
  @Test
  void readsPropertiesAsTheLauncherDoes(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("jvm.args"),
            """
            # A comment isn't an argument: -Dtest.a=0
            -Dtest.b="localhost|*.example" -Dtest.c='x "y" #z'
            "-Dtest.d=$1 \\\\ \\" \\t." -Dtest.e=back\\slash\r
            -Dtest.f="first \\
               second"/third # -Dtest.g=0
            -Dtest.h="unclosed quote
            -Dtest.i=last
            """);
    List<String> expected = listProperties("@" + file);
    assertThat(ArgumentFile.readArguments(file)).hasSize(7).isEqualTo(expected);

    ArgumentFile.writeArguments(file, expected);
    assertThat(listProperties("@" + file)).isEqualTo(expected);
  }

  @Test
  void readsVmOptionsAsTheJvmDoes(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("jvm.options"), "-Dtest.a=x#y\n-Dtest.b=\"it's \\t\"'$1'");
    assertThat(ArgumentFile.readVmOptions(file))
        .hasSize(2)
        .isEqualTo(listProperties("-XX:VMOptionsFile=" + file));
  }

  private static List<String> listProperties(String option) throws IOException {
    return new ProcessBuilder(
            JvmOptions.getJavaExecutable(), option, "-XshowSettings:properties", "-version")
        .start()
        .errorReader(StandardCharsets.UTF_8)
        .lines()
        .map(String::strip)
        .filter(line -> line.startsWith("test."))
        .map(line -> "-D" + line.replace(" = ", "="))
        .toList();
  }
}
