# The bitwise `~` in a condition failed with XX000

- **Found by.** A model that tested the core independently.
- **Symptom.** `WHERE flags & (~4) = 0`, or such a join condition, gave an `IndexOutOfBoundsException`.
- **Cause.** `PartialCalls.isPartial` took each call named `~` for the regular expression operator and read its second argument.
- **Fix.** It also tests the argument count, at no cost. The other names whose second argument it reads have no unary form.
- **Test.** `logic/functions_arithmetic.test`.
