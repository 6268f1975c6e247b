package io.sluice.cluster.balance;

/** What some rows demand of a worker, as multiples of the mean worker's bytes and load. */
record Weight(double bytes, double load) {
  static final Weight ZERO = new Weight(0, 0);

  /** Bytes count more, because second owners and replicas also balance the load of each moment. */
  private static final double BYTES_FACTOR = 3;

  Weight addWeight(Weight other) {
    return new Weight(bytes + other.bytes, load + other.load);
  }

  Weight subtractWeight(Weight other) {
    return new Weight(bytes - other.bytes, load - other.load);
  }

  Weight divideBy(double divisor) {
    return new Weight(bytes / divisor, load / divisor);
  }

  double computeDotProduct(Weight other) {
    return BYTES_FACTOR * bytes * other.bytes + load * other.load;
  }
}
