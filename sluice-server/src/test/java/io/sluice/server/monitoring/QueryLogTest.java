package io.sluice.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.node.TestServer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** The query log is global state. */
@Isolated
class QueryLogTest {
  @TempDir private Path directory;

  private static void writeLines(Path file, int lineCount) {
    LogConfigurator.openQueryLog(file);
    for (int index = 0; index < lineCount; index++) {
      LoggerFactory.getLogger(QueryLog.LOGGER_NAME).info("x".repeat(1000));
    }
    LogConfigurator.closeQueryLog();
  }

  @Test
  void recordsStatementsThatFailBeforeTheyStart() throws IOException, SQLException {
    Path file = directory.resolve("queries.jsonl");
    LogConfigurator.openQueryLog(file);
    try (TestServer server = new TestServer(options -> options.common.hasQueryLog = true);
        Connection connection = DriverManager.getConnection(server.getJdbcUrl(), "sluice", "");
        PreparedStatement echo = connection.prepareStatement("SELECT echo ?")) {
      for (String sql : List.of("SELCT 1", "SELECT unknown")) {
        assertThatThrownBy(() -> connection.createStatement().execute(sql))
            .isInstanceOf(SQLException.class);
      }
      echo.setObject(1, "no timestamp", Types.OTHER);
      assertThatThrownBy(echo::execute).isInstanceOf(SQLException.class);
    } finally {
      LogConfigurator.closeQueryLog();
    }
    assertThat(Files.readAllLines(file))
        .map(line -> JsonMapper.shared().readTree(line).get("sqlstate").asString())
        .containsExactly("42601", "42601", "22007");
  }

  @Test
  void recordsEachFailedCommandOnce() throws IOException, SQLException {
    Path file = directory.resolve("queries.jsonl");
    LogConfigurator.openQueryLog(file);
    try (TestServer server = new TestServer(options -> options.common.hasQueryLog = true);
        Connection connection = DriverManager.getConnection(server.getJdbcUrl(), "sluice", "")) {
      for (String sql :
          List.of(
              "SET statement_timeout = 'x'", "SHOW missing", "BEGIN; FETCH missing", "SELECT 1")) {
        assertThatThrownBy(() -> connection.createStatement().execute(sql))
            .isInstanceOf(SQLException.class);
      }
    } finally {
      LogConfigurator.closeQueryLog();
    }
    assertThat(Files.readAllLines(file))
        .map(line -> JsonMapper.shared().readTree(line).get("sqlstate").asString())
        .containsExactly("22023", "42704", "34000", "25P02");
  }

  @Test
  void failsIfFileCannotBeOpened() {
    assertThatThrownBy(() -> LogConfigurator.openQueryLog(directory))
        .isInstanceOf(ConfigurationException.class);
  }

  @Test
  void startsNewLineAfterPartialOne() throws IOException {
    Path file = Files.writeString(directory.resolve("queries.jsonl"), "{\"time");
    writeLines(file, 1);
    assertThat(Files.readAllLines(file)).hasSize(2);
  }

  @Test
  void rotatesAllArchivesInDirectoryWithPatternCharacters() throws IOException {
    Path file = Files.createDirectory(directory.resolve("100%d (%x) \\")).resolve("queries.jsonl");
    try (RandomAccessFile sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
      sparseFile.setLength(128 << 20);
    }
    for (int index = 1; index <= 7; index++) {
      Files.writeString(Path.of(file + "." + index), "archive " + index);
    }
    writeLines(file, 3);
    assertThat(file.getParent().toFile().list()).hasSize(8);
    assertThat(Path.of(file + ".7")).hasContent("archive 6");
    assertThat(Files.size(Path.of(file + ".1"))).isGreaterThanOrEqualTo(128 << 20);
    assertThat(Files.readAllLines(file)).hasSize(3);
  }

  @Test
  void opensFileAgainAfterFailedRotation() throws IOException {
    Path file = Files.writeString(directory.resolve("queries.jsonl"), "current\n");
    Files.writeString(directory.resolve("queries.jsonl.1"), "older\n");
    RotatingLineFile lines = new RotatingLineFile(file, 8, 2);
    // The open file is full, and no new one can be created at its path.
    Files.delete(file);
    Files.createSymbolicLink(file, directory.resolve("absent/file"));
    lines.writeLine("lost\n".getBytes(StandardCharsets.UTF_8));
    lines.writeLine("lost\n".getBytes(StandardCharsets.UTF_8));
    Files.delete(file);
    lines.writeLine("kept\n".getBytes(StandardCharsets.UTF_8));
    lines.closeFile();
    assertThat(file).hasContent("kept");
    assertThat(directory.resolve("queries.jsonl.1")).hasContent("older");
  }

  @Test
  void appendsUpToTheSizeOfAllFilesWhileRotationFails() throws IOException {
    Path file = Files.writeString(directory.resolve("queries.jsonl"), "full\n");
    // No file can be renamed over a directory.
    Path archive = Files.createDirectory(directory.resolve("queries.jsonl.1"));
    RotatingLineFile lines = new RotatingLineFile(file, 5, 1);
    lines.writeLine("kept\n".getBytes(StandardCharsets.UTF_8));
    lines.writeLine("lost\n".getBytes(StandardCharsets.UTF_8));
    Files.delete(archive);
    lines.writeLine("next\n".getBytes(StandardCharsets.UTF_8));
    lines.closeFile();
    assertThat(archive).hasContent("full\nkept");
    assertThat(file).hasContent("next");
  }

  @Test
  void boundsQueuedLinesByTheirBytes() {
    CompletableFuture<Void> diskRecovery = new CompletableFuture<>();
    AtomicLong writtenBytes = new AtomicLong();
    QueueingAppender queue =
        new QueueingAppender(
            100_000,
            line -> {
              diskRecovery.join();
              writtenBytes.addAndGet(line.length);
            },
            () -> {});
    queue.start();
    LoggingEvent event =
        new LoggingEvent(
            "", new LoggerContext().getLogger("query"), Level.INFO, "я".repeat(5_000), null, null);
    for (int index = 0; index < 100; index++) {
      queue.doAppend(event);
    }
    diskRecovery.complete(null);
    queue.stop();
    assertThat(writtenBytes).hasValueBetween(100_000, 125_000);
  }

  @Test
  void rotatesAsSoonAsFileIsFull() throws IOException {
    Path file = directory.resolve("queries.jsonl");
    long limitBytes = 128 << 20;
    try (RandomAccessFile sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
      sparseFile.setLength(limitBytes - 10_000);
    }
    writeLines(file, 50);
    assertThat(Files.size(directory.resolve("queries.jsonl.1"))).isLessThan(limitBytes + 2000);
  }
}
