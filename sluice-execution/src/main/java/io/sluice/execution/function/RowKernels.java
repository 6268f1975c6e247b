package io.sluice.execution.function;

import io.sluice.columnar.FlatVector;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Objects;

/**
 * Turns row functions into kernels. The JIT compiler keeps one type profile for each call site, so
 * a loop that all functions share could inline none of them. Each function's class therefore gets
 * its own copy of {@link RowLoop}; see {@code journal/expression-evaluation.md}.
 */
final class RowKernels {
  private static final ClassValue<Constructor<?>> LOOP_CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> functionClass) {
          try (InputStream input =
              Objects.requireNonNull(RowLoop.class.getResourceAsStream("RowLoop.class"))) {
            return MethodHandles.lookup()
                .defineHiddenClass(input.readAllBytes(), true)
                .lookupClass()
                .getDeclaredConstructor(RowFunction.class);
          } catch (IOException | ReflectiveOperationException exception) {
            throw new IllegalStateException(
                "cannot copy the row loop for " + functionClass, exception);
          }
        }
      };

  private RowKernels() {}

  /** Returns a kernel that applies {@code function} to each row that is not NULL by strictness. */
  static Kernel createKernel(RowFunction function) {
    try {
      return (Kernel) LOOP_CONSTRUCTORS.get(function.getClass()).newInstance(function);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(
          "cannot create the row loop for " + function.getClass(), exception);
    }
  }

  /** Applies {@code function} to one batch, for a kernel whose own loop does not cover the call. */
  static FlatVector computeRows(Invocation call, RowFunction function) {
    return createKernel(function).computeRows(call);
  }
}
