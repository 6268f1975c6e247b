package io.sluice.sql.optimizer;

import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.FunctionNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Estimates the values of expressions that truncate a timestamp. */
final class TimeBuckets {
  private static final Map<String, Duration> UNITS =
      Map.of(
          "minute",
          Duration.ofMinutes(1),
          "hour",
          Duration.ofHours(1),
          "day",
          Duration.ofDays(1),
          "week",
          Duration.ofDays(7),
          "month",
          Duration.ofDays(30),
          "quarter",
          Duration.ofDays(91),
          "year",
          Duration.ofDays(365));

  private TimeBuckets() {}

  /** Returns the buckets in the range of the truncated column, or infinity if that is unknown. */
  static double countBuckets(
      Expression expression,
      Function<Expression, ColumnDomain> domains,
      List<Value> sampleParameters) {
    if (!(expression instanceof Call call
        && findUnit(call, sampleParameters) instanceof Duration unit)) {
      return Double.POSITIVE_INFINITY;
    }
    Expression time = call.arguments().getLast();
    if (time.type().kind() != TypeKind.TIMESTAMP && time.type().kind() != TypeKind.TIMESTAMPTZ) {
      return Double.POSITIVE_INFINITY;
    }
    ColumnDomain domain = domains.apply(time);
    double count =
        (domain.maximum() - domain.minimum()) / (double) TimeUnit.MICROSECONDS.convert(unit);
    return Double.isNaN(count) ? Double.POSITIVE_INFINITY : count + 1;
  }

  private static @Nullable Duration findUnit(Call call, List<Value> sampleParameters) {
    if (call.name().equals(FunctionNames.CAST) && call.type().kind() == TypeKind.DATE) {
      return Duration.ofDays(1);
    }
    if (!call.name().equals("date_trunc")) {
      return null;
    }
    Value unit =
        switch (call.getArgument(0)) {
          case Expression.Constant constant -> constant.value();
          case Expression.Parameter parameter -> sampleParameters.get(parameter.index());
          default -> Values.NULL;
        };
    return unit.isNull() ? null : UNITS.get(unit.toText());
  }
}
