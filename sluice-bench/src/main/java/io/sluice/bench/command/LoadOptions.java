package io.sluice.bench.command;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.load.AnswerChecker;
import io.sluice.bench.load.AnswerLog;
import io.sluice.bench.load.MeasurementWindow;
import io.sluice.bench.oracle.Oracle;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Options that the load commands share, and their check of the answers. */
final class LoadOptions {
  /** From this many answers on, building DuckDB's sorted tables is cheaper than reading Parquet. */
  private static final int SORTED_TABLES_ANSWER_COUNT = 5_000;

  @Option(names = "--warmup", description = "Untimed seconds before the measurement.")
  double warmupSeconds = 10;

  @Option(names = "--duration", description = "Timed seconds.")
  double durationSeconds = 30;

  @Option(
      names = "--heavy-users",
      description = "Connect each heavy client as its own user: heavy_0, heavy_1 and so on.")
  boolean separateHeavyUsers;

  @Option(
      names = "--heavy-user",
      description =
          "User of all heavy clients. A tenant's id charges their queries to that tenant.")
  @Nullable String heavyUser;

  @Option(names = "--check-limit", description = "Check a random sample of this many answers.")
  int checkLimit = Integer.MAX_VALUE;

  @Option(names = "--no-check", description = "Do not check answers against DuckDB.")
  boolean checkDisabled;

  /** Creates a checker from a database that has the tables of the data directory. */
  interface CheckerFactory {
    AnswerChecker createChecker(DuckDb database) throws SQLException;
  }

  AnswerLog createAnswerLog() throws IOException {
    return createAnswerLog(1);
  }

  AnswerLog createAnswerLog(double recordedShare) throws IOException {
    return new AnswerLog(checkDisabled ? 0 : recordedShare);
  }

  /** Returns the user of a heavy client, or null for the user of the light clients. */
  @Nullable String getHeavyUser(int clientIndex) {
    return separateHeavyUsers ? "heavy_" + clientIndex : heavyUser;
  }

  MeasurementWindow startWindow() {
    return MeasurementWindow.startAfter(warmupSeconds, durationSeconds);
  }

  /** Prints the errors and the outcome of the check, and returns the exit status. */
  int checkAnswers(AnswerLog answers, TargetOptions target)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    return checkAnswers(
        answers, target, database -> answer -> answer.findDifference(new Oracle(database)));
  }

  int checkAnswers(AnswerLog answers, TargetOptions target, CheckerFactory checkers)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    long errorCount = answers.printErrors();
    if (checkDisabled) {
      IO.println("check: disabled; no answer was compared with DuckDB");
      return errorCount == 0 ? 0 : 1;
    }
    int answerCount = answers.getDistinctCount();
    int checkedCount = Math.min(checkLimit, answerCount);
    boolean useSortedTables =
        checkedCount >= SORTED_TABLES_ANSWER_COUNT || Files.exists(target.getDuckDbFile());
    DuckDb.Limits limits = target.duckDb.createParallelLimits();
    try (DuckDb database =
        useSortedTables
            ? target.openSortedTables(limits)
            : DuckDb.openParquetViews(target.dataDirectory, limits)) {
      AnswerChecker checker = checkers.createChecker(database);
      int wrongCount =
          answers.countWrongAnswers(
              checker, checkedCount, limits.threadCount(), target.workload.seed);
      checker.printSummary();
      IO.println(
          "check: %d wrong among %s%d of %d distinct answers"
              .formatted(
                  wrongCount,
                  checkedCount < answerCount ? "a sample of " : "",
                  checkedCount,
                  answerCount));
      return errorCount == 0 && wrongCount == 0 ? 0 : 1;
    }
  }
}
