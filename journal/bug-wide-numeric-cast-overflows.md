# `numeric(65, 30)` held only 8 integer digits

- **Found by.** The model that fixed the scales of `numeric`, while reading the code.
- **Symptom.** `1234567890.5::numeric(65, 30)` failed with 22003, although it has 11 significant digits.
- **Cause.** A precision above 38 meant 38.
- **Fix.** Such a cast gives a `numeric` with a scale in each value, and checks the declared precision. Arithmetic of fixed scales is unchanged: it fails only if PostgreSQL's result has more than 38 digits with its trailing zeros, and at least 29 before the point. Avoiding that would move every product of three `numeric(15, 2)` values to the representation that is about ten times slower.
- **Cost.** A cast to a precision above 38 has that slower representation. It was not measured again.
- **Test.** `logic/numeric_values.test`. `regression/errors/trailing_zeros_exceed_precision.py` is the expected failure for arithmetic.
