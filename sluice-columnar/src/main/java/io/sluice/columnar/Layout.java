package io.sluice.columnar;

/** The physical representation of a type. */
public enum Layout {
  /** One {@code long} per value: {@link Int64Vector}. */
  INT64,
  /** Two {@code long}s per value: {@link Int128Vector}. */
  INT128,
  /** A byte string per value: {@link BytesVector}. */
  BYTES;

  /** Returns the type with this layout that orders values by their bits. */
  public DataType getRawType() {
    return switch (this) {
      case INT64 -> DataType.BIGINT;
      case INT128 -> DataType.UUID;
      case BYTES -> DataType.BYTEA;
    };
  }

  /** Creates an empty vector, which allocates nothing until it receives rows. */
  public FlatVector createVector() {
    return switch (this) {
      case INT64 -> new Int64Vector();
      case INT128 -> new Int128Vector();
      case BYTES -> new BytesVector();
    };
  }
}
