package io.sluice.server.monitoring;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import io.sluice.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Sends the log to standard error as JSON Lines. Logback finds this class as a service, which saves
 * every node the start-up time of its XML configuration.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  private static final int QUERY_LOG_FILE_BYTES = 128 << 20;
  private static final int QUERY_LOG_ARCHIVE_COUNT = 7;
  private static final int QUERY_LOG_QUEUE_BYTES = 4 << 20;
  private static final int NODE_LOG_QUEUE_BYTES = 1 << 20;
  private static final String CONSOLE_NAME = "console";

  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
    console.setName(CONSOLE_NAME);
    console.setTarget("System.err");
    startAppender(loggers, console);
    Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.WARN);
    root.addAppender(console);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Sets the level of Sluice's own loggers. Libraries log only warnings and errors. */
  public static void setLevel(org.slf4j.event.Level level) {
    getLoggers().getLogger("io.sluice").setLevel(Level.convertAnSLF4JLevel(level));
  }

  /** Writes the query log to {@code file}. Queries never wait for it: a full queue drops lines. */
  public static void openQueryLog(Path file) {
    RotatingLineFile lines;
    try {
      lines = new RotatingLineFile(file, QUERY_LOG_FILE_BYTES, QUERY_LOG_ARCHIVE_COUNT);
    } catch (IOException e) {
      throw new ConfigurationException(
          "--query-log cannot open " + file + " for reading and writing", e);
    }
    Logger logger = getLoggers().getLogger(QueryLog.LOGGER_NAME);
    logger.setAdditive(false);
    logger.setLevel(Level.INFO);
    logger.addAppender(createQueue(QUERY_LOG_QUEUE_BYTES, lines::writeLine, lines::closeFile));
  }

  /** Writes the queued lines of the query log and closes it. */
  public static void closeQueryLog() {
    getLoggers().getLogger(QueryLog.LOGGER_NAME).detachAndStopAllAppenders();
  }

  /**
   * From now on no thread waits for standard error, whose reader may stall: a full queue drops
   * lines.
   */
  public static void startQueueing() {
    Logger root = getLoggers().getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(createQueue(NODE_LOG_QUEUE_BYTES, System.err::writeBytes, System.err::flush));
    root.detachAppender(CONSOLE_NAME);
  }

  /** Writes the queued lines of the node's log, for up to a second, and ends the log. */
  public static void stopLogging() {
    // Closing the console takes the lock of a blocked write.
    try {
      Thread.ofPlatform().daemon().start(getLoggers()::stop).join(QueueingAppender.FLUSH_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static QueueingAppender createQueue(
      int capacityBytes, Consumer<byte[]> lineWriter, Runnable closeAction) {
    QueueingAppender queue = new QueueingAppender(capacityBytes, lineWriter, closeAction);
    queue.setContext(getLoggers());
    queue.start();
    return queue;
  }

  private static LoggerContext getLoggers() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }

  private static void startAppender(
      LoggerContext loggers, OutputStreamAppender<ILoggingEvent> appender) {
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(loggers);
    encoder.setLayout(new JsonLogLayout());
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.start();
    appender.setContext(loggers);
    appender.setEncoder(encoder);
    appender.start();
  }
}
