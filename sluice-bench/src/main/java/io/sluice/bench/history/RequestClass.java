package io.sluice.bench.history;

/** What a client sends, and how it reads. */
public enum RequestClass {
  /** The workload's light queries, by weight. */
  LIGHT,
  /** The workload's heavy queries. */
  HEAVY,
  /** The largest ordered result, read so slowly that faults occur between its batches. */
  EXPORT,
  /** A heavy query that is canceled through a random coordinator. */
  CANCELED,
  /** A query that computes for minutes. */
  LONG,
  /** A light query of the table whose rows change. */
  LEDGER,
  /** The largest result, whose client stops reading once for up to 15 s. */
  STALLED
}
