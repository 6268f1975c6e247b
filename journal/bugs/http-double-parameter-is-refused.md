# The HTTP parameter 1e100 was refused

- **Found by.** A model that tested the system independently.
- **Symptom.** It gave 22003, although the same literal was accepted.
- **Cause.** A JSON number with a fraction or exponent was bound as a decimal of at most 38 digits, while such a literal became a double.
- **Fix.** Both are a `numeric` with [a scale in each value](numeric-parameter-differs-from-literal.md).
- **Test.** `HttpApiTest.bindsNumbersBeyondTheRangeOfDecimals`.
