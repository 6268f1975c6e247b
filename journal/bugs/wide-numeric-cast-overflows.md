# `numeric(65, 30)` held only 8 integer digits

- **Found by.** The model that fixed the scales of `numeric`, while reading the code.
- **Symptom.** `1234567890.5::numeric(65, 30)` failed with 22003, although it has 11 significant digits.
- **Cause.** A precision above 38 meant 38.
- **Fix.** Such a cast gives a `numeric` with a scale in each value, and checks the declared precision. Arithmetic had [the same limit](trailing-zeros-exceed-precision.md).
- **Cost.** A cast to a precision above 38 has that slower representation. It was not measured again.
- **Test.** `logic/numeric_values.test`.
