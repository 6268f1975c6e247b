package io.sluice.sql.explain;

import io.sluice.plan.Distribution;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import java.util.ArrayList;
import java.util.List;

/** Prints a plan, final stage first. {@code #n} is an input column and {@code $n} a parameter. */
public final class PlanPrinter {
  private final List<String> lines = new ArrayList<>();
  private final Annotations annotations;
  private int operatorPosition;

  /** Supplies text to append to the lines of a plan, such as partition counts and measurements. */
  public interface Annotations {
    String describeStage(Stage stage);

    /** {@code position} is that in the stage's {@code OperatorTree}, where the root node is 1. */
    String describeOperator(Stage stage, int position);
  }

  private PlanPrinter(Annotations annotations) {
    this.annotations = annotations;
  }

  /** Returns the lines of {@code plan}, whose parallel stages have {@code partitionCount}. */
  public static List<String> printPlan(QueryPlan plan, int partitionCount) {
    return printPlan(
        plan,
        new Annotations() {
          @Override
          public String describeStage(Stage stage) {
            return "partitions=" + (stage.parallel() ? partitionCount : 1);
          }

          @Override
          public String describeOperator(Stage stage, int position) {
            return "";
          }
        });
  }

  public static List<String> printPlan(QueryPlan plan, Annotations annotations) {
    PlanPrinter printer = new PlanPrinter(annotations);
    plan.stages().reversed().forEach(printer::printStage);
    return printer.lines;
  }

  private void printStage(Stage stage) {
    addLine(describeHeading(stage), annotations.describeStage(stage));
    operatorPosition = 0;
    printNode(stage, stage.root(), 1);
  }

  private void printNode(Stage stage, PlanNode node, int depth) {
    addLine(
        "  ".repeat(depth) + NodeDescriptions.describeNode(node),
        annotations.describeOperator(stage, ++operatorPosition));
    node.getInputs().forEach(input -> printNode(stage, input, depth + 1));
  }

  private void addLine(String text, String annotation) {
    lines.add(annotation.isEmpty() ? text : text + "  (" + annotation + ")");
  }

  static String describeHeading(Stage stage) {
    return "Stage %d -> %s".formatted(stage.id(), describeOutput(stage.output()));
  }

  private static String describeOutput(Distribution output) {
    String scope = output.isLocal() ? "local " : "";
    return switch (output) {
      case Distribution.Hash hash ->
          scope + "hash " + NodeDescriptions.describeIndexes(hash.keyIndexes());
      case Distribution.Broadcast _ -> "broadcast";
      case Distribution.DistinctValues values ->
          scope
              + "hash of values in "
              + NodeDescriptions.describeIndexes(List.copyOf(values.lists().keySet()));
      case Distribution.Gather _ -> "gather";
      case Distribution.Merge merge -> "merge " + NodeDescriptions.describeOrder(merge.keys());
      case Distribution.Result _ -> "result";
    };
  }
}
