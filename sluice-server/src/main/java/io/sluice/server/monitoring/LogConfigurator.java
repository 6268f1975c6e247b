package io.sluice.server.monitoring;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.util.Duration;
import ch.qos.logback.core.util.FileSize;
import io.sluice.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Sends the log to standard error as JSON Lines. Logback finds this class as a service, which saves
 * every node the start-up time of its XML configuration.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  private static final FileSize QUERY_LOG_FILE_SIZE = new FileSize(128 * FileSize.MB_COEFFICIENT);
  private static final int QUERY_LOG_ARCHIVE_COUNT = 7;
  private static final int QUERY_LOG_QUEUE_CAPACITY = 8192;
  private static final int NODE_LOG_QUEUE_CAPACITY = 1024;
  private static final int MAX_FLUSH_MILLIS = 1000;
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
    LoggerContext loggers = getLoggers();
    RollingFileAppender<ILoggingEvent> appender =
        new RollingFileAppender<>() {
          @Override
          public void openFile(String name) throws IOException {
            setOutputStream(new LineFileStream(Path.of(name)));
          }
        };
    appender.setContext(loggers);
    appender.setFile(file.toString());

    NumberedRollingPolicy rolling = new NumberedRollingPolicy(file, QUERY_LOG_ARCHIVE_COUNT);
    rolling.setContext(loggers);
    rolling.setParent(appender);
    rolling.start();
    appender.setRollingPolicy(rolling);

    SizeBasedTriggeringPolicy<ILoggingEvent> trigger = new SizeBasedTriggeringPolicy<>();
    trigger.setContext(loggers);
    trigger.setMaxFileSize(QUERY_LOG_FILE_SIZE);
    trigger.setCheckIncrement(Duration.buildByMilliseconds(0));
    trigger.start();
    appender.setTriggeringPolicy(trigger);
    startAppender(loggers, appender);
    if (!appender.isStarted()) {
      throw new ConfigurationException(
          "--query-log cannot open " + file + " for reading and writing");
    }

    Logger logger = loggers.getLogger(QueryLog.LOGGER_NAME);
    logger.setAdditive(false);
    logger.setLevel(Level.INFO);
    logger.addAppender(createQueue(appender, QUERY_LOG_QUEUE_CAPACITY));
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
    Appender<ILoggingEvent> console = root.getAppender(CONSOLE_NAME);
    root.addAppender(createQueue(console, NODE_LOG_QUEUE_CAPACITY));
    root.detachAppender(console);
  }

  /** Writes the queued lines of the node's log, for up to a second, and ends the log. */
  public static void stopLogging() {
    // Closing the console takes the lock of a blocked write.
    try {
      Thread.ofPlatform().daemon().start(getLoggers()::stop).join(MAX_FLUSH_MILLIS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static AsyncAppender createQueue(Appender<ILoggingEvent> appender, int capacity) {
    AsyncAppender queue = new AsyncAppender();
    queue.setContext(getLoggers());
    queue.setQueueSize(capacity);
    queue.setDiscardingThreshold(0);
    queue.setNeverBlock(true);
    queue.addAppender(appender);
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
