package io.sluice.function.kernel;

/** Creates the implementations of casts. */
public final class Conversions {
  public static final Implementation IDENTITY = new Implementation.Identity();

  private Conversions() {}

  public static Implementation createCast(Kernel statelessKernel) {
    return new Implementation.Scalar(() -> statelessKernel, true, false);
  }

  public static Implementation createRowCast(RowFunction function) {
    return new Implementation.Scalar(() -> new RowKernel(function), true, false);
  }
}
