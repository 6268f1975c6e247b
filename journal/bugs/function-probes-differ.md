# Function probes differed from PostgreSQL

- **Found by.** The model that fixed it, by a new count.
- **Symptom.** The [earlier probes](../function-probing.md) were not kept, so their 51 and 23 differences cannot be counted again. A new set, `experiments/function-probes/compare.py`, calls each function, operator and cast of PostgreSQL 18.6 that Sluice has on boundary values. Of 111,830 statements, 11 returned another value: `current_schemas(NULL)`, `to_regclass('1')` and its two relatives, five covariances of a subnormal, which were -0, and two sums of -0.
- **Cause.** NULL counted as false, digits were looked up as a name, and a product underflowed.
- **Fix.** With another seed, 2 of 111,726 statements now differ. Both are the sum of -0, which is documented as 0. In 14 more, a double differs by less than 10^-15 of its value. 291 are errors that PostgreSQL does not raise, and 88 are answered although PostgreSQL refuses them, such as casts of `json` to numbers. The queries of PostgreSQL's regression suite were not run again.
- **Cost.** None known; not measured.
- **Later counts.** With seed 7, the script now also passes one argument untyped, or some as columns. Beside last bits of doubles and the sum of -0, one value differed: `'59.9999995'::interval`, which PostgreSQL rounds down through a double. Most of the untyped calls that only Sluice answers are ambiguous or of an unknown polymorphic type in PostgreSQL.

  | Form | Statements | Equal | Refused | Other value | Only PostgreSQL answers | Only Sluice answers |
  |---|---|---|---|---|---|---|
  | `constants` | 111,948 | 75,501 | 36,131 | 17 | 216 | 83 |
  | `untyped` | 140,019 | 93,977 | 42,458 | 16 | 294 | 3,274 |
  | `columns` | 146,643 | 67,460 | 78,636 | 15 | 244 | 288 |

  A model that tested the core independently also found that `json #> '{}'` dropped the white space before a scalar, which PostgreSQL keeps. That is fixed, at no cost, and `functions_json.test` covers it.
- **Test.** `catalogs.test`.
