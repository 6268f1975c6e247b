package io.sluice.server.cli;

import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Keeps one terminal line up to date with the progress of a query that takes a while. */
public final class ProgressDisplay implements AutoCloseable {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(250);
  static final String CLEAR_LINE = "\r\u001B[K";

  private final QueryClient client;
  private final PrintWriter terminal;
  private @Nullable Thread poller;
  private boolean isClosed;

  public ProgressDisplay(QueryClient client, PrintWriter terminal) {
    this.client = client;
    this.terminal = terminal;
  }

  /** Returns whether this process's input and output are a terminal. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again if there is no terminal.
  public static boolean isTerminalAttached() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  public synchronized void followQuery(String label, String queryId) {
    poller = Thread.ofVirtual().start(() -> pollProgress(label, queryId));
  }

  /** Stops polling and erases the line. Idempotent. */
  @Override
  public synchronized void close() {
    if (poller != null && !isClosed) {
      poller.interrupt();
      showLine("");
    }
    isClosed = true;
  }

  private void pollProgress(String label, String queryId) {
    try {
      while (true) {
        Thread.sleep(REFRESH_INTERVAL);
        showLine(label + client.describeProgress(queryId));
      }
    } catch (InterruptedException | IOException _) {
      // The query has ended; its own response reports any failure.
    }
  }

  private synchronized void showLine(String line) {
    if (!isClosed) {
      terminal.print(CLEAR_LINE + line);
      terminal.flush();
    }
  }
}
