package io.sluice.execution.state;

/** Copies like {@link System#arraycopy}, now or before the target is read. */
@FunctionalInterface
public interface ArrayCopier {
  ArrayCopier IMMEDIATE = System::arraycopy;

  void copyElements(Object source, int sourceOffset, Object target, int targetOffset, int length);
}
