package io.sluice.columnar;

/** Shared {@link Value} instances. */
public final class Values {
  public static final Value NULL = new Value.Null();
  public static final Value FALSE = new Value.Int64(0);
  public static final Value TRUE = new Value.Int64(1);

  private Values() {}
}
