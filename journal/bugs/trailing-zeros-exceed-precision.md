# Decimal arithmetic failed above 38 digits, trailing zeros included

- **Found by.** The model that fixed the scales of `numeric`, while reading the code.
- **Symptom.** `1e30::numeric(38, 0) + 1.5::numeric(38, 10)` failed with 22003, although the sum has 32 significant digits.
- **Cause.** A result of a scale up to 10 kept the fixed form of 38 digits even if its operands' precisions allowed more.
- **Fix.** Such a result is a `numeric` with a scale in each value. Only `round` and `trunc` of a double, which PostgreSQL lacks, keep the limit.
- **Cost.** Over 3 million rows on two threads, the aggregates of TPC-H query 1 took 89 ms instead of 32, and the sum of a product or a difference of `numeric(38, s)` columns 68 instead of 28 (best of five runs on a busy machine). With `BigDecimal` for each row they took 296 and 164 to 244 ms, so values of 64 bits are now computed and summed without it. The figures of TPC-H in the manual were not measured again.
- **Test.** `logic/numeric_values.test` and `regression/errors/trailing_zeros_exceed_precision.py`.
