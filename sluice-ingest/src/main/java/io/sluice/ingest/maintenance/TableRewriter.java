package io.sluice.ingest.maintenance;

import io.sluice.ingest.commit.StagedCommit;
import io.sluice.ingest.commit.TableCommitter;
import io.sluice.ingest.maintenance.RewritePlanner.Plan;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.ingest.table.TableFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.exceptions.ValidationException;

/**
 * Compacts one table and removes its expired rows. A rewrite commits only while all its inputs are
 * in the table, so of two that share an input, one fails. Not thread-safe.
 */
final class TableRewriter {
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(60);

  /** For this long after a rewrite, other coordinators leave the table to its maintainer. */
  private static final Duration PREFERENCE_DURATION = Duration.ofSeconds(45);

  private final TableCommitter committer;
  private final MaintenanceContext context;

  private final Set<String> damagedLocations = new HashSet<>();

  /** The outputs of compactions whose rows took much more memory than was estimated. */
  private final Set<String> fullLocations = new HashSet<>();

  TableRewriter(TableCommitter committer, MaintenanceContext context) {
    this.committer = committer;
    this.context = context;
  }

  /** Makes the most urgent change to {@code metadata}, and returns whether there was one. */
  boolean rewriteFiles(TableMetadata metadata) {
    Instant now = context.clock().instant();
    Retention retention = findRetention(metadata, now);
    Plan plan =
        new RewritePlanner(metadata, retention.table(), retention, context.maxRewriteBytes())
            .findPlan(committer.getIo(), damagedLocations, fullLocations);
    if (plan == null) {
      return false;
    }
    List<DataFile> outputs = writeOutputs(metadata, retention, plan.inputFiles());
    committer.commitChange(
        COMMIT_TIMEOUT,
        stage -> {
          checkPlan(stage, metadata, retention, now, outputs);
          stagePlan(stage, plan, outputs);
          stage.setProperty(
              TableFormat.MAINTAINER_PROPERTY,
              context.maintainerId() + ":" + context.clock().instant().getEpochSecond());
          return true;
        });
    if (outputs.size() * 2 > plan.inputFiles().size() && plan.inputFiles().size() > 1) {
      outputs.forEach(file -> fullLocations.add(file.location()));
    }
    context.commitListener().accept(committer.getName());
    return true;
  }

  /** Returns whether another coordinator is at work. That only avoids rewrites that would fail. */
  boolean hasOtherMaintainer(TableMetadata metadata) {
    String[] parts = metadata.property(TableFormat.MAINTAINER_PROPERTY, ":0").split(":");
    return !parts[0].equals(context.maintainerId())
        && Math.abs(context.clock().instant().getEpochSecond() - Long.parseLong(parts[1]))
            < PREFERENCE_DURATION.toSeconds();
  }

  private Retention findRetention(TableMetadata metadata, Instant now) {
    return Retention.findRetention(
        metadata,
        TableDefinition.describeTable(committer.getName(), metadata, context.tenantColumn()),
        now);
  }

  private List<DataFile> writeOutputs(
      TableMetadata metadata, Retention retention, List<DataFile> inputs) {
    try (FileRewriter rewriter = new FileRewriter(metadata, retention, context)) {
      for (DataFile input : inputs) {
        try {
          rewriter.readFile(input);
        } catch (RuntimeException failure) {
          if (failure instanceof NotFoundException
              || (failure instanceof QueryException error
                  && error.getSqlState() == SqlState.DATA_CORRUPTED)) {
            damagedLocations.add(input.location());
          }
          throw failure;
        }
      }
      return rewriter.finishOutputs();
    }
  }

  private void checkPlan(
      StagedCommit stage,
      TableMetadata planned,
      Retention retention,
      Instant now,
      List<DataFile> outputs) {
    TableMetadata base = stage.getBase();
    if (!base.uuid().equals(planned.uuid())
        || !findRetention(base, now).equals(retention)
        || (!outputs.isEmpty() && RewritePlanner.hasDeleteFiles(base, stage.getIo()))
        || !outputs.stream().allMatch(file -> TableFormat.isCommittable(base, file.location()))) {
      throw createConflictError("its settings or its floor of files have changed");
    }
  }

  /** Only a rewrite that keeps all rows may call itself a replacement, which readers can skip. */
  private static void stagePlan(StagedCommit stage, Plan plan, List<DataFile> outputs) {
    List<DataFile> removed = new ArrayList<>(plan.droppedFiles());
    removed.addAll(plan.inputFiles());
    long snapshotId = stage.getBase().currentSnapshot().snapshotId();
    try {
      if (countRows(removed) == countRows(outputs)) {
        RewriteFiles rewrite = stage.getTable().newRewrite().validateFromSnapshot(snapshotId);
        removed.forEach(rewrite::deleteFile);
        outputs.forEach(rewrite::addFile);
        stage.addSnapshot(rewrite);
      } else {
        // The validation of deletes also makes the commit fail if a removed file is absent.
        OverwriteFiles overwrite =
            stage
                .getTable()
                .newOverwrite()
                .validateFromSnapshot(snapshotId)
                .validateNoConflictingDeletes();
        removed.forEach(overwrite::deleteFile);
        outputs.forEach(overwrite::addFile);
        stage.addSnapshot(overwrite);
      }
    } catch (ValidationException _) {
      throw createConflictError("another commit has removed one of its files");
    }
  }

  private static long countRows(List<DataFile> files) {
    return files.stream().mapToLong(DataFile::recordCount).sum();
  }

  private static QueryException createConflictError(String reason) {
    return new QueryException(SqlState.SERIALIZATION_FAILURE, "a rewrite is outdated: " + reason);
  }
}
