# Roots, logarithms and powers of decimals

## Problem

`floor(1.15 * power(10.0, 2))` was 114. `exp` and `power` returned doubles, which then turned the
arithmetic around them into floating point. `sqrt`, `ln` and `log` returned 15 digits padded with zeros.

## Result type

| Option | Outcome |
|---|---|
| A correctly rounded double | Rejected: the power above was already exactly 100, and the product was wrong. |
| `numeric` only for integer exponents | Rejected: `power(10.0, 2.0)` has the same fault. |
| `numeric(38,16)`, with zero for smaller results | Chosen, after we first rejected it because `exp(-40.0) > 0` is false. Quotients already round so, and the error is below 10^-16. |
| `numeric(38,16)`, with an error that names the cast to use | Built first, and replaced. One row older than 54 half-lives failed a whole decay score such as `sum(power(0.5, age / 7.0))`, which the first release answered, and the failure would appear only as the data aged. |

## Computation

A double-double estimate has about 31 digits and an error bound. If the bound cannot change the 16th
fractional digit, that is the correctly rounded result; otherwise big-math computes 90 digits. So the
result does not depend on the processor's `Math.log`. Powers from 0 to 8 are products.

The first exponential halved its argument six times and summed 11 terms. It now reduces by the table of
`Power`, and small powers multiply in 128 bits. Nanoseconds a row, best of three runs of 2 million rows on shared cores:

| Expression | First | Now | Of a double |
|---|---|---|---|
| `sqrt(x)` | 128 | 125 | |
| `ln(x)` | 477 | 247 | 28 |
| `exp(x)` | 392 | 202 | |
| `power(x, 2)` | 220 | 59 | |
| `power(x, 1.5)` | 832 | 377 | 53 |

So an exact logarithm costs nine times the double's. The estimate suffices for nearly all results below
10^9. From about 10^12 on, every `exp` and `power` takes the slow path, 80 µs a row.
