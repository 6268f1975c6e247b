import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.scheduler.TaskGroup;
import java.io.IOException;
import java.lang.classfile.*;
import java.lang.classfile.instruction.*;
import java.lang.constant.*;
import java.lang.foreign.*;
import java.lang.instrument.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.security.ProtectionDomain;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Records a node's scheduling events and long operator steps in a mapped ring file. An event is four
 * longs: System.nanoTime, kind, thread id and argument. See README.md.
 */
public final class TraceAgent implements ClassFileTransformer {
  private static final int PLAN = 1, ENQUEUE = 2, RUN_START = 3, RUN_END = 4, RESULT = 5, STEP = 6;
  private static final long EVENT_COUNT = 1 << 21;
  private static final long LONG_STEP_NANOS = 100_000;
  private static final ClassDesc AGENT = ClassDesc.of("TraceAgent");
  private static final AtomicLong eventCount = new AtomicLong();
  private static final AtomicLong classCount = new AtomicLong();
  private static MemorySegment events;
  private static Path namesFile;

  private static final ThreadLocal<Long> THREAD_ID = ThreadLocal.withInitial(() -> {
    try {
      return Long.parseLong(Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString());
    } catch (IOException exception) {
      throw new IllegalStateException(exception);
    }
  });

  private static final ClassValue<Long> CLASS_IDS = new ClassValue<>() {
    @Override
    protected Long computeValue(Class<?> type) {
      long id = classCount.incrementAndGet();
      try {
        Files.writeString(namesFile, id + " " + type.getSimpleName() + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      } catch (IOException exception) {
        throw new IllegalStateException(exception);
      }
      return id;
    }
  };

  public static void premain(String directory, Instrumentation instrumentation) throws IOException {
    long pid = ProcessHandle.current().pid();
    namesFile = Path.of(directory, pid + ".names");
    try (FileChannel file = FileChannel.open(Path.of(directory, pid + ".events"),
        StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      events = file.map(FileChannel.MapMode.READ_WRITE, 0, EVENT_COUNT * 32, Arena.global());
    }
    events.fill((byte) 0);
    instrumentation.addTransformer(new TraceAgent());
  }

  @Override
  public byte[] transform(ClassLoader loader, String name, Class<?> type, ProtectionDomain domain, byte[] bytes) {
    String simpleName = name.substring(name.lastIndexOf('/') + 1);
    if (!name.startsWith("io/sluice/") || !simpleName.matches("Driver|ScheduledTask|QueryExecution|ResultStream")) {
      return null;
    }
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(classFile.parse(bytes), (classBuilder, member) -> {
      if (member instanceof MethodModel method) {
        classBuilder.transformMethod(method, MethodTransform.transformingCode(
            createTransform(ClassDesc.ofInternalName(name), simpleName + "." + method.methodName())));
      } else {
        classBuilder.with(member);
      }
    });
  }

  private static CodeTransform createTransform(ClassDesc owner, String methodName) {
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        switch (methodName) {
          case "QueryExecution.planQuery" -> recordKind(code, PLAN);
          case "ResultStream.onEnd" -> recordKind(code, RESULT);
          case "ScheduledTask.runOnce" -> recordGroup(code, RUN_START);
          default -> {}
        }
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        if (element instanceof ReturnInstruction && methodName.equals("ScheduledTask.runOnce")) {
          recordGroup(code, RUN_END);
        } else if (element instanceof InvokeInstruction call) {
          if (call.name().equalsString("enqueueTask")) {
            recordGroup(code, ENQUEUE);
          } else if (call.owner().asInternalName().endsWith("/Operator")
              && call.name().stringValue().matches("advance|addInput|finishInput|close")) {
            code.invokestatic(AGENT, call.name().stringValue(), call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol()));
            return;
          }
        }
        code.with(element);
      }

      private void recordKind(CodeBuilder code, int kind) {
        code.loadConstant(kind).lconst_0().invokestatic(AGENT, "recordEvent", MethodTypeDesc.ofDescriptor("(IJ)V"));
      }

      private void recordGroup(CodeBuilder code, int kind) {
        code.loadConstant(kind).aload(0).getfield(owner, "group", ClassDesc.of("io.sluice.runtime.scheduler.ScheduledGroup"))
            .invokestatic(AGENT, "recordGroupEvent", MethodTypeDesc.ofDescriptor("(ILio/sluice/runtime/scheduler/TaskGroup;)V"));
      }
    };
  }

  public static void recordEvent(int kind, long argument) {
    long offset = eventCount.getAndIncrement() % EVENT_COUNT * 32;
    events.set(ValueLayout.JAVA_LONG, offset, System.nanoTime());
    events.set(ValueLayout.JAVA_LONG, offset + 8, kind);
    events.set(ValueLayout.JAVA_LONG, offset + 16, THREAD_ID.get());
    events.set(ValueLayout.JAVA_LONG, offset + 24, argument);
  }

  /** The argument is the level, plus 16 for a tenant with a numeric name: one of the light queries. */
  public static void recordGroupEvent(int kind, TaskGroup group) {
    boolean isLight = Character.isDigit(group.getTenant().charAt(0));
    if (isLight || kind != ENQUEUE) {
      recordEvent(kind, group.getPriority() + (isLight ? 16 : 0));
    }
  }

  private static void recordStep(Operator operator, int methodIndex, long startNanos) {
    long elapsedNanos = System.nanoTime() - startNanos;
    if (elapsedNanos > LONG_STEP_NANOS) {
      recordEvent(STEP, elapsedNanos << 16 | CLASS_IDS.get(operator.getClass()) << 2 | methodIndex);
    }
  }

  public static OperatorStatus advance(Operator operator) {
    long startNanos = System.nanoTime();
    OperatorStatus status = operator.advance();
    recordStep(operator, 0, startNanos);
    return status;
  }

  public static void addInput(Operator operator, Batch batch) {
    long startNanos = System.nanoTime();
    operator.addInput(batch);
    recordStep(operator, 1, startNanos);
  }

  public static void finishInput(Operator operator) {
    long startNanos = System.nanoTime();
    operator.finishInput();
    recordStep(operator, 2, startNanos);
  }

  public static void close(Operator operator) {
    long startNanos = System.nanoTime();
    operator.close();
    recordStep(operator, 3, startNanos);
  }
}
