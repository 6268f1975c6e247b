package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.StoredRows;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.function.kernel.CallBudget;
import io.sluice.function.kernel.Invocation;
import io.sluice.plan.Expression;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.AllocationMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The parameters and time zone of an execution, and the memory of the evaluators that use it. One
 * thread uses it at a time.
 *
 * <p>Strings, caches and workspaces are reserved before they are allocated. So is one word for each
 * row of each vector, and {@link #finishBatch} reserves what the vectors have beyond that. The row
 * limit falls with the number of vectors, so that this rest is bounded for any expression.
 *
 * <p>The caller of a <em>sliced</em> context passes at most {@link #getRowLimit} rows. If they need
 * too many bytes or too much time, an evaluator throws, and the caller passes the exception to
 * {@link #reduceRowLimit} and repeats those rows with new evaluators. A single row that needs too
 * much time is repeated where the scheduler allows long steps. There it is suspended between two
 * calls, and the caller evaluates it again in its next step. In any other context, too much time is
 * an error.
 */
public final class EvaluationContext implements CallBudget {
  static final long NOT_RESUMABLE = 0;

  private static final int MAX_SLICE_BYTES = 2 * Batch.TARGET_BYTE_COUNT;

  /** Bounds the rows of a slice, multiplied by the number of vectors. */
  private static final int MAX_BUFFERED_VALUE_COUNT = 1 << 19;

  private static final int MIN_ROW_LIMIT = 8;

  /** An evaluator's objects, with its invocation and result vector, but no array of rows. */
  private static final int EVALUATOR_BYTES = 384;

  /** New evaluators are reserved in groups, so at most 48 kB of them are not. */
  private static final int EVALUATORS_PER_RESERVATION = 128;

  /** The work after which a batch is divided or a row suspended, in units of roughly 10 ns. */
  private static final long MAX_STEP_WORK = 500_000;

  /** The work after which no further call starts, if the step cannot end early. */
  private static final long MAX_UNDIVIDED_WORK = 20_000_000;

  /** The work between two checks of the heap. */
  private static final long HEAP_CHECK_WORK = 1 << 14;

  private final List<Value> parameters;
  private final FormatSettings formatSettings;
  private final LongConsumer reserver;
  private final @Nullable AdaptiveRowLimit rowLimit;
  private final BooleanSupplier longStepStarter;
  private final List<ColumnVector> buffers = new ArrayList<>();
  private @Nullable ExpressionEnvironment environment;
  private long cacheBytes;
  private int evaluatorCount;

  /** The part of {@link #cacheBytes} that counts against the {@link CodeCacheQuota}. */
  private long codeCacheBytes;

  /** What that quota has granted, which later caches reuse. */
  private long grantedCodeCacheBytes;

  /** False once a {@link NumericEvaluator} has failed, whose operands would then fail in turn. */
  boolean unpacksNumerics = true;

  /**
   * The size of {@link #buffers} when they were last measured, plus their strings' later growth.
   */
  private long bufferBytes;

  private long reservedBytes;
  private long stepWork;
  private boolean isDivisible;
  private boolean isSuspended;

  /** Whether the current row needs long steps. */
  private boolean isLongRow;

  /** Whether this step has ended because it may not be long. */
  private boolean awaitsLongStep;

  private long startedSliceCount;
  private long resumableRowId = NOT_RESUMABLE;

  /** The buffers and caches that existed at some time. */
  public record MemoryMark(int bufferCount, long cacheBytes, long codeCacheBytes) {}

  /** Creates a context for constants outside the pool, which throws 54000 unless they are small. */
  public EvaluationContext(List<Value> parameters, FormatSettings formatSettings) {
    this(parameters, formatSettings, new ConstantMemory(), null, () -> true);
  }

  /** Creates a context that passes each increase of its memory to {@code reserver}. */
  public EvaluationContext(ExpressionEnvironment query, LongConsumer reserver) {
    this(query.getParameters(), query.getFormatSettings(), reserver, null, () -> true);
    environment = query;
  }

  private EvaluationContext(
      List<Value> parameters,
      FormatSettings formatSettings,
      LongConsumer reserver,
      @Nullable AdaptiveRowLimit rowLimit,
      BooleanSupplier longStepStarter) {
    this.parameters = parameters;
    this.formatSettings = formatSettings;
    this.reserver = reserver;
    this.rowLimit = rowLimit;
    this.longStepStarter = longStepStarter;
  }

  public static EvaluationContext createSliced(ExpressionEnvironment query, LongConsumer reserver) {
    EvaluationContext context =
        new EvaluationContext(
            query.getParameters(),
            query.getFormatSettings(),
            reserver,
            new AdaptiveRowLimit(),
            query.getTaskGroup()::tryStartLongStep);
    context.environment = query;
    return context;
  }

  /** Starts the evaluation of {@code rowCount} rows, or resumes that of a suspended row. */
  public void startStep(int rowCount) {
    stepWork = 0;
    awaitsLongStep = false;
    isDivisible = rowLimit != null && rowCount > 1;
    if (!isSuspended) {
      resumableRowId = rowLimit != null && rowCount == 1 ? ++startedSliceCount : NOT_RESUMABLE;
    }
    isSuspended = false;
    reserveRetainedBytes(Math.max(0, (long) Long.BYTES * rowCount * buffers.size() - bufferBytes));
  }

  /** Identifies the current row, whose calls keep their results, or is {@link #NOT_RESUMABLE}. */
  long getResumableRowId() {
    return resumableRowId;
  }

  /** Throws if the step has no time for another call. */
  void startCall() {
    if (resumableRowId != NOT_RESUMABLE
        && isLongRow
        && (stepWork > MAX_STEP_WORK || !longStepStarter.getAsBoolean())) {
      isSuspended = true;
      throw new EvaluationSuspendedException();
    }
    checkWork(MAX_UNDIVIDED_WORK);
  }

  public MemoryMark markMemory() {
    return new MemoryMark(buffers.size(), cacheBytes, codeCacheBytes);
  }

  /** Lets other evaluators use the memory of those that were created after {@code mark}. */
  public void releaseMemory(MemoryMark mark) {
    buffers.subList(mark.bufferCount(), buffers.size()).clear();
    cacheBytes = mark.cacheBytes();
    codeCacheBytes = mark.codeCacheBytes();
    measureBuffers();
  }

  @Override
  public void chargeWork(long stepCount) {
    boolean isCheckDue = (stepWork + stepCount) / HEAP_CHECK_WORK != stepWork / HEAP_CHECK_WORK;
    stepWork += stepCount;
    if (isCheckDue) {
      AllocationMeter.checkStep();
    }
    if (stepWork > MAX_STEP_WORK && !tryExtendStep()) {
      checkWork(MAX_STEP_WORK);
    }
  }

  @Override
  public TextBuffer createTextBuffer() {
    TextBuffer buffer = new TextBuffer();
    buffer.setGrowthListener((requiredBytes, addedBytes) -> {
      // A writer may ask for a few bytes more than it uses.
      if (requiredBytes > Invocation.MAX_RESULT_BYTES + MAX_SLICE_BYTES) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a function builds a value of byte_count=%d or more, above the limit of %d"
                .formatted(requiredBytes, Invocation.MAX_RESULT_BYTES));
      }
      reserveStringBytes(requiredBytes, addedBytes);
      cacheBytes += addedBytes;
    });
    return buffer;
  }

  @Override
  public FlatVector createBuffer(DataType type) {
    FlatVector buffer = type.createVector();
    if (buffer instanceof BytesVector strings) {
      strings.setGrowthListener((requiredBytes, addedBytes) -> {
        reserveStringBytes(requiredBytes, addedBytes);
        bufferBytes += addedBytes;
      });
    }
    buffers.add(buffer);
    return buffer;
  }

  /** Creates a vector for copies of input values, which are never a reason to divide a batch. */
  FlatVector createInputBuffer(Layout layout) {
    FlatVector buffer = layout.createVector();
    if (buffer instanceof BytesVector strings) {
      strings.setGrowthListener((requiredBytes, addedBytes) -> {
        reserveGrowth(requiredBytes, addedBytes);
        bufferBytes += addedBytes;
      });
    }
    buffers.add(buffer);
    return buffer;
  }

  DictionaryVector createCodeBuffer() {
    DictionaryVector buffer = new DictionaryVector();
    buffers.add(buffer);
    return buffer;
  }

  /** Counts a new evaluator. Its operator may wait for long before it evaluates a batch. */
  void addEvaluator() {
    cacheBytes += EVALUATOR_BYTES;
    if (++evaluatorCount % EVALUATORS_PER_RESERVATION == 0) {
      reserveRetainedBytes(0);
    }
  }

  @Override
  public void addCacheBytes(long byteCount) {
    cacheBytes += byteCount;
    reserveRetainedBytes(0);
  }

  /**
   * Like {@link #addCacheBytes} for an optional cache, which must not grow if this returns false.
   */
  boolean tryAddCodeCacheBytes(long byteCount) {
    long missingBytes = codeCacheBytes + byteCount - grantedCodeCacheBytes;
    if (missingBytes > 0) {
      if (environment != null && !environment.getCodeCacheQuota().tryAcquireBytes(missingBytes)) {
        return false;
      }
      grantedCodeCacheBytes += missingBytes;
    }
    codeCacheBytes += byteCount;
    addCacheBytes(byteCount);
    return true;
  }

  /** Reserves the buffers of the evaluated batch, and {@code outputBytes} of the caller's. */
  public void finishBatch(long outputBytes) {
    measureBuffers();
    reserveRetainedBytes(outputBytes);
    isLongRow = false;
    if (rowLimit != null) {
      rowLimit.recordSuccess();
    }
  }

  /** Returns a power of two. */
  public int getRowLimit() {
    if (rowLimit == null) {
      return Batch.MAX_ROW_COUNT;
    }
    int fittingRowCount = MAX_BUFFERED_VALUE_COUNT / Math.max(1, buffers.size());
    return Math.min(
        rowLimit.getRowCount(), Integer.highestOneBit(Math.max(MIN_ROW_LIMIT, fittingRowCount)));
  }

  /** Invalidates all evaluators, or rethrows {@code exception} if a repetition cannot avoid it. */
  public void reduceRowLimit(QueryException exception) {
    requireRepetition(exception);
    if (isDivisible && rowLimit != null) {
      rowLimit.recordFailure();
    }
    discardEvaluators();
  }

  /** Rethrows {@code exception} unless a repetition with new evaluators can avoid it. */
  public void requireRepetition(QueryException exception) {
    if (rowLimit == null || !asksForRepetition(exception)) {
      throw exception;
    }
  }

  /** Invalidates all evaluators, and lets new ones use their memory. */
  public void discardEvaluators() {
    isSuspended = false;
    buffers.clear();
    bufferBytes = 0;
    cacheBytes = 0;
    codeCacheBytes = 0;
  }

  /** Rethrows {@code exception} unless it was caused by the value of a row. */
  void rethrowResourceError(QueryException exception) {
    if (exception.getSqlState() == SqlState.OUT_OF_MEMORY
        || exception.getSqlState() == SqlState.QUERY_CANCELED
        || asksForRepetition(exception)) {
      throw exception;
    }
  }

  DictionaryMapping.@Nullable Entry findMapping(Expression expression, long domainId) {
    return environment != null
            && environment.findMappingCache() instanceof DictionaryMapping.Cache cache
        ? cache.findEntry(expression, domainId)
        : null;
  }

  @Nullable RowMapping findRowMapping(Expression expression, StoredRows rows) {
    return environment != null
            && environment.findMappingCache() instanceof DictionaryMapping.Cache cache
        ? cache.findRowMapping(expression, rows)
        : null;
  }

  Value getParameter(int index) {
    return parameters.get(index);
  }

  FormatSettings getFormatSettings() {
    return formatSettings;
  }

  /** Returns whether the step may exceed its limits of work and bytes. */
  private boolean tryExtendStep() {
    if (isDivisible) {
      return false;
    }
    isLongRow = true;
    awaitsLongStep = !longStepStarter.getAsBoolean();
    return !awaitsLongStep;
  }

  private void checkWork(long maxWork) {
    if (stepWork > maxWork) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "expressions that are evaluated together need step_count=%d, above the limit of %d"
              .formatted(stepWork, maxWork));
    }
  }

  private boolean asksForRepetition(QueryException exception) {
    return exception.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED
        && (isDivisible || awaitsLongStep);
  }

  private void reserveStringBytes(int requiredBytes, int addedBytes) {
    if (requiredBytes > MAX_SLICE_BYTES && !tryExtendStep()) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a slice needs byte_count=%d, above the limit of %d"
              .formatted(requiredBytes, MAX_SLICE_BYTES));
    }
    reserveGrowth(requiredBytes, addedBytes);
  }

  private void reserveGrowth(int requiredBytes, int addedBytes) {
    // The old array is alive until it is copied.
    reserveRetainedBytes((long) addedBytes + (requiredBytes > MAX_SLICE_BYTES ? requiredBytes : 0));
  }

  private void measureBuffers() {
    bufferBytes = 0;
    for (int index = 0; index < buffers.size(); index++) {
      bufferBytes += buffers.get(index).getRetainedBytes();
    }
  }

  /** The reservation never shrinks, because the next batch reuses the buffers. */
  private void reserveRetainedBytes(long extraBytes) {
    long byteCount = cacheBytes + bufferBytes + extraBytes;
    if (byteCount > reservedBytes) {
      reserver.accept(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }
}
