package io.sluice.execution.expression;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.execution.operator.QueryContext;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** The parameters and time zone of an execution, and the buffers of the evaluators that use it. */
public final class EvaluationContext {
  private final List<Value> parameters;
  private final ZoneId timeZone;
  private final List<FlatVector> buffers = new ArrayList<>();
  private long cacheBytes;

  /** Creates a context, which one thread uses at a time. */
  public EvaluationContext(List<Value> parameters, ZoneId timeZone) {
    this.parameters = parameters;
    this.timeZone = timeZone;
  }

  public EvaluationContext(QueryContext query) {
    this(query.getParameters(), query.getTimeZone());
  }

  /** Returns the bytes of the evaluators' result buffers and per-code caches. */
  public long getRetainedBytes() {
    long byteCount = cacheBytes;
    for (int index = 0; index < buffers.size(); index++) {
      byteCount += buffers.get(index).getRetainedBytes();
    }
    return byteCount;
  }

  Value getParameter(int index) {
    return parameters.get(index);
  }

  ZoneId getTimeZone() {
    return timeZone;
  }

  FlatVector createBuffer(DataType type) {
    FlatVector buffer = type.createVector();
    buffers.add(buffer);
    return buffer;
  }

  void addCacheBytes(long byteCount) {
    cacheBytes += byteCount;
  }
}
