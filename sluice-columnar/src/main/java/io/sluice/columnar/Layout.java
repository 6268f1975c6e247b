package io.sluice.columnar;

/** The physical representation of a type. */
public enum Layout {
  /** One {@code long} per value: {@link Int64Vector}. */
  INT64,
  /** Two {@code long}s per value: {@link Int128Vector}. */
  INT128,
  /** A byte string per value: {@link BytesVector}. */
  BYTES;

  /** Creates an empty vector, which allocates nothing until it receives rows. */
  public FlatVector createVector() {
    return switch (this) {
      case INT64 -> new Int64Vector();
      case INT128 -> new Int128Vector();
      case BYTES -> new BytesVector();
    };
  }
}
