# Statistical aggregates failed although their result fits

- **Found by.** A model that tested aggregates for heap exhaustion independently.
- **Symptom.** `var_pop` of one 1e200 gave 22003, as did every variance, covariance and regression of doubles above about 1e154.
- **Cause.** Products were summed as doubles, which overflow. A standard deviation was the root of a rounded variance, and `regr_avgx` a quotient of a rounded sum.
- **Fix.** A product that overflows is added exactly, with an exponent of its own, also in sliding windows. The root and the mean are scaled before they are rounded.
- **Cost.** One check for each batch; not measured. [Products that underflow](regression-of-tiny-constant-is-not-null.md) have the same fix.
- **Test.** `AggregateFunctionTest` and `exact_aggregates.test`.
