# `floor(x / constant)` was wrong for an odd constant near 2^63

- **Found by.** A model that tested the core independently.
- **Symptom.** `floor(amount / 9223372036854775807)` of a `numeric(9, 0)` column with both signs gave values such as 8589934591 instead of 0.
- **Cause.** In `ConstantDivisor.divideRows`, the distance from the lowest multiple of the divisor to the greatest dividend overflowed to a negative number, which passed the test for the 31-bit loop.
- **Fix.** The comparison is unsigned. It runs once for each batch. `CodeRange`, `IntegerBounds` and `NumberPacker.packIntegers` already guard their subtractions of bounds.
- **Test.** `ConstantDivisorTest`, with divisors around each power of two.
