# A numeric parameter gave another result than its literal

**Found by** a model that tested the system independently. `amount * $1 * $2` was rounded to 16 fractional digits, and `$1::float8` failed for 1e100.

**Cause.** A parameter has precision 18 or 38, so the type of a product soon exceeded 38 digits, and then gave up scale. A parameter of more digits had no type.

**Fix.** No product gives up scale: one that does not fit has [a scale in each value](quotient-loses-cents.md), and so has a long parameter.
Such products are slower than those of short literals.

**Test.** `regression/wrong_answers/numeric_matches_postgresql.py` binds numbers in random expressions.
